#include "media/input/display_watch.h"

#include "media/av1/picture.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kCheckPeriod = 1s;

PictureSize size_of(const Demuxer& display) {
  const AVCodecParameters& video = *display.context().streams[0]->codecpar;
  return {video.width, video.height};
}

}  // namespace

tl::expected<void, std::string> DisplayWatch::check(const Demuxer& grabber) {
  if (monotonic_now() < next_check_) return {};
  next_check_ = monotonic_now() + kCheckPeriod;
  if (!witness_) {
    InputPlace corner = place_;
    corner.options = {{"video_size", "2x2"}};
    auto opened = Demuxer::open(corner, {});
    if (!opened) return tl::unexpected(opened.error());
    witness_ = std::move(*opened);
  }
  if (!witness_->read(Duration::max())) return tl::unexpected<std::string>("the display has gone");
  const auto afresh = Demuxer::open(place_, {});
  if (afresh && size_of(**afresh) != size_of(grabber)) return tl::unexpected<std::string>("its size changed");
  return {};
}

}  // namespace holdfast::inline media
