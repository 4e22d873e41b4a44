#include <stdexcept>

#include "core/base/invariant.h"
#include "lab/scenario/scenario.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  holdfast::parse_scenario(std::string(data, data + size));
  return 0;
} catch (const std::runtime_error& error) {
  holdfast::invariant(std::string_view(error.what()).find('\n') == std::string_view::npos,
                      "a refusal is one line");
  return 0;
}
