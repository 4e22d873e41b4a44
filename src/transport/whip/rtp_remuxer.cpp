#include "transport/whip/rtp_remuxer.h"

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

// Time for a few resends. What comes later than others lengthens the delay for all, so sound gets less.
constexpr Duration kPatienceForPictures = 400ms;
constexpr Duration kPatienceForSound = 150ms;
constexpr Duration kReceptionPeriod = 1s;
constexpr Duration kKeyRequestPeriod = 1s;
// After so long an encoder may take what comes for another sender's.
constexpr Duration kLongSilence = 900ms;
constexpr std::uint8_t kSendersReport = 200;
constexpr std::size_t kSendersReportBytes = 28;

}  // namespace

RtpRemuxer::RtpRemuxer(Instant now, const WhipOffer& offer)
    : began_at_(now),
      picture_type_(offer.find("video")->payload_type),
      count_extension_(offer.find("video")->count_extension),
      pictures_(90'000, kPatienceForPictures),
      sound_(48'000, kPatienceForSound),
      joiner_(offer.find("video")->is_h265) {
  if (const OfferedTrack* sound = offer.find("audio")) sound_type_ = sound->payload_type;
}

void RtpRemuxer::put(Instant now, ByteView rtp) {
  std::optional<RtpPacket> packet = RtpPacket::read(rtp, count_extension_);
  if (!packet) return;
  if (packet->count) arrivals_.note(now, *packet->count);
  if (std::exchange(heard_at_, now) < now - kLongSilence && sound_.source()) want_key();
  if (packet->type == picture_type_) {
    // A call begins with a key unasked.
    if (!pictures_.source()) next_key_request_at_ = now + kPatienceForPictures;
    pictures_.put(now, *std::move(packet));
  } else if (packet->type == sound_type_) {
    sound_.put(now, *std::move(packet));
  }
}

void RtpRemuxer::put_report(Instant now, ByteView rtcp) {
  if (rtcp.size() < kSendersReportBytes || rtcp[1] != kSendersReport) return;
  const auto word_at = [&](std::size_t at) { return BigEndianReader(rtcp.subspan(at)).number(4); };
  const RtpTrack::SendersReport report{word_at(10), word_at(16), word_at(20)};
  if (pictures_.source() == word_at(4) && !pictures_.note_report(now, report)) want_key();
  if (sound_.source() != word_at(4)) return;
  // A browser's stamps stand still while it has no microphone.
  sound_.note_report(now, report);
  sound_.keep_step_with(pictures_);
}

Bytes RtpRemuxer::take(Instant now) {
  // While this process stood still, the sound may have gone on.
  if (std::exchange(awake_at_, now) < now - kLongSilence) soundless_since_ = now;
  while (const std::optional<RtpPacket> packet = sound_.take(now)) {
    if (packet->payload.empty()) continue;
    const Instant at = sound_.time_after_pause(now - std::exchange(soundless_since_, now), packet->stamp);
    writer_.put(now, opus_frame(packet->payload, 2), at - began_at_);
  }
  while (const std::optional<RtpPacket> packet = pictures_.take(now)) {
    for (auto& [frame, stamp] : joiner_.put(now, *packet))
      writer_.put(now, std::move(frame), pictures_.time_of(stamp) - began_at_);
  }
  return writer_.take(now);
}

std::vector<Bytes> RtpRemuxer::take_reports(Instant now) {
  // Each must begin with a report of reception, which may be empty.
  const Bytes head{0x80, 201, 0, 1, 0, 0, 0, 1};
  std::vector<Bytes> reports(2, head);
  if (now >= next_reception_at_) {
    next_reception_at_ = now + kReceptionPeriod;
    for (RtpTrack* track : {&pictures_, &sound_}) track->report_reception(now, reports[0]);
  }
  for (RtpTrack* track : {&pictures_, &sound_}) track->report_missing(now, reports[0]);
  pictures_.ask_for_more(now, reports[0]);
  const std::optional<std::uint32_t> source = pictures_.source();
  if (source && joiner_.wants_key() && now >= next_key_request_at_) {
    next_key_request_at_ = now + kKeyRequestPeriod;
    append_report(reports[0], RtcpKind::kKeyWanted, *source);
  }
  arrivals_.report(now, source.value_or(sound_.source().value_or(0)), reports[1]);
  std::erase(reports, head);
  return reports;
}

}  // namespace holdfast::inline transport
