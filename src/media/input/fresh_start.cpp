#include "media/input/fresh_start.h"

#include <algorithm>
#include <array>

namespace holdfast::inline media {
namespace {

// The types of a codec's units.
struct Syntax {
  int shift = 0;
  int mask = 0;
  int sequence_header = 0;
  int last_of_pictures = 0;
  int first_idr = 0;
  int last_idr = 0;
};

constexpr Syntax kH264{
    .mask = 31, .sequence_header = 7, .last_of_pictures = 5, .first_idr = 5, .last_idr = 5};
constexpr Syntax kH265{
    .shift = 1, .mask = 63, .sequence_header = 33, .last_of_pictures = 31, .first_idr = 19, .last_idr = 20};

bool has_header_and_idr(ByteView rest, const Syntax& syntax) {
  constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};
  // Where units have their lengths before them, the headers are elsewhere.
  if (rest.size() < 4 || rest[0] != 0 || rest[1] != 0 || (rest[2] != 1 && (rest[2] != 0 || rest[3] != 1)))
    return false;
  for (bool has_header = false;;) {
    rest = {std::ranges::search(rest, kStartCode).end(), rest.end()};
    if (rest.empty()) return false;
    const int type = (rest[0] >> syntax.shift) & syntax.mask;
    if (type <= syntax.last_of_pictures)
      return has_header && type >= syntax.first_idr && type <= syntax.last_idr;
    has_header = has_header || type == syntax.sequence_header;
  }
}

}  // namespace

bool is_fresh_start(AVCodecID codec, ByteView key) {
  if (codec == AV_CODEC_ID_H264) return has_header_and_idr(key, kH264);
  if (codec == AV_CODEC_ID_HEVC) return has_header_and_idr(key, kH265);
  return codec == AV_CODEC_ID_VP8 || codec == AV_CODEC_ID_VP9 || codec == AV_CODEC_ID_MJPEG;
}

}  // namespace holdfast::inline media
