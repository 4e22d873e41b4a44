#include "media/av1/follower.h"

#include <algorithm>

#include "media/av1/obu.h"
#include "media/av1/slot_coder.h"

namespace holdfast::inline media {

void Follower::follow(const FollowedFrame& frame) {
  const std::scoped_lock lock(mutex_);
  ++unfinished_;
  thread_.post([this, kind = frame.kind, payload = Bytes(frame.payload.begin(), frame.payload.end())] {
    decode(kind, payload);
    wake_();
  });
}

Following Follower::state() const {
  const std::scoped_lock lock(mutex_);
  if (unfinished_ > 0) return Following::kBusy;
  return has_failed_ ? Following::kFailed : Following::kIdle;
}

SharedPicture Follower::picture() const {
  const std::scoped_lock lock(mutex_);
  return unfinished_ > 0 ? nullptr : picture_;
}

void Follower::decode(FrameKind kind, ByteView payload) {
  std::optional<Picture> decoded = decoder_.decode(payload);
  if (decoded && is_key(kind)) check_header(sequence_header(payload), decoder_.stream_size());
  stream_size_ = decoder_.stream_size();
  const std::scoped_lock lock(mutex_);
  --unfinished_;
  has_failed_ = !decoded;
  picture_ = decoded && is_own_header_ ? std::make_shared<Picture>(*std::move(decoded)) : nullptr;
}

// Another release of the encoder may declare other tools, and viewers would then misread this one's frames.
void Follower::check_header(ByteView header, PictureSize size) {
  if (std::ranges::equal(header, header_)) return;
  header_.assign(header.begin(), header.end());
  is_own_header_ = std::ranges::equal(header, sequence_header(SlotCoder(size).blank_key()));
}

}  // namespace holdfast::inline media
