#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "core/source/source.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/job_thread.h"

namespace holdfast::inline media {

// Decodes a stream's keys and spine frames on a thread of its own, to have the picture that viewers hold.
class Follower {
 public:
  explicit Follower(std::function<void()> wake) : wake_(std::move(wake)) {}

  void follow(const FollowedFrame& frame);
  [[nodiscard]] Following state() const;
  // The picture followed last. Null unless it is idle, and this encoder's frames can continue that stream.
  [[nodiscard]] SharedPicture picture() const;
  // Which may be larger than that picture's.
  [[nodiscard]] PictureSize stream_size() const { return stream_size_; }

 private:
  void decode(FrameKind kind, ByteView payload);
  void check_header(ByteView header, PictureSize size);

  std::function<void()> wake_;

  mutable std::mutex mutex_;
  int unfinished_ = 0;
  bool has_failed_ = false;
  SharedPicture picture_;
  std::atomic<PictureSize> stream_size_;

  // Its thread alone uses these.
  Dav1dDecoder decoder_;
  Bytes header_;
  bool is_own_header_ = false;

  JobThread thread_;
};

}  // namespace holdfast::inline media
