#include "media/input/rendition_joint.h"

#include <algorithm>
#include <cstdlib>
#include <span>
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
// One list may go on for so long after another has come to their joint, which is a segment or two.
constexpr Duration kLongestTail = 15s;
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

std::string rest_from(const Joint& joint, std::int64_t number_after, const std::vector<std::string>& lines) {
  std::string rest;
  for (std::size_t number = 0; number < lines.size(); ++number) {
    if (number == joint.line) rest.append(kSequence).append(std::to_string(number_after)) += '\n';
    if (number >= joint.line || lasts_beyond_its_segment(lines[number])) rest.append(lines[number]) += '\n';
  }
  return rest;
}

// A live list is read again, so its numbers must stay. FFmpeg is told to begin at its last segment, and reads
// it again once that one's stated length has passed.
std::optional<std::string> up_to_first_segment_of(const Joint& joint, const std::vector<std::string>& lines) {
  std::string text;
  for (std::size_t number = 0; number < lines.size(); ++number) {
    const std::string& line = lines[number];
    text.append(number >= joint.line && line.starts_with(kLength) ? "#EXTINF:0.1," : line) += '\n';
    if (number >= joint.line && !line.empty() && line[0] != '#') return text;
  }
  return std::nullopt;
}

}  // namespace

bool tracks_begin_together(const AVFormatContext& input) {
  std::map<AVMediaType, bool> has_begun;
  for (const AVStream* stream : std::span(input.streams, input.nb_streams)) {
    const AVMediaType type = stream->codecpar->codec_type;
    if (type == AVMEDIA_TYPE_VIDEO || type == AVMEDIA_TYPE_AUDIO)
      has_begun[type] |= stream->start_time != AV_NOPTS_VALUE;
  }
  return std::ranges::all_of(has_begun, [](const auto& track) { return track.second; });
}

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
  last_step_ = step;
  return step < -kMaxStepBack;
}

void RenditionJoint::start_search() {
  found_.clear();
  is_found_ = false;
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
  const Place last = found_.size() < last_.size() ? last_[found_.size()] : Place{};
  const Duration slack = kSlack + (played / 100);
  const auto lead = [&](const Joint& joint) { return joint.at - last.at - played; };
  const auto distance = [&](const Joint& joint) { return std::chrono::abs(lead(joint)); };
  std::erase_if(joints, [&](const Joint& joint) {
    return is_live ? next.segments - joint.segments > kLiveSegments
                   : joint.at <= last.at + (played / 2) || lead(joint) < -slack ||
                         lead(joint) > slack + kLongestTail;
  });
  if (joints.empty() || first_number < 0 || first_number > INT64_MAX / 2) return std::nullopt;
  const Joint joint = is_live ? joints.back() : std::ranges::min(joints, {}, distance);
  found_.push_back({first_number + joint.segments, joint.at, next.segments - joint.segments});
  // A live list that is late still ends with the joint before.
  if (is_live && found_.back().number == last.number) return std::nullopt;
  is_found_ = is_found_ || is_live || distance(joint) <= slack;
  return is_live ? up_to_first_segment_of(joint, lines) : rest_from(joint, found_.back().number, lines);
}

// FFmpeg may begin a list one segment later, and the lists may have grown since.
bool RenditionJoint::may_part_lists(std::int64_t from_end) const {
  return std::ranges::any_of(found_, [&](const Place& place) { return place.beyond <= from_end; }) &&
         std::ranges::any_of(found_, [&](const Place& place) { return place.beyond >= from_end - 1; });
}

// FFmpeg leaves a list at the end of its segment, if all of its streams are discarded.
void RenditionJoint::begin_tails(const AVPacket& first_beyond, const AVFormatContext& before) {
  // After a short step, it may be the longer list that has gone back to the end of the others.
  if (-last_step_ < std::min(kLongestTail, played_[first_beyond.stream_index] * 3 / 4)) return;
  streams_ = before.nb_streams;
  for (AVStream* stream : std::span(before.streams, before.nb_streams)) {
    if (stream->index != first_beyond.stream_index && stamps_.contains(stream->index)) {
      tails_[stream->index] = played_[stream->index] + kLongestTail;
    } else {
      stream->discard = AVDISCARD_ALL;
    }
  }
}

bool RenditionJoint::is_of_tail(const AVPacket& packet, const AVFormatContext& before) {
  // It has new PIDs, so the old ones will not tell of the joint.
  if (before.nb_streams > streams_) tails_.clear();
  const auto tail = tails_.find(packet.stream_index);
  if (tail == tails_.end()) return false;
  if (!is_reached(packet, before) && last_step_ < kMaxStep && played_[tail->first] < tail->second)
    return true;
  before.streams[packet.stream_index]->discard = AVDISCARD_ALL;
  tails_.erase(tail);
  return false;
}

void RenditionJoint::pass() {
  last_ = found_;
  tails_.clear();
  stamps_.clear();
  played_.clear();
}

}  // namespace holdfast::inline media
