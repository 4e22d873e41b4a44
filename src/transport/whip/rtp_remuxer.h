#pragma once

#include "transport/whip/arrival_log.h"
#include "transport/whip/rtp_pictures.h"
#include "transport/whip/rtp_track.h"
#include "transport/whip/sdp.h"

namespace holdfast::inline transport {

// Turns the RTP of one call into MPEG-TS, and makes the RTCP that answers it. It does no I/O.
class RtpRemuxer {
 public:
  // `offer` is from read_offer().
  RtpRemuxer(Instant now, const WhipOffer& offer);

  void put(Instant now, ByteView rtp);
  void put_report(Instant now, ByteView rtcp);
  // Whoever reads the stream has missed some of it.
  void want_key() { joiner_.want_key(); }

  // Call these two also while nothing is put.
  Bytes take(Instant now);
  std::vector<Bytes> take_reports(Instant now);

 private:
  Instant began_at_;
  Instant awake_at_ = began_at_;
  Instant soundless_since_ = began_at_;
  std::optional<std::uint8_t> picture_type_;
  std::optional<std::uint8_t> sound_type_;
  std::uint8_t count_extension_;
  RtpTrack pictures_;
  RtpTrack sound_;
  RtpPictures joiner_;
  ArrivalLog arrivals_;
  TsWriter writer_;
  Instant heard_at_ = kNever;
  Instant next_reception_at_ = kLongAgo;
  Instant next_key_request_at_ = kLongAgo;
};

}  // namespace holdfast::inline transport
