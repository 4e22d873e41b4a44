// Replays a clip through the planner and the codec under a cap, and compares each picture with the original.
// It makes a join key every 2 s. Each spread is the median, the 95th percentile and the largest.
// Usage: av1_bytes_bench CLIP ORIGINAL MAX_MBPS [PLAYOUT_MS]

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

#include "clip.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/capturer.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/frame_coder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast {
namespace {

// The key that starts the stream counts only toward the fidelity.
class Replay {
 public:
  Replay(double max_mbps, Duration playout) : coder_(max_mbps, playout) {}

  void add(const SharedPicture& input, const Picture& original) {
    const auto [picture, change_bytes, motion] = take_step(before_, input);
    const Instant now{kCapturePeriod * std::ssize(sizes_)};
    const Capture capture{.id = FrameId{sizes_.size() + 1},
                          .change_bytes = change_bytes,
                          .needs_key = !before_,
                          .wants_spine = now >= coder_.next_part_at()};
    before_ = picture;
    sizes_.push_back(0);
    const Stopwatch watch;
    const Bytes payload = coder_.encode(now, picture, planning_.next(capture), change_bytes).value();
    if (!capture.needs_key) {
      times_.push_back(watch.ms());
      cpu_times_.push_back(watch.cpu_ms());
      sizes_.back() = static_cast<double>(payload.size());
    }
    planning_.on_made(payload.size());
    unshown_ = payload.empty() ? unshown_ + 1 : 0;
    most_unshown_ = std::max(most_unshown_, unshown_);
    if (payload.empty()) return;
    in_parts_ += coder_.next_part_at() == kNever ? 0 : 1;

    const Stopwatch checking;
    const PictureView shown = viewer_.show(payload).value();
    check_times_.push_back(checking.ms());
    const Fidelity fidelity = compare(original, Picture(shown));
    decibels_ += fidelity.whole;
    error_ += std::pow(10, -fidelity.whole / 10);
    worst_block_ = std::min(worst_block_, fidelity.worst_block);
  }

  void join() {
    const Stopwatch making;
    const Bytes key = join_keys_.encode(coder_.spine()).value();
    join_times_.push_back(making.ms());
    join_sizes_.push_back(static_cast<double>(key.size()) / 1000);
    const Stopwatch following;
    Dav1dDecoder().show(key);
    follow_times_.push_back(following.ms());
  }

  void print() const {
    const double seconds = static_cast<double>(sizes_.size()) / kCapturesPerSecond;
    const auto made = static_cast<double>(check_times_.size());
    std::printf(
        "%.2f Mbit/s, worst second %.2f, largest frame %.0f kB; %.1f frames/s; %.2f dB, worst block %.1f",
        std::reduce(sizes_.begin(), sizes_.end()) * 8e-6 / seconds, most_bytes_in(kCapturesPerSecond) * 8e-6,
        std::ranges::max(sizes_) / 1000, made / seconds, -10 * std::log10(error_ / made), worst_block_);
    std::printf(
        "; mean of the frames %.2f dB; worst 233 ms %.0f kB; at most %d skipped in a row; %d show a part",
        decibels_ / made, most_bytes_in(7) / 1000, most_unshown_, in_parts_);
    print_spread("ms", times_);
    print_spread("CPU ms", cpu_times_);
    print_spread("dav1d ms", check_times_);
    print_spread("join kB", join_sizes_);
    print_spread("made in ms", join_times_);
    print_spread("decoded in ms", follow_times_);
    std::puts("");
  }

 private:
  [[nodiscard]] double most_bytes_in(int captures) const {
    double most = 0;
    for (auto from = sizes_.begin(); from + captures <= sizes_.end(); ++from)
      most = std::max(most, std::reduce(from, from + captures));
    return most;
  }

  FrameCoder coder_;
  JoinKeyCoder join_keys_;
  Planning planning_;
  Dav1dDecoder viewer_;
  SharedPicture before_;
  double error_ = 0;  // as a share of the peak's power
  double decibels_ = 0;
  double worst_block_ = 99;
  int unshown_ = 0;
  int most_unshown_ = 0;
  int in_parts_ = 0;
  std::vector<double> sizes_, times_, cpu_times_, check_times_, join_sizes_, join_times_, follow_times_;
};

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) try {
  if (count != 4 && count != 5) {
    std::fputs("usage: av1_bytes_bench CLIP ORIGINAL MAX_MBPS [PLAYOUT_MS]\n", stderr);
    return 2;
  }
  holdfast::Clip clip(arguments[1]);
  holdfast::Clip originals(arguments[2]);
  holdfast::Replay replay(std::stod(arguments[3]), count == 5
                                                       ? std::chrono::milliseconds(std::stoi(arguments[4]))
                                                       : holdfast::kDefaultPlayout);
  for (int number = 1; const holdfast::SharedPicture picture = clip.next(); ++number) {
    replay.add(picture, *originals.next());
    if (number % (2 * holdfast::kCapturesPerSecond) == 0) replay.join();
  }
  replay.print();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
