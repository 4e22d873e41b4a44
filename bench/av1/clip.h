#pragma once

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <string>
#include <vector>

#include "media/input/demuxer.h"
#include "media/input/picture_converter.h"
#include "transport/net/clock.h"

// What the benchmarks that replay a clip share.
namespace holdfast {

class Clip {
 public:
  // It decodes on the caller's thread alone, which keeps it out of the encoder's CPU time.
  explicit Clip(const std::string& path)
      : demuxer_(Demuxer::open(parse_input(path, "").value(), {}).value()) {
    const AVCodecParameters* stream = demuxer_->context().streams[0]->codecpar;
    decoder_.reset(avcodec_alloc_context3(avcodec_find_decoder(stream->codec_id)));
    avcodec_parameters_to_context(decoder_.get(), stream);
    avcodec_open2(decoder_.get(), nullptr, nullptr);
  }

  // Null at the end.
  SharedPicture next() {
    int result = 0;
    while ((result = avcodec_receive_frame(decoder_.get(), frame_.get())) == AVERROR(EAGAIN)) {
      const auto packet = demuxer_->read(30s).value();
      if (!packet || packet->stream_index == 0) avcodec_send_packet(decoder_.get(), packet.get());
    }
    return result == 0 ? converter_.convert(*frame_) : nullptr;
  }

 private:
  std::unique_ptr<Demuxer> demuxer_;
  Owned<AVCodecContext> decoder_;
  Owned<AVFrame> frame_{av_frame_alloc()};
  PictureConverter converter_;
};

inline void print_spread(const char* what, std::vector<double> values) {
  std::ranges::sort(values);
  std::printf("; %s %.0f/%.0f/%.0f", what, values[values.size() / 2], values[values.size() * 95 / 100],
              values.back());
}

struct Stopwatch {
  [[nodiscard]] double ms() const { return to_seconds(monotonic_now() - begun) * 1000; }
  [[nodiscard]] double cpu_ms() const {
    return 1000 * static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC;
  }

  Instant begun = monotonic_now();
  std::clock_t cpu = std::clock();
};

}  // namespace holdfast
