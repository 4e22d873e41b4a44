#include "media/input/sound_meter.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "media/input/opus_packer.h"

namespace holdfast {
namespace {

class SoundMeterTest : public testing::Test {
 protected:
  // A tone of 500 Hz, or no packets at all.
  SoundReading play(Duration span, std::optional<double> amplitude, bool is_live = true) {
    std::vector<float> samples(kPacketSamples);
    for (int i = 0; i < kPacketSamples; ++i) {
      samples[i] =
          static_cast<float>(amplitude.value_or(0) * std::sin(2 * std::numbers::pi * 500 * i / kSampleRate));
    }
    SoundReading reading;
    for (const Instant end = now + span; now < end; now += kAudioPacketTime) {
      for (const AudioPacket& packet : packer.pack(samples, now)) {
        if (amplitude) meter.add(now, packet.opus);
      }
      reading = meter.read(now, is_live);
    }
    return reading;
  }

  Instant now{100s};
  OpusPacker packer;
  SoundMeter meter;
};

TEST_F(SoundMeterTest, MeasuresATone) {
  const SoundReading reading = play(2s, 0.1);
  EXPECT_EQ(reading.state, SoundState::kHeard);
  EXPECT_EQ(reading.packets, 100);
  EXPECT_NEAR(reading.level_db, 20 * std::log10(0.1 / std::numbers::sqrt2), 1);
}

TEST_F(SoundMeterTest, APauseIsNotSilenceAndAMutedMicrophoneIs) {
  play(1s, 0.1);
  EXPECT_EQ(play(15s, 0).state, SoundState::kHeard);
  EXPECT_EQ(play(6s, 0.0003).state, SoundState::kSilent);
  EXPECT_EQ(play(1s, 0.01).state, SoundState::kHeard);
}

TEST_F(SoundMeterTest, SoundIsAbsentOnlyFromASourceThatIsLive) {
  EXPECT_EQ(play(60s, std::nullopt, false).state, SoundState::kUnknown);
  EXPECT_EQ(play(2s, std::nullopt).state, SoundState::kUnknown);
  const SoundReading reading = play(2s, std::nullopt);
  EXPECT_EQ(reading.state, SoundState::kAbsent);
  EXPECT_EQ(reading.level_db, SoundReading::kFloorDb);
}

}  // namespace
}  // namespace holdfast
