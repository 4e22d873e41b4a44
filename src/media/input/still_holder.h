#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "media/av1/picture.h"

namespace holdfast::inline media {

// No screen shows luma beyond black or white. There it is the ringing of the presenter's codec, which costs
// bytes and hides a scroll from libaom.
void paste_within_range(const PictureView& from, int left, int top, Picture& into);

// The presenter's codec stirs a screen that stands still. This holds each block as it was until it has really
// changed, and gives the very same picture if none has.
class StillHolder {
 public:
  SharedPicture take(const PictureView& input);

 private:
  // The picture that its users let go of last, on any thread. Most of it is still up to date.
  struct Returned {
    std::unique_ptr<Picture> exchange(std::unique_ptr<Picture> other) {
      const std::scoped_lock lock(mutex);
      return std::exchange(picture, std::move(other));
    }

    std::mutex mutex;
    std::unique_ptr<Picture> picture;
  };

  // Runs of blocks, each in one band.
  std::vector<Area> find_fresh(const PictureView& input);
  std::shared_ptr<Picture> copy_held(std::span<const Area> holes);

  std::shared_ptr<Returned> returned_ = std::make_shared<Returned>();
  SharedPicture held_;
  std::vector<std::uint8_t> rests_;  // for each block, the pictures since it changed
};

}  // namespace holdfast::inline media
