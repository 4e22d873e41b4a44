#include "media/input/print_taker.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <string_view>

namespace holdfast::inline media {
namespace {

// FFmpeg measures the length of other formats, so a short copy of those would seem to be another recording.
std::int64_t stated_size(const AVFormatContext& input, const AVStream& pictures) {
  const bool states_length = std::string_view(input.iformat->name).starts_with("matroska") &&
                             input.duration_estimation_method == AVFMT_DURATION_FROM_STREAM;
  return std::max<std::int64_t>(states_length ? input.duration : pictures.nb_frames, 0);
}

}  // namespace

std::uint32_t print_of(const AVPacket& packet) {
  return av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, packet.data, packet.size);
}

PrintTaker::PrintTaker(const AVFormatContext& input, const AVStream& pictures, RecordingPrints& prints)
    : prints_(prints) {
  prints_.begin(stated_size(input, pictures));
}

void PrintTaker::on_picture(const AVPacket& packet) {
  if (const auto whole = std::exchange(unproven_, {})) prints_.add(whole->first, whole->second);
  if (!first_) first_ = Duration{packet.dts};
  const Duration stamp = Duration{packet.dts} - *first_;
  if (stamp < due_) return;
  due_ = std::chrono::floor<std::chrono::seconds>(stamp) + 1s;
  unproven_ = {stamp, print_of(packet)};
}

}  // namespace holdfast::inline media
