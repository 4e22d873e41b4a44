#include "media/input/rendition_joint.h"

#include <algorithm>
#include <cstdlib>
#include <sstream>
#include <string_view>
#include <utility>
#include <vector>

namespace holdfast::inline media {
namespace {

constexpr AVRational kTick{1, 90'000};
constexpr std::uint64_t kStampPeriod = std::uint64_t{1} << 33;
constexpr Duration kMaxStepBack = 500ms;
// A longer step is a leap, which takes no time in a list.
constexpr Duration kMaxStep = 10s;
// How far the stated lengths may be from the timestamps, beside a hundredth of the time.
constexpr Duration kSlack = 3s;
// A live list is read no further than this from its end.
constexpr std::int64_t kLiveSegments = 8;
constexpr std::string_view kLength = "#EXTINF:";
constexpr std::string_view kSequence = "#EXT-X-MEDIA-SEQUENCE:";

struct Joint {
  std::size_t line = 0;  // the first after the segment before it
  std::int64_t segments = 0;
  Duration at{};
};

bool lasts_beyond_its_segment(std::string_view line) {
  return line.starts_with("#EXTM3U") || line.starts_with("#EXT-X-TARGETDURATION") ||
         line.starts_with("#EXT-X-PLAYLIST-TYPE") || line.starts_with("#EXT-X-KEY") ||
         line.starts_with("#EXT-X-MAP");
}

}  // namespace

bool RenditionJoint::is_reached(const AVPacket& packet, const AVFormatContext& input) {
  const AVStream& stream = *input.streams[packet.stream_index];
  const AVMediaType type = stream.codecpar->codec_type;
  if (packet.dts == AV_NOPTS_VALUE || stream.discard == AVDISCARD_ALL ||
      (type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO)) {
    return false;
  }
  const std::int64_t stamp = av_rescale_q(packet.dts, stream.time_base, kTick);
  const std::int64_t last = std::exchange(stamps_.try_emplace(stream.index, stamp).first->second, stamp);
  const std::int64_t ticks =
      av_compare_mod(static_cast<std::uint64_t>(stamp), static_cast<std::uint64_t>(last), kStampPeriod);
  const Duration step{av_rescale_q(ticks, kTick, {1, AV_TIME_BASE})};
  if (step >= -kMaxStepBack && step < kMaxStep) played_[stream.index] += step;
  return step < -kMaxStepBack;
}

std::optional<std::string> RenditionJoint::from_joint(const std::string& text, bool is_live) {
  std::vector<std::string> lines;
  std::vector<Joint> joints;
  Joint next;
  std::int64_t first_number = 0;
  std::istringstream list(text);
  for (std::string line; std::getline(list, line);) {
    line.erase(line.find_last_not_of(" \t\r") + 1);
    lines.push_back(line);
    if (line.starts_with(kSequence)) first_number = std::strtoll(&line[kSequence.size()], nullptr, 10);
    if (line == "#EXT-X-DISCONTINUITY" && next.segments > 0) joints.push_back(next);
    if (line.starts_with(kLength)) {
      const double seconds = std::strtod(&line[kLength.size()], nullptr);
      if (seconds > 0 && seconds < to_seconds(24h)) next.at += from_seconds(seconds);
    }
    if (!line.empty() && line[0] != '#') next = {lines.size(), next.segments + 1, next.at};
  }
  Duration played{};
  for (const auto& [stream, length] : played_) played = std::max(played, length);
  const auto distance = [&](const Joint& joint) { return std::chrono::abs(joint.at - last_joint_ - played); };
  std::erase_if(joints, [&](const Joint& joint) {
    return is_live ? next.segments - joint.segments > kLiveSegments
                   : joint.at <= last_joint_ + (played / 2) || distance(joint) > kSlack + (played / 100);
  });
  if (joints.empty() || first_number < 0 || first_number > INT64_MAX / 2) return std::nullopt;
  const Joint joint = is_live ? joints.back() : std::ranges::min(joints, {}, distance);
  // A live list that is late still ends with the joint before.
  const std::size_t place = found_numbers_.size();
  found_numbers_.push_back(first_number + joint.segments);
  if (is_live && place < last_numbers_.size() && last_numbers_[place] == found_numbers_.back())
    return std::nullopt;
  found_ = joint.at;
  std::string rest;
  for (std::size_t number = 0; number < lines.size(); ++number) {
    if (number == joint.line)
      rest.append(kSequence).append(std::to_string(first_number + joint.segments)) += '\n';
    if (number >= joint.line || lasts_beyond_its_segment(lines[number])) rest.append(lines[number]) += '\n';
  }
  return rest;
}

void RenditionJoint::pass() {
  last_joint_ = found_;
  last_numbers_ = found_numbers_;
  stamps_.clear();
  played_.clear();
}

}  // namespace holdfast::inline media
