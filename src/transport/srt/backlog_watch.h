#pragma once

#include "transport/ts/ts_watch.h"

namespace holdfast::inline transport {

// How old the bytes may be with which a copy begins. An encoder that joins a call has yet to see its least
// delay, so only the copier can tell that they are no queue from before recording was turned on.
class BacklogWatch {
 public:
  explicit BacklogWatch(bool is_page) : is_page_(is_page) {}

  // One SRT message. While `is_kept`, the earlier ones still wait for an encoder.
  void put(Instant now, ByteView bytes, bool is_kept);
  // Nothing if it has read no stamp.
  [[nodiscard]] std::optional<Duration> backlog(Instant now) const;

 private:
  std::optional<Instant> date_piece(Instant now, ByteView bytes);

  bool is_page_;
  TsWatch watch_;
  Instant least_origin_ = kNever;  // of a page: when stamp 0 would have come
  Instant picture_came_at_ = kLongAgo;
  Instant picture_made_at_ = kNever;
  std::optional<Instant> oldest_made_at_;
};

}  // namespace holdfast::inline transport
