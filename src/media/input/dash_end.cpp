#include "media/input/dash_end.h"

#include <algorithm>
#include <charconv>
#include <string>

#include "media/input/playlist_text.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kLookPeriod = 1s;
constexpr Duration kLongestFetch = 2s;
constexpr double kMaxShortfallSeconds = 0.5;

std::string fetch(const InputPlace& place) {
  Instant deadline = monotonic_now() + kLongestFetch;
  const AVIOInterruptCB interrupt{
      [](void* at) { return monotonic_now() > *static_cast<Instant*>(at) ? 1 : 0; }, &deadline};
  AVDictionary* options = nullptr;
  for (const auto& [name, value] : place.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
  av_dict_set(&options, "protocol_whitelist", place.protocols.c_str(), 0);
  av_dict_set(&options, "tls_verify", "1", 0);
  AVIOContext* manifest = nullptr;
  std::string text;
  if (avio_open2(&manifest, place.url.c_str(), AVIO_FLAG_READ, &interrupt, &options) >= 0)
    text = text_of(*manifest);
  avio_closep(&manifest);
  av_dict_free(&options);
  return text;
}

}  // namespace

std::optional<double> length_of_closed_manifest(std::string_view text) {
  constexpr std::string_view kLength = "mediaPresentationDuration=\"PT";
  const std::size_t start = text.find(kLength);
  if (start == std::string_view::npos || text.find("type=\"static\"") == std::string_view::npos)
    return std::nullopt;
  text.remove_prefix(start + kLength.size());
  double seconds = 0;
  while (!text.starts_with('"')) {
    double number = 0;
    const auto [unit, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc() || unit == text.end()) return std::nullopt;
    const double minutes = *unit == 'H' ? 60 * number : number;
    seconds += *unit == 'S' ? number : 60 * minutes;
    text = {unit + 1, text.end()};
  }
  return seconds;
}

void DashEnd::on_packet(const AVPacket& packet, const AVFormatContext& input) {
  const double ticks = static_cast<double>(packet.pts) + static_cast<double>(packet.duration);
  furthest_s_ = std::max(furthest_s_, ticks * av_q2d(input.streams[packet.stream_index]->time_base));
}

void DashEnd::look(const InputPlace& place) {
  if (is_reached_ || monotonic_now() < looks_at_) return;
  const auto length_s = length_of_closed_manifest(fetch(place));
  is_reached_ = length_s && furthest_s_ + kMaxShortfallSeconds >= *length_s;
  looks_at_ = monotonic_now() + kLookPeriod;
}

}  // namespace holdfast::inline media
