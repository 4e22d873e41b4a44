#include "media/replay/h264_track.h"

#include <algorithm>
#include <utility>

#include "transport/net/process_room.h"

namespace holdfast::inline media {
namespace {

constexpr ReplayTime kLeastSpacing{30};
// Players take a longer wait for a hole in the stream.
constexpr ReplayTime kStillSpacing{250};

// At a constant quantizer a still picture costs nothing after its key, and does not pulse with the keys.
constexpr unsigned kMostThreads = 32;

PacketCoder open_x264(PictureSize size, int threads) {
  return {"libx264",
          {{"preset", "superfast"},
           {"tune", "zerolatency"},
           {"qp", "28"},
           {"forced-idr", "1"},
           // Each key states its size: after a seek, Firefox may keep the header of another size.
           {"x264-params", "keyint=infinite:scenecut=0:subme=0:weightp=0:no-deblock=1:repeat-headers=1"},
           {"colorspace", "bt709"},
           {"color_primaries", "bt709"},
           {"color_trc", "iec61966-2-1"},
           {"color_range", "tv"}},
          [&](AVCodecContext& context) {
            context.width = size.width;
            context.height = size.height;
            context.pix_fmt = AV_PIX_FMT_YUV420P;
            context.time_base = {1, ReplayTime::period::den};
            context.framerate = {30, 1};
            // x264's own count knows of no quota.
            context.thread_count =
                threads > 0 ? threads
                            : static_cast<int>(std::min(measure_room().busy_threads() * 3 / 2, kMostThreads));
            context.thread_type = FF_THREAD_SLICE;
          }};
}

}  // namespace

H264Track::H264Track(const PictureView& first, ReplayTime from, int threads)
    : picture_(first), coder_(open_x264(first.size, threads)), next_at_(from) {}

void H264Track::show(const PictureView& picture, ReplayTime at) {
  code_until(at);
  if (picture == picture_.view()) return;
  picture_.paste(picture);
  if (!packets_.empty())
    next_at_ = std::min(next_at_, std::max(at, ReplayTime{packets_.back()->pts} + kLeastSpacing));
}

Packets H264Track::cut(ReplayTime at) {
  code_until(at);
  next_at_ = at;
  std::int64_t end = at.count();
  for (auto each = packets_.rbegin(); each != packets_.rend(); ++each)
    (*each)->duration = std::exchange(end, (*each)->pts) - (*each)->pts;
  return std::exchange(packets_, {});
}

void H264Track::code_until(ReplayTime until) {
  for (; next_at_ < until; next_at_ += kStillSpacing) {
    const Owned<AVFrame> frame(av_frame_alloc());
    frame->format = AV_PIX_FMT_YUV420P;
    frame->width = picture_.size().width;
    frame->height = picture_.size().height;
    // FFmpeg would copy a frame that has no buffer, and x264 is done with this one when the call returns.
    frame->buf[0] = av_buffer_create(
        picture_.row(0, 0), picture_.bytes().size(), [](void*, std::uint8_t*) {}, nullptr, 0);
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      frame->data[plane] = picture_.row(plane, 0);
      frame->linesize[plane] = picture_.width(plane);
    }
    frame->pts = next_at_.count();
    if (packets_.empty()) frame->pict_type = AV_PICTURE_TYPE_I;
    std::ranges::move(coder_.code(frame.get()), std::back_inserter(packets_));
  }
}

}  // namespace holdfast::inline media
