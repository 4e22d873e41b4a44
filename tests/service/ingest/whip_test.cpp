#include <gmock/gmock.h>

#include "transport/http/identity.h"
#include "transport/rtmp/big_endian.h"
#include "transport/whip/dtls_srtp.h"
#include "transport/whip/rtp_remuxer.h"
#include "transport/whip/stun.h"

namespace holdfast {
namespace {

constexpr Instant kStart{1h};

std::string offer_of(const std::string& codec, const std::string& more = "") {
  return "v=0\na=fingerprint:sha-256 00\nm=video 9 UDP/TLS/RTP/SAVPF 95 96\na=mid:v\na=rtpmap:95 VP8/90000\n"
         "a=rtpmap:96 " +
         codec + "/90000\n" + more;
}

bool holds(ByteView whole, const Bytes& part) {
  return !std::ranges::search(whole, part).empty();
}

TEST(AWhipOffer, IsRefusedWithWhatItLacks) {
  EXPECT_EQ(read_offer("v=0").error(), "it is no offer of WebRTC");
  EXPECT_EQ(read_offer(offer_of("VP9")).error(), "its picture must be H.264 or H.265");
  EXPECT_EQ(read_offer(offer_of("H264", "m=audio 9 UDP/TLS/RTP/SAVPF 0\n")).error(),
            "its sound must be Opus");
}

TEST(AWhipOffer, HasOnlyItsOtherTracksDeclined) {
  const std::string answer = write_answer(
      read_offer(offer_of("h264", "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:d\n")).value(),
      {});
  EXPECT_THAT(answer, testing::HasSubstr("BUNDLE v\r\nm=video 9 UDP/TLS/RTP/SAVPF 96\r\n"));
  EXPECT_THAT(answer, testing::HasSubstr("m=application 0 "));
}

TEST(AnIceCheck, IsNotAnsweredWithoutThePassword) {
  Bytes request{0, 1, 0, 32, 0x21, 0x12, 0xa4, 0x42};
  request.resize(20);
  append_bytes(request, Bytes{0, 6, 0, 3, 'a', ':', 'b', 0, 0, 8, 0, 20});
  request.resize(request.size() + 20);
  const IceCheck check = IceCheck::read(request).value();
  EXPECT_EQ(check.user(), "a");
  EXPECT_FALSE(check.answer("password", {}));
}

// The side that begins the handshake does not have its last word.
void expect_keys_only_of_the_offered_certificate(bool host_begins, int rounds) {
  const Certificate certificate = make_self_signed_certificate();
  const HttpsIdentity identity = make_https_identity(certificate);
  const WhipOffer offer = read_offer(offer_of("H264")).value();
  const std::string answer = write_answer(offer, {.certificate = certificate.hash});
  const std::string right = answer.substr(answer.find("sha-256"), 7 + (3 * certificate.hash.size()));
  for (const std::string& offered : {right, offer.fingerprint}) {
    DtlsSrtp caller(identity.get(), right, !host_begins);
    DtlsSrtp host(identity.get(), offered, host_begins);
    for (int flight = 0; flight < rounds; ++flight) {
      host.put(caller.take());
      caller.put(host.take());
    }
    EXPECT_EQ(host.has_keys(), offered == right && !host_begins);
    const Bytes report{0x80, 201, 0, 1, 0, 0, 0, 7};
    const Bytes sealed = caller.seal(report);
    EXPECT_EQ(host.open(sealed, /*is_report=*/true) == report, offered == right);
    EXPECT_FALSE(host.open(sealed, /*is_report=*/true)) << "it is taken twice";
    EXPECT_EQ(host.has_keys(), offered == right);
  }
}

TEST(AWhipCallsKeys, ComeOnlyOfTheCertificateThatWasOffered) {
  expect_keys_only_of_the_offered_certificate(/*host_begins=*/false, 3);
}

TEST(AWhipCallsKeys, ComeThoughTheCallersLastFlightIsLost) {
  expect_keys_only_of_the_offered_certificate(/*host_begins=*/true, 2);
}

class AWhipCall : public testing::Test {
 protected:
  // Gives the MPEG-TS that comes of it.
  Bytes put(std::uint16_t number, const Bytes& payload, bool ends_picture = false) {
    Bytes packet{0x80, static_cast<std::uint8_t>(ends_picture ? 0x80 | 96 : 96)};
    append_big_endian(packet, number, 2);
    append_big_endian(packet, 7, 8);
    append_bytes(packet, payload);
    remuxer.put(now, packet);
    return remuxer.take(now);
  }
  Bytes reports_after(Duration wait) {
    now += wait;
    remuxer.take(now);
    Bytes all;
    for (const Bytes& report : remuxer.take_reports(now)) append_bytes(all, report);
    return all;
  }
  bool asks_for_key_after(Duration wait) { return holds(reports_after(wait), {0x81, 0xce}); }
  void put_key(std::uint16_t number) {
    put(number, {24, 0, 2, 0x67, 1, 0, 2, 0x65, 0x88}, /*ends_picture=*/true);
  }

  Instant now = kStart;
  RtpRemuxer remuxer{now, read_offer(offer_of("H264")).value()};
};

TEST_F(AWhipCall, HasALostPacketSentAgainAndNeedsNoKey) {
  put_key(65534);
  EXPECT_FALSE(asks_for_key_after(5s));
  put(65535, {0x5c, 0x81, 11});
  EXPECT_TRUE(put(1, {0x5c, 0x41, 13}, /*ends_picture=*/true).empty());
  EXPECT_TRUE(holds(reports_after(0s), {0x81, 0xcd, 0, 3, 0, 0, 0, 1, 0, 0, 0, 7, 0, 0, 0, 0}));
  EXPECT_TRUE(holds(put(0, {0x5c, 0x01, 12}), {0, 0, 1, 0x41, 11, 12, 13}));
  EXPECT_FALSE(asks_for_key_after(5s));
}

TEST_F(AWhipCall, IsAskedForAKeyFromALossUntilOneComes) {
  put_key(1);
  put(3, {0x41, 1}, /*ends_picture=*/true);
  EXPECT_TRUE(asks_for_key_after(1s));
  EXPECT_FALSE(asks_for_key_after(500ms));
  EXPECT_TRUE(asks_for_key_after(500ms));
  put_key(4);
  EXPECT_FALSE(asks_for_key_after(5s));
}

TEST_F(AWhipCall, IsAskedForWhatMayBeLostBeforeAStillScreen) {
  put_key(1);
  EXPECT_TRUE(holds(reports_after(1s), {0, 0, 0, 7, 0, 2, 0xff, 0xff}));
}

TEST(AWhipCallsSound, ComesBackInStepAfterItsStampsHaveStoodStill) {
  RtpTrack pictures(1000, 0s);
  RtpTrack sound(1000, 0s);
  for (RtpTrack* track : {&pictures, &sound}) track->put(kStart, {.payload = {1}});
  pictures.note_report(kStart + 9s, {.time = 9 << 16, .stamp = 9000});
  sound.note_report(kStart + 10s, {.time = 10 << 16, .stamp = 8500});
  sound.keep_step_with(pictures);
  EXPECT_EQ(sound.time_of(8500), kStart + 10s);
}

TEST(AWhipCallsSound, NeedsNoReportAfterALongPause) {
  RtpTrack sound(1000, 0s);
  const Instant first = sound.time_after_pause(0s, 0);
  EXPECT_EQ(sound.time_after_pause(12s, 20), first + 12s);
  EXPECT_EQ(sound.time_after_pause(8s, 8020), first + 20s) << "its stamps went on";
  EXPECT_EQ(sound.time_after_pause(1s, 8040), first + 20'020ms) << "it was only held up";
}

TEST_F(AWhipCall, MayBringH265) {
  remuxer = {now, read_offer(offer_of("H265")).value()};
  put(1, {48 << 1, 1, 0, 3, 33 << 1, 1, 9});
  put(2, {49 << 1, 1, 0x80 | 19, 0xaf});
  put(3, {49 << 1, 1, 0x40 | 19, 5}, /*ends_picture=*/true);
  EXPECT_TRUE(holds(remuxer.take(now + 1s), {0, 0, 1, 33 << 1, 1, 9, 0, 0, 0, 1, 19 << 1, 1, 0xaf, 5}));
  EXPECT_FALSE(asks_for_key_after(5s));
}

}  // namespace
}  // namespace holdfast
