#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavdevice/avdevice.h>
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavformat/avformat.h>
#include <libavutil/imgutils.h>
#include <libavutil/opt.h>
#include <libavutil/parseutils.h>
#include <libavutil/pixdesc.h>
#include <libswresample/swresample.h>
#include <libswscale/swscale.h>
}

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "core/base/invariant.h"

namespace holdfast::inline media {

inline constexpr std::int64_t kMaxDecodedPixels = std::int64_t{8192} * 8192;

struct FfmpegFree {
  void operator()(AVFormatContext* demuxer) const { avformat_close_input(&demuxer); }
  void operator()(AVIOContext* io) const {
    av_freep(static_cast<void*>(&io->buffer));
    avio_context_free(&io);
  }
  void operator()(AVCodecContext* decoder) const { avcodec_free_context(&decoder); }
  void operator()(AVFilterGraph* graph) const { avfilter_graph_free(&graph); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(SwrContext* resampler) const { swr_free(&resampler); }
  void operator()(SwsContext* scaler) const { sws_freeContext(scaler); }
};

template <typename Object>
using Owned = std::unique_ptr<Object, FfmpegFree>;

// A connection or a file that FFmpeg has opened.
struct FfmpegClose {
  void operator()(AVIOContext* io) const { avio_closep(&io); }
};
using Opened = std::unique_ptr<AVIOContext, FfmpegClose>;

// FFmpeg takes out those that it uses.
class Options {
 public:
  explicit Options(const std::vector<std::pair<std::string, std::string>>& options = {}) {
    for (const auto& [name, value] : options) set(name.c_str(), value);
  }
  Options(const Options&) = delete;
  Options& operator=(const Options&) = delete;
  ~Options() { av_dict_free(&options_); }

  void set(const char* name, const std::string& value) { av_dict_set(&options_, name, value.c_str(), 0); }
  AVDictionary** get() { return &options_; }

 private:
  AVDictionary* options_ = nullptr;
};

inline Owned<AVFrame> allocate_frame(AVPixelFormat format, int width, int height) {
  Owned<AVFrame> frame(av_frame_alloc());
  frame->format = format;
  frame->width = width;
  frame->height = height;
  invariant(av_frame_get_buffer(frame.get(), 0) == 0, "there is memory for a picture");
  return frame;
}

}  // namespace holdfast::inline media
