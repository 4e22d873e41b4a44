#include "media/input/sound_meter.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "core/base/invariant.h"
#include "media/input/opus_packer.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kAbsentAfter = 3s;
// A speaker pauses for less.
constexpr Duration kSilentAfter = 20s;
// -60 dB: under a quiet room through an open microphone, and over the hiss of a muted one.
constexpr double kAudiblePower = 1e-6;
constexpr std::size_t kPacketsPerSecond = 1s / kAudioPacketTime;

}  // namespace

SoundMeter::SoundMeter() : decoder_(opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy) {
  invariant(decoder_ != nullptr, "Opus starts");
}

void SoundMeter::add(Instant now, ByteView opus) {
  std::array<float, kPacketSamples> samples{};
  if (opus_decode_float(decoder_.get(), opus.data(), static_cast<int>(opus.size()), samples.data(),
                        kPacketSamples, 0) <= 0) {
    return;
  }
  powers_.push_back(std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) /
                    kPacketSamples);
  if (powers_.size() > kPacketsPerSecond) powers_.pop_front();
  if (powers_.back() > kAudiblePower) audible_at_ = now;
  packet_at_ = now;
  ++packets_;
}

SoundReading SoundMeter::read(Instant now, bool is_live) {
  live_since_ = is_live ? std::min(live_since_, now) : kNever;
  if (now - packet_at_ > 1s) powers_.clear();
  const double power = std::reduce(powers_.begin(), powers_.end()) / kPacketsPerSecond;
  SoundReading reading{.packets = packets_,
                       .level_db = std::max(10 * std::log10(power), SoundReading::kFloorDb)};
  if (!is_live) return reading;
  if (now - std::max(packet_at_, live_since_) > kAbsentAfter) {
    reading.state = SoundState::kAbsent;
  } else if (now - std::max(audible_at_, live_since_) > kSilentAfter) {
    reading.state = SoundState::kSilent;
  } else if (audible_at_ >= live_since_) {
    reading.state = SoundState::kHeard;
  }
  return reading;
}

}  // namespace holdfast::inline media
