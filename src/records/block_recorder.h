#pragma once

#include <span>

#include "records/event_codec.h"

namespace holdfast {

// A recorder that fills one zeroed block after another.
class BlockRecorder : public Recorder {
 public:
  explicit BlockRecorder(const TrueClock& clock) : clock_(&clock) {}

  void record(const Event& event) final {
    if (room_.size() <= kMaxEncodedEventBytes) [[unlikely]] {
      room_ = next_block();
    }
    const std::uint8_t* end = encode_event(context_, clock_->now(), event, room_.data());
    room_ = room_.subspan(static_cast<std::size_t>(end - room_.data()));
  }

 protected:
  virtual std::span<std::uint8_t> next_block() = 0;
  [[nodiscard]] std::size_t room() const { return room_.size(); }

 private:
  const TrueClock* clock_;
  std::span<std::uint8_t> room_;
  LogContext context_;
};

// As in "relay-7", for file names and messages.
std::string owner_name(LogOwner owner);

}  // namespace holdfast
