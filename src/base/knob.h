#pragma once

#include <cstdlib>

// A design parameter that is still being measured: HOLDFAST_<name> in the environment overrides it.
#ifdef __wasm__
#define KNOB(name, fallback) static_cast<double>(fallback)
#else
#define KNOB(name, fallback)                                                    \
  ([] {                                                                         \
    static const char* const text = std::getenv("HOLDFAST_" #name);             \
    static const double value = text ? std::strtod(text, nullptr) : (fallback); \
    return value;                                                               \
  }())
#endif
