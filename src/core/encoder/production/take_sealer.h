#pragma once

#include <optional>
#include <vector>

#include "core/base/age_mark.h"
#include "core/base/slots.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// Decides what is on the record, and seals that into each frame and packet of sound. It seals nothing until
// it has been told of a switch.
class TakeSealer {
 public:
  // What has no mark of its age may be a little late, and no encoder sees the delay inside its sender.
  static constexpr Duration kRunUp = kUnmarkedAge + 1s;

  void follow(Instant now, const RecordSwitch& told);
  // For the other encoder, whose agent may be dead.
  [[nodiscard]] std::optional<RecordSwitch> word(Instant now) const;

  // Call it for each frame that is published, in their order.
  void seal(FrameHeader& header, Instant captured, ByteView payload);
  void seal(Bytes& opus, Instant captured) const;
  // The stream goes on from that frame alone.
  void resume(const FrameHeader& picture, std::uint8_t slot) { slots_.keep_only(slot, picture.marks.take); }

 private:
  struct Known {
    Take take{};
    Instant switched_on;
    Instant switched_off = kNever;

    [[nodiscard]] Instant begins() const { return switched_on + kRunUp; }
  };

  [[nodiscard]] bool is_on() const { return !takes_.empty() && takes_.back().switched_off == kNever; }
  [[nodiscard]] const Known* take_of(Instant captured, const Age& age) const;
  [[nodiscard]] TakeSpan span_at(Instant captured, const Age& age) const;

  std::optional<std::uint64_t> revision_;
  std::vector<Known> takes_;
  Slots<Take> slots_;  // of the pictures, whose frames may yet have been off the record
  Take newest_{};      // of the last picture on the spine
};

}  // namespace holdfast::inline core
