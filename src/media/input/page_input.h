#pragma once

#include "media/input/byte_feed.h"
#include "media/input/page_joiner.h"

namespace holdfast::inline media {

// Stands in for FFmpeg's demuxer on the call of a presenter's page, which has no container.
class PageInput {
 public:
  PageInput();

  // The two streams that its packets belong to.
  static Owned<AVFormatContext> make_context();

  // As av_read_frame(). It gives AVERROR(EAGAIN) once the call has nothing more for now.
  int read(ByteFeed& call, AVPacket& packet);
  // The decoder cannot go on from the pictures that it was given.
  void ask_for_key();
  [[nodiscard]] bool is_paused() const { return joiner_.is_paused(); }

 private:
  std::uint32_t id_;
  PageJoiner joiner_;
  Instant next_receipt_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
