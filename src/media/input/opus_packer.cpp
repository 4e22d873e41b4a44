#include "media/input/opus_packer.h"

#include <opus.h>

#include <algorithm>
#include <utility>

#include "core/base/age_mark.h"
#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

// A lossy link is sent a packet several times, so this is lean: clear for speech, fair for music.
constexpr int kBitsPerSecond = 32000;
constexpr int kSparedEffort = 2;
constexpr Duration kMaxDrift = 30ms;
// Timestamps are rounded, so a smaller drift may be none.
constexpr Duration kLeastDrift = 3ms;
// At most 0.7% faster or slower, which is not heard.
constexpr int kCatchUpSeconds = 4;
// The resampler's limit, which it does not check when it is given weights.
constexpr int kMaxChannels = 64;

enum class Mix : std::uint8_t { kByPlace, kEvenly };

// FFmpeg mixes channels by where their loudspeakers stand. It guesses places that are not stated, and leaves
// out those that are overhead or rare.
bool has_usual_places(const AVChannelLayout& layout) {
  return layout.nb_channels > 2 && layout.order == AV_CHANNEL_ORDER_NATIVE &&
         layout.u.mask < AV_CH_TOP_CENTER;  // NOLINT(*-union-access)
}

Owned<SwrContext> open_resampler(const AVFrame& frame, Mix mix) {
  const int channels = frame.ch_layout.nb_channels;
  const AVChannelLayout unplaced{.order = AV_CHANNEL_ORDER_UNSPEC, .nb_channels = channels};
  Owned<SwrContext> resampler(swr_alloc());
  av_opt_set_chlayout(resampler.get(), "in_chlayout", mix == Mix::kByPlace ? &frame.ch_layout : &unplaced, 0);
  av_opt_set_int(resampler.get(), "in_sample_fmt", frame.format, 0);
  av_opt_set_int(resampler.get(), "in_sample_rate", frame.sample_rate, 0);
  av_opt_set(resampler.get(), "out_chlayout", "stereo", 0);
  av_opt_set_int(resampler.get(), "out_sample_fmt", AV_SAMPLE_FMT_FLT, 0);
  av_opt_set_int(resampler.get(), "out_sample_rate", kSampleRate, 0);
  av_opt_set_double(resampler.get(), "rematrix_maxval", 1, 0);  // or loud stereo would clip
  // A mixing desk's channels are often labelled as surround, with a microphone in the subwoofer's place.
  av_opt_set_double(resampler.get(), "lfe_mix_level", 1, 0);
  if (mix == Mix::kEvenly) {
    if (channels < 1 || channels > kMaxChannels) return nullptr;
    // Channels go to the left and the right in turn, and a single one to both.
    std::vector<double> weights;
    for (int side = 0; side < 2; ++side) {
      const int on_side = std::max(1, (channels + 1 - side) / 2);
      for (int channel = 0; channel < channels; ++channel) {
        weights.push_back(channels == 1 || channel % 2 == side ? 1.0 / on_side : 0);
      }
    }
    swr_set_matrix(resampler.get(), weights.data(), channels);
  }
  return swr_init(resampler.get()) < 0 ? nullptr : std::move(resampler);
}

}  // namespace

OpusPacker::OpusPacker()
    : encoder_(opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_AUDIO, nullptr), opus_encoder_destroy) {
  invariant(encoder_ != nullptr, "Opus starts");
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(kBitsPerSecond));
  opus_encoder_ctl(encoder_.get(), OPUS_GET_COMPLEXITY(&usual_effort_));
}

void OpusPacker::spare_effort(bool is_spared) {
  opus_encoder_ctl(encoder_.get(), OPUS_SET_COMPLEXITY(is_spared ? kSparedEffort : usual_effort_));
}

std::vector<AudioPacket> OpusPacker::pack(const AVFrame& frame, Instant at) {
  const auto layout = std::tuple{frame.sample_rate, frame.format, frame.ch_layout.nb_channels};
  if (std::exchange(layout_, layout) != layout) {
    resampler_ = has_usual_places(frame.ch_layout) ? open_resampler(frame, Mix::kByPlace) : nullptr;
    if (!resampler_) resampler_ = open_resampler(frame, Mix::kEvenly);
  }
  if (!resampler_) return {};

  follow_drift(drift(at));
  const int room = swr_get_out_samples(resampler_.get(), frame.nb_samples);
  std::vector<float> samples(2 * static_cast<std::size_t>(std::max(room, 0)));
  auto* output = reinterpret_cast<std::uint8_t*>(samples.data());
  const int count = swr_convert(resampler_.get(), &output, room,
                                const_cast<const std::uint8_t**>(frame.extended_data), frame.nb_samples);
  samples.resize(2 * static_cast<std::size_t>(std::max(count, 0)));
  return pack(mixer_.mix(samples), at);
}

Duration OpusPacker::drift(Instant at) const {
  return at - from_seconds(static_cast<double>(waiting_.size()) / kSampleRate) - waiting_at_;
}

// No sound card keeps the encoder's time, and each step to make up for that would be a hole.
void OpusPacker::follow_drift(Duration drift) {
  const Duration size = std::chrono::abs(drift);
  if (size <= kLeastDrift || size > kMaxDrift) return;
  const Duration excess = drift - std::clamp(drift, -kLeastDrift, kLeastDrift);
  swr_set_compensation(resampler_.get(), static_cast<int>(excess * kSampleRate / 1s),
                       kCatchUpSeconds * kSampleRate);
}

std::vector<AudioPacket> OpusPacker::pack(std::span<const float> samples, Instant at) {
  if (std::chrono::abs(drift(at)) > kMaxDrift) waiting_at_ += drift(at);

  std::vector<AudioPacket> packets;
  for (const float sample : samples) {
    waiting_.push_back(sample);
    if (waiting_.size() < kPacketSamples) continue;
    // After a step back, sound is dropped until its times are new again.
    if (waiting_at_ >= packed_until_) {
      Bytes opus(kMaxOpusBytes);
      const int bytes = opus_encode_float(encoder_.get(), waiting_.data(), kPacketSamples, opus.data(),
                                          kMaxOpusBytes - kSoundMarkBytes);
      invariant(bytes > 0, "Opus encodes any samples");
      opus.resize(static_cast<std::size_t>(bytes));
      packets.push_back({waiting_at_, std::move(opus)});
      packed_until_ = waiting_at_ + kAudioPacketTime;
    }
    waiting_.clear();
    waiting_at_ += kAudioPacketTime;
  }
  return packets;
}

}  // namespace holdfast::inline media
