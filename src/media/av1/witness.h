#pragma once

#include "core/base/slots.h"
#include "core/source/source.h"
#include "media/av1/dav1d_decoder.h"

namespace holdfast::inline media {

// Tells what a viewer makes of a frame. It need not have seen the frames before, nor need this one be sent.
class Witness {
 public:
  // `key` is any key of the stream.
  explicit Witness(ByteView key) : key_(key.begin(), key.end()) {}

  // `reference` is what the slot read holds. The view is valid until the next call.
  std::optional<PictureView> show(ByteView frame, const EncodeRequest& request,
                                  const SharedPicture& reference) {
    // dav1d forgets all at a frame that it cannot read, as a patch now and then is.
    if (!shown_) {
      decoder_.show(key_);
      held_ = {};
    }
    if (!is_key(request.kind) && held_[request.read_slot].lock() != reference) {
      decoder_.load(request.read_slot, *reference);
      held_.store(request.kind, request.read_slot, reference);
    }
    held_.store(request.kind, request.refresh_slot, {});
    return shown_ = decoder_.show(frame);
  }

  // The frame that it showed last is sent. Gives its picture.
  SharedPicture keep(const EncodeRequest& request) {
    SharedPicture picture = std::make_shared<Picture>(shown_.value());
    held_.store(request.kind, request.refresh_slot, picture);
    return picture;
  }

 private:
  Bytes key_;
  Dav1dDecoder decoder_;
  Slots<std::weak_ptr<const Picture>> held_;
  std::optional<PictureView> shown_;
};

}  // namespace holdfast::inline media
