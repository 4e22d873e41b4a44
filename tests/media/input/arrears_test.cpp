#include "media/input/arrears.h"

#include <gtest/gtest.h>

#include <vector>

#include "media/av1/capturer.h"
#include "media/input/fresh_start.h"

namespace holdfast {
namespace {

// A resting standby, each of whose packets takes as long to decode.
struct Standby {
  void run(Duration span, int key_interval, Duration each, double spare_cores = 1) {
    decoded = 0;
    most_owed = {};
    for (const Instant end = now + span; now < end; now += kCapturePeriod, ++sent) {
      packets.push_back({now, 10'000, sent % key_interval == 0});
      if (packets.back().is_fresh_start) arrears.on_fresh_start(now);
      if (sent == 0) arrears.on_decoded(2560 * 1440, 10'000, each);
      arrears.on_spare_cores(spare_cores);
      const Instant needed_from = now - kCapturePeriod;
      packets.erase(packets.begin(),
                    packets.begin() + static_cast<std::ptrdiff_t>(Arrears::needless(packets, needed_from)));
      for (; arrears.must_decode_first(now, packets, needed_from); packets.erase(packets.begin()), ++decoded)
        arrears.on_decoded(2560 * 1440, 10'000, each);
      ASSERT_LE(packets.front().due, now) << "what the class has not had is kept";
      most_owed = std::max(most_owed, each * std::ssize(packets));
    }
  }

  Arrears arrears{0.2};
  std::vector<Arrears::Packet> packets;
  Instant now;
  int sent = 0;
  int decoded = 0;
  Duration most_owed{};
};

TEST(Arrears, WhatIsQuickToDecodeIsNeverDecoded) {
  Standby standby;
  standby.run(20s, 60, 1ms);
  EXPECT_EQ(standby.decoded, 0);
  EXPECT_LE(standby.most_owed, Arrears::kMostOwed);
}

TEST(Arrears, AFilmIsDecodedSoFarThatATakeoverIsQuick) {
  Standby standby;
  standby.run(20s, 60, 10ms);
  EXPECT_LE(standby.most_owed, Arrears::kMostOwed + (4 * 10ms));
  EXPECT_LT(standby.decoded, 540);
}

TEST(Arrears, AFullHostDecodesNoFilmUntilItHasCoresAgain) {
  Standby standby;
  standby.run(21s, 60, 10ms, 0.1);
  EXPECT_EQ(standby.decoded, 0);
  standby.run(900ms, 60, 10ms, 0.5);
  EXPECT_EQ(standby.decoded, 0) << "it waits for the next key";
  standby.run(4s, 60, 10ms, 0.5);
  EXPECT_GT(standby.decoded, 80);
}

TEST(Arrears, NothingPilesUpFromASenderWithFewKeys) {
  for (const int key_interval : {250, 1'000'000}) {
    Standby standby;
    standby.run(10s, key_interval, 10ms, 0);
    standby.run(30s, key_interval, 10ms, 0);
    EXPECT_LE(standby.most_owed, 10ms);
  }
}

TEST(FreshStart, IsAnIdrPictureWithItsHeaders) {
  const auto h264 = [](const Bytes& key) { return is_fresh_start(AV_CODEC_ID_H264, key); };
  EXPECT_TRUE(h264({0, 0, 0, 1, 0x09, 0xf0, 0, 0, 1, 0x67, 7, 0, 0, 1, 0x68, 7, 0, 0, 1, 0x65, 7}));
  EXPECT_FALSE(h264({0, 0, 1, 0x67, 7, 0, 0, 1, 0x06, 6, 0, 0, 1, 0x41, 7})) << "a recovery point";
  EXPECT_FALSE(h264({0, 0, 1, 0x65, 7})) << "its headers may be in a packet that is dropped";
  EXPECT_FALSE(h264({0, 0, 0, 9, 0x41, 0, 0, 1, 0x67, 0, 0, 1, 0x65})) << "it has lengths";
  EXPECT_FALSE(h264({0, 0, 1, 0x67, 0, 0, 1}));
  const auto h265 = [](std::uint8_t type) {
    return is_fresh_start(AV_CODEC_ID_HEVC,
                          Bytes{0, 0, 1, 33 << 1, 1, 0, 0, 1, static_cast<std::uint8_t>(type << 1)});
  };
  EXPECT_TRUE(h265(19));
  EXPECT_FALSE(h265(21)) << "pictures that follow it may need earlier ones";
  EXPECT_FALSE(is_fresh_start(AV_CODEC_ID_MPEG2VIDEO, Bytes{0, 0, 1, 0xb3}));
}

}  // namespace
}  // namespace holdfast
