#pragma once

#include <aom/aom_decoder.h>
#include <aom/aomdx.h>

#include <optional>

#include "media/av1/picture.h"

namespace holdfast::inline media {

// The reference decoder. It refuses much that dav1d lets pass, such as a tile that does not end as it must.
class AomDecoder {
 public:
  AomDecoder() {
    const aom_codec_dec_cfg_t config{.threads = 1, .allow_lowbitdepth = 1};
    aom_codec_dec_init(&codec_, aom_codec_av1_dx(), &config, 0);
  }
  ~AomDecoder() { aom_codec_destroy(&codec_); }
  AomDecoder(const AomDecoder&) = delete;
  AomDecoder& operator=(const AomDecoder&) = delete;

  // After a frame that it refuses, it needs a key.
  bool accepts(ByteView frame) {
    return aom_codec_decode(&codec_, frame.data(), frame.size(), nullptr) == AOM_CODEC_OK;
  }

  std::optional<Picture> decode(ByteView frame) {
    if (!accepts(frame)) return std::nullopt;
    aom_codec_iter_t place = nullptr;
    const aom_image_t* image = aom_codec_get_frame(&codec_, &place);
    if (image == nullptr) return std::nullopt;
    return Picture(PictureView{{static_cast<int>(image->d_w), static_cast<int>(image->d_h)},
                               {image->planes[0], image->planes[1], image->planes[2]},
                               {image->stride[0], image->stride[1], image->stride[2]}});
  }

 private:
  aom_codec_ctx_t codec_{};
};

}  // namespace holdfast::inline media
