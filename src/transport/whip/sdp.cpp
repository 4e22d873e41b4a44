#include "transport/whip/sdp.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <ranges>

namespace holdfast::inline transport {
namespace {

using SdpLines = std::vector<std::string_view>;

constexpr std::string_view kCountExtension =
    "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01";
// More would need headers of two bytes.
constexpr std::uint8_t kLastExtension = 14;
constexpr std::uint8_t kLastPayloadType = 127;

SdpLines split(std::string_view text, std::string_view separators) {
  SdpLines parts;
  for (std::size_t at = 0; (at = text.find_first_not_of(separators, at)) != std::string_view::npos;)
    at += parts.emplace_back(text.substr(at, text.find_first_of(separators, at) - at)).size();
  return parts;
}

std::string value_of(std::span<const std::string_view> lines, std::string_view start) {
  const auto line =
      std::ranges::find_if(lines, [&](std::string_view each) { return each.starts_with(start); });
  return line == lines.end() ? "" : std::string(line->substr(start.size()));
}

std::optional<std::uint8_t> number_up_to(std::uint8_t most, std::string_view text) {
  std::uint8_t number = 0;
  const bool is_read = std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc{};
  return is_read && number <= most ? std::optional(number) : std::nullopt;
}

// Zero if it is of no use. H.264 that cannot be cut into packets takes many more slices.
int worth_of(const OfferedTrack& track) {
  if (!track.payload_type) return 0;
  if (track.kind != "video")
    return track.kind == "audio" && boost::iequals(track.codec, "opus/48000/2") ? 1 : 0;
  if (track.is_h265) return 2;
  if (!boost::iequals(track.codec, "H264/90000")) return 0;
  return boost::contains(track.parameters, "packetization-mode=1") ? 2 : 1;
}

OfferedTrack read_track(std::span<const std::string_view> lines, const SdpLines& words) {
  OfferedTrack best{std::string(words[0]), std::string(words[2]), value_of(lines, "a=mid:"),
                    std::string(words[3])};
  for (const std::string_view line : lines) {
    constexpr std::string_view kStart = "a=extmap:";
    if (line.starts_with(kStart) && line.ends_with(kCountExtension))
      best.count_extension = number_up_to(kLastExtension, line.substr(kStart.size())).value_or(0);
  }
  for (const std::string_view format : std::span(words).subspan(3)) {
    OfferedTrack track = best;
    track.format = format;
    track.payload_type = number_up_to(kLastPayloadType, format);
    track.codec = value_of(lines, "a=rtpmap:" + track.format + ' ');
    track.parameters = value_of(lines, "a=fmtp:" + track.format + ' ');
    track.is_h265 = boost::iequals(track.codec, "H265/90000");
    if (worth_of(track) > worth_of(best)) best = track;
  }
  return best;
}

std::string describe_track(const OfferedTrack& track) {
  std::string text = fmt::format("a=recvonly\r\na=rtpmap:{} {}\r\n", track.format, track.codec);
  const bool is_sound = track.kind == "audio";
  if (is_sound || !track.parameters.empty())
    text += fmt::format("a=fmtp:{} {}\r\n", track.format, is_sound ? "stereo=1" : track.parameters);
  text += fmt::format("a=rtcp-fb:{} nack\r\n", track.format);
  if (!is_sound) text += fmt::format("a=rtcp-fb:{} nack pli\r\n", track.format);
  if (track.count_extension != 0) {
    text += fmt::format("a=rtcp-fb:{} transport-cc\r\na=extmap:{} {}\r\n", track.format,
                        track.count_extension, kCountExtension);
  }
  return text;
}

std::string describe_transport(const WhipOffer& offer, const WhipEndpoint& own) {
  constexpr std::size_t kBestPriority = 2'130'706'431;
  std::string text = fmt::format(
      "a=rtcp-mux\r\na=ice-ufrag:{}\r\na=ice-pwd:{}\r\na=fingerprint:sha-256 {:02X}\r\na=setup:{}\r\n",
      own.user, own.password, fmt::join(own.certificate, ":"), offer.awaits_handshake ? "active" : "passive");
  for (std::size_t index = 0; const HostPort& place : own.places) {
    text += fmt::format("a=candidate:{} 1 udp {} {} {} typ host\r\n", index, kBestPriority - (index << 8),
                        place.host, place.port);
    ++index;
  }
  return text + "a=end-of-candidates\r\n";
}

}  // namespace

const OfferedTrack* WhipOffer::find(std::string_view kind) const {
  const auto found = std::ranges::find_if(
      tracks, [&](const OfferedTrack& each) { return each.kind == kind && each.payload_type; });
  return found == tracks.end() ? nullptr : &*found;
}

tl::expected<WhipOffer, std::string> read_offer(std::string_view sdp) {
  const SdpLines lines = split(sdp, "\r\n");
  WhipOffer offer{.fingerprint = value_of(lines, "a=fingerprint:"),
                  .awaits_handshake = value_of(lines, "a=setup:") == "passive"};
  const auto malformed = tl::unexpected<std::string>("it is no offer of WebRTC");
  if (offer.fingerprint.empty()) return malformed;
  const auto begins_track = [](std::string_view line) { return line.starts_with("m="); };
  bool has_sound = false;
  for (auto first = std::ranges::find_if(lines, begins_track); first != lines.end();) {
    const std::span own(first, std::find_if(first + 1, lines.end(), begins_track));
    first += std::ssize(own);
    const SdpLines words = split(own.front().substr(2), " ");
    if (words.size() < 4 || words.size() > 4 + kLastPayloadType) return malformed;
    OfferedTrack track = read_track(own, words);
    const bool is_sent = std::ranges::none_of(
        own, [](std::string_view line) { return line == "a=recvonly" || line == "a=inactive"; });
    has_sound = has_sound || (is_sent && track.kind == "audio");
    if (!is_sent || offer.find(track.kind) != nullptr) track.payload_type.reset();
    offer.tracks.push_back(std::move(track));
  }
  if (offer.find("video") == nullptr)
    return tl::unexpected<std::string>("its picture must be H.264 or H.265");
  if (has_sound && offer.find("audio") == nullptr)
    return tl::unexpected<std::string>("its sound must be Opus");
  return offer;
}

std::string write_answer(const WhipOffer& offer, const WhipEndpoint& own) {
  std::string session = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE";
  std::string tracks;
  for (const OfferedTrack& track : offer.tracks) {
    tracks += fmt::format("m={} {} {} {}\r\nc=IN IP4 0.0.0.0\r\na=mid:{}\r\n", track.kind,
                          track.payload_type ? 9 : 0, track.protocol, track.format, track.mid);
    if (!track.payload_type) continue;
    session += ' ' + track.mid;
    tracks += describe_transport(offer, own) + describe_track(track);
  }
  return session + "\r\n" + tracks;
}

}  // namespace holdfast::inline transport
