#include "lab/check/picture_share.h"

namespace holdfast::inline lab::check {
namespace {

struct Shown {
  std::uint64_t viewers = 0;
  double share = 0;
};

// Of each capture, the version that most viewers were shown.
std::map<CaptureId, Shown> most_shown(const Stream& stream, std::span<const ScannedLog> logs) {
  std::map<CaptureId, Shown> shown;
  for (FrameIndex index = 0; index < stream.frames.size(); ++index) {
    const Frame& frame = stream.frames[index];
    std::uint64_t viewers = 0;
    for (const ScannedLog& log : logs) viewers += index < log.displays.size() ? log.displays[index] : 0;
    if (viewers == 0 || frame.price == 0) continue;
    Shown& best = shown[{stream.runs[frame.run].epoch, capture_of(frame.id)}];
    if (viewers > best.viewers) best = {viewers, static_cast<double>(frame.bytes) / frame.price};
  }
  return shown;
}

}  // namespace

void PictureShare::add(const Stream& stream, std::span<const ScannedLog> logs) {
  const std::map<CaptureId, Shown> shown = most_shown(stream, logs);
  for (auto each = shown.begin(); each != shown.end(); ++each) {
    const auto& [epoch, number] = each->first;
    shown_ += each->second.share * stream.changes.at(each->first);
    const auto next = std::next(each);
    const std::uint32_t end =
        next != shown.end() && next->first.first == epoch ? next->first.second : number + 1;
    // No leader may have taken a capture, and then it changed as much as the last that one took.
    for (std::uint32_t capture = number; capture < end; ++capture)
      changed_ += std::prev(stream.changes.upper_bound({epoch, capture}))->second;
  }
}

}  // namespace holdfast::inline lab::check
