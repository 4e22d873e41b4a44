#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

// A picture's or a sound's place in what a live sender sent. All zero for any other input.
struct SenderStamp {
  // Drawn at random for each run of stamps that one reader gets. Times compare only within it.
  std::uint16_t line = 0;
  // Of the coded picture, by which another line finds the same one. Zero for sound.
  std::uint32_t print = 0;
  Duration time{};

  explicit operator bool() const { return line != 0; }
  friend bool operator==(const SenderStamp&, const SenderStamp&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.line);
    io.fixed(self.print);
    io.duration(self.time);
  }
};

}  // namespace holdfast::inline core
