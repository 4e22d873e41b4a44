#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

// A stretch of a lecture for which recording was on. A later one has a higher number.
enum class Take : std::uint32_t {
  kUnsealed,  // in a hall, which records all, and before release 0.8.0
  kOffTheRecord,
  kLowest,
};

// A take that is so old began with its lecture.
inline constexpr Duration kAlways = 1000h;

// The newest take that had begun at a frame's capture. Recorders place the captions by it.
struct TakeSpan {
  Take take{};
  Duration began_ago{};
  Duration ended_ago{};
  bool is_draining = false;  // it has ended, and a late sender may yet bring some of it

  static void fields(auto& io, auto& self) {
    io.number(self.take);
    io.duration(self.began_ago);
    io.duration(self.ended_ago);
    io.flags(self.is_draining);
  }
};

// Whether a lecture is on the record, as an agent tells its encoder, and that one the other.
struct RecordSwitch {
  static constexpr std::uint8_t kType = 110;
  std::uint64_t revision = 0;  // of the lecture's plan
  Take take = Take::kOffTheRecord;
  Duration on_for{};  // at least

  static void fields(auto& io, auto& self) {
    io.number(self.revision);
    io.number(self.take);
    io.duration(self.on_for);
  }
};

}  // namespace holdfast::inline core
