#include "media/input/plain_streams.h"

#include <bit>
#include <span>

#include "transport/srt/plain_sound.h"

namespace holdfast::inline media {

void name_plain_sound(AVFormatContext& transport_stream) {
  // In the order of PlainSound::Coding.
  constexpr std::array kCodecs{AV_CODEC_ID_PCM_ALAW, AV_CODEC_ID_PCM_MULAW, AV_CODEC_ID_PCM_U8,
                               AV_CODEC_ID_PCM_S16LE};
  for (const AVStream* stream : std::span(transport_stream.streams, transport_stream.nb_streams)) {
    AVCodecParameters& codec = *stream->codecpar;
    const auto sound = PlainSound::of(std::bit_cast<PlainSound::Tag>(codec.codec_tag));
    if (!sound || codec.codec_id != AV_CODEC_ID_NONE) continue;
    codec.codec_type = AVMEDIA_TYPE_AUDIO;
    codec.codec_id = kCodecs.at(static_cast<std::size_t>(sound->coding));
    codec.sample_rate = PlainSound::kRates.at(sound->rate_index);
    av_channel_layout_default(&codec.ch_layout, sound->is_stereo ? 2 : 1);
  }
}

}  // namespace holdfast::inline media
