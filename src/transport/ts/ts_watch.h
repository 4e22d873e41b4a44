#pragma once

#include <deque>
#include <optional>

#include "core/base/time.h"
#include "transport/ts/ts_packet.h"

namespace holdfast::inline transport {

// What can be told of a live sender's MPEG-TS with no decoder.
class TsWatch {
 public:
  // A queue that has stood for longer cannot be told from a clock that is slow, or that once stood still.
  static constexpr Duration kMemory = 10min;

  // A stamp as the sender wrote it.
  struct Stamp {
    Duration value;
    Instant at;
  };

  // Its first stamp was at least so late. That may be learned afterwards.
  void presume(Duration lateness);
  // The bytes need not begin or end with a packet.
  void put(Instant now, ByteView bytes);

  [[nodiscard]] Instant picture_at() const { return picture_at_; }
  [[nodiscard]] Instant sound_at() const { return sound_at_; }
  // By how much the newest stamp took longer to come than the quickest within kMemory.
  [[nodiscard]] Duration lateness() const { return lateness_; }
  // When the newest stamp would have come, had it been as quick.
  [[nodiscard]] std::optional<Instant> newest_made_at() const {
    return origins_.empty() ? std::nullopt : std::optional(stamped_at_ - lateness_);
  }
  // The first, with when it came.
  [[nodiscard]] std::optional<Stamp> first_stamp() const { return first_stamp_; }
  // The newest, with newest_made_at().
  [[nodiscard]] std::optional<Stamp> newest_stamp() const;
  // The longest that there has been between keys. Nothing until two have come.
  [[nodiscard]] std::optional<Duration> key_interval(Instant now) const;

 private:
  struct Origin {
    Instant seen_at;
    Instant origin;  // when stamp 0 would have come
  };

  void read(Instant now, const TsPacket& packet);
  void note_stamp(Instant now, std::int64_t ticks);

  Bytes rest_;
  Instant picture_at_ = kLongAgo;
  Instant sound_at_ = kLongAgo;
  Instant key_at_ = kNever;
  std::optional<Duration> longest_key_interval_;
  std::int64_t newest_ticks_ = 0;
  Duration newest_stamp_{};  // the same, with no wrap and no leap
  Instant stamped_at_;
  Origin first_;
  std::optional<Stamp> first_stamp_;
  std::deque<Origin> origins_;  // which rise
  Duration lateness_{};
};

}  // namespace holdfast::inline transport
