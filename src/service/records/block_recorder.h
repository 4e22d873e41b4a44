#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "service/records/event_codec.h"

namespace holdfast::inline service {

// A recorder that fills one zeroed block after another.
class BlockRecorder : public Recorder {
 public:
  explicit BlockRecorder(const TrueClock& clock) : clock_(&clock) {}

  void record(const Event& event) final {
    const TrueTime at = clock_->now();
    if (at >= next_look_) [[unlikely]] {
      look_at_clock(at);
    }
    append(at, event);
  }

 protected:
  virtual std::span<std::uint8_t> next_block() = 0;
  [[nodiscard]] std::size_t room() const { return room_.size(); }

 private:
  void append(TrueTime at, const Event& event) {
    if (room_.size() <= kMaxEncodedEventBytes) [[unlikely]] {
      room_ = next_block();
    }
    const std::uint8_t* end = encode_event(context_, at, event, room_.data());
    room_ = room_.subspan(static_cast<std::size_t>(end - room_.data()));
  }

  // A real clock's setting opens the log, and comes again after each step of the wall clock.
  void look_at_clock(TrueTime at) {
    const std::optional<ClockSetting> setting = clock_->setting();
    next_look_ = setting ? at + 1s : kForever;
    if (!setting) {
      return;
    }
    const auto step_ms =
        static_cast<std::uint32_t>(std::min<std::int64_t>(std::chrono::abs(setting->step) / 1ms, UINT32_MAX));
    if (std::exchange(step_ms_, step_ms) != step_ms) {
      append(at, {.kind = EventKind::kClockSet,
                  .session = SessionId{setting->host},
                  .checksum = static_cast<std::uint64_t>(setting->offset.count()),
                  .count = step_ms});
    }
  }

  const TrueClock* clock_;
  TrueTime next_look_ = -kForever;
  std::optional<std::uint32_t> step_ms_;
  std::span<std::uint8_t> room_;
  LogContext context_;
};

// As in "relay-7", for file names and messages.
std::string owner_name(LogOwner owner);

}  // namespace holdfast::inline service
