#include "media/replay/aac_track.h"

#include <opus.h>

#include <algorithm>
#include <array>

#include "media/input/opus_packer.h"

namespace holdfast::inline media {
namespace {

constexpr int kAacSamples = 1024;

PacketCoder open_aac() {
  return {"aac", {{"b", "96k"}, {"aac_coder", "fast"}}, [](AVCodecContext& context) {
            context.sample_fmt = AV_SAMPLE_FMT_FLTP;
            context.sample_rate = kSampleRate;
            context.time_base = {1, kSampleRate};
            av_channel_layout_default(&context.ch_layout, 1);
          }};
}

}  // namespace

AacTrack::AacTrack(ReplayTime from)
    : decoder_(opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy),
      coder_(open_aac()),
      first_sample_(from * kSampleRate / 1s / kAacSamples * kAacSamples) {}

void AacTrack::add(ByteView opus, ReplayTime at) {
  if (fill_with_silence(at) >= kPacketSamples) return;
  std::array<float, kPacketSamples> decoded{};
  const int count = opus_decode_float(decoder_.get(), opus.data(), static_cast<opus_int32>(opus.size()),
                                      decoded.data(), kPacketSamples, 0);
  samples_.insert(samples_.end(), decoded.begin(), decoded.begin() + std::max(count, 0));
}

Packets AacTrack::cut(ReplayTime at, bool is_last) {
  fill_with_silence(at);
  if (is_last) samples_.resize(samples_.size() + kAacSamples - 1);
  Packets packets;
  auto next = samples_.begin();
  for (; samples_.end() - next >= kAacSamples; next += kAacSamples, first_sample_ += kAacSamples) {
    // The encoder puts a packet of its own before the first, which must not have a negative time.
    if (first_sample_ == 0) continue;
    const Owned<AVFrame> frame(av_frame_alloc());
    frame->format = AV_SAMPLE_FMT_FLTP;
    frame->nb_samples = kAacSamples;
    frame->ch_layout = context().ch_layout;
    frame->data[0] = reinterpret_cast<std::uint8_t*>(&*next);
    frame->pts = first_sample_;
    std::ranges::move(coder_.code(frame.get()), std::back_inserter(packets));
  }
  samples_.erase(samples_.begin(), next);
  if (is_last) std::ranges::move(coder_.code(nullptr), std::back_inserter(packets));
  return packets;
}

std::int64_t AacTrack::fill_with_silence(ReplayTime until) {
  const std::int64_t wanted = (until * kSampleRate / 1s) - first_sample_;
  if (wanted > std::ssize(samples_)) samples_.resize(wanted);
  return std::ssize(samples_) - wanted;
}

}  // namespace holdfast::inline media
