#include "core/base/invariant.h"
#include "media/input/fresh_start.h"

using namespace holdfast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  for (const AVCodecID codec : {AV_CODEC_ID_H264, AV_CODEC_ID_HEVC})
    invariant(!is_fresh_start(codec, {data, size}) || size >= 7, "a header and a picture take two units");
  return 0;
}
