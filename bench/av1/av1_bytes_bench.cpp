// Replays a clip through the planner and the codec under a cap, and compares each picture with the original.
// Usage: av1_bytes_bench CLIP ORIGINAL MAX_MBPS

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

#include "av1/capturer.h"
#include "av1/change_guess.h"
#include "av1/dav1d_decoder.h"
#include "av1/frame_coder.h"
#include "av1/join_key_coder.h"
#include "av1_kit/fidelity.h"
#include "av1_kit/planning.h"
#include "base/token_bucket.h"
#include "input/demuxer.h"
#include "input/track.h"
#include "net/clock.h"

namespace holdfast {
namespace {

class Clip {
 public:
  explicit Clip(const std::string& path)
      : place_(parse_input(path, "").value()), demuxer_(Demuxer::open(place_, {}).value()) {
    decoder_ = std::move(Track::open_decoder(*demuxer_->context().streams[0], place_).value()->codec);
  }

  // Null at the end.
  SharedPicture next() {
    int result = 0;
    while ((result = avcodec_receive_frame(decoder_.get(), frame_.get())) == AVERROR(EAGAIN))
      avcodec_send_packet(decoder_.get(), demuxer_->read(30s).value().get());
    return result == 0 ? converter_.convert(*frame_) : nullptr;
  }

 private:
  InputPlace place_;
  std::unique_ptr<Demuxer> demuxer_;
  Owned<AVCodecContext> decoder_;
  Owned<AVFrame> frame_{av_frame_alloc()};
  PictureConverter converter_;
};

void replay(Clip clip, Clip originals, double max_mbps) {
  FrameCoder coder(max_mbps);
  Planning planning;
  TokenBucket budget(max_mbps * 1e6 / 8, max_mbps * 1e6 / 8);
  Dav1dDecoder viewer;
  std::vector<double> sizes;
  std::vector<double> times;
  double error = 0;  // as a share of the peak's power
  double worst_block = 99;
  SharedPicture before;
  while (const SharedPicture picture = clip.next()) {
    const SharedPicture original = originals.next();
    const Instant now{kCapturePeriod * std::ssize(sizes)};
    const Capture capture{.id = FrameId{sizes.size() + 1},
                          .change_bytes = before ? guess_change_bytes(*before, *picture) : 0,
                          .needs_key = !before};
    before = picture;
    sizes.push_back(0);
    if (budget.tokens(now) <= 0) {
      planning.planner.on_capture(capture);
      continue;
    }
    const Instant begun = monotonic_now();
    const Bytes payload = coder.encode(now, picture, planning.next(capture)).value();
    times.push_back(to_seconds(monotonic_now() - begun) * 1000);
    planning.on_made(payload.size());
    sizes.back() = static_cast<double>(payload.size());
    budget.spend(now, sizes.back());
    const Fidelity fidelity = compare(*original, viewer.decode(payload).value());
    error += std::pow(10, -fidelity.whole / 10);
    worst_block = std::min(worst_block, fidelity.worst_block);
  }

  sizes[0] = times[0] = 0;  // the key
  double worst_second = 0;
  for (auto from = sizes.begin(); from + kCapturesPerSecond <= sizes.end(); ++from)
    worst_second = std::max(worst_second, std::reduce(from, from + kCapturesPerSecond));
  const double seconds = static_cast<double>(sizes.size()) / kCapturesPerSecond;
  const auto made = static_cast<double>(times.size());
  std::ranges::sort(times);
  std::printf(
      "%.2f Mbit/s, worst second %.2f, largest frame %3.0f kB; %.1f frames/s; %.2f dB, worst block %.1f; "
      "ms p50 %.0f, p95 %.0f, max %.0f\n",
      std::reduce(sizes.begin(), sizes.end()) * 8e-6 / seconds, worst_second * 8e-6,
      std::ranges::max(sizes) / 1000, made / seconds, -10 * std::log10(error / made), worst_block,
      times[times.size() / 2], times[times.size() * 95 / 100], times.back());
}

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) {
  if (count != 4) {
    std::fputs("usage: av1_bytes_bench CLIP ORIGINAL MAX_MBPS\n", stderr);
    return 2;
  }
  holdfast::replay(holdfast::Clip(arguments[1]), holdfast::Clip(arguments[2]), std::stod(arguments[3]));
}
