#pragma once

#include <aom/aom_encoder.h>

#include <cstdint>

#include "core/base/bytes.h"
#include "core/source/source.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

// libaom's scale: 0 loses nothing, and 63 is the coarsest.
inline constexpr int kLosslessQuantizer = 0;
inline constexpr int kCoarsestQuantizer = 63;

inline constexpr int kUsualSpeed = 7;
inline constexpr int kFastestSpeed = 10;

struct Effort {
  int quantizer = 0;
  int speed = 0;
  bool has_palette = true;
};

// libaom in real-time screen mode, for one picture size. It decides nothing: the caller names each frame's
// slots and quantizer, and a frame depends on nothing but the pixels in the slot that it reads.
class AomEncoder {
 public:
  struct Use {
    bool has_one_tile;  // so that it can be spliced into a larger frame
    bool has_one_thread;
    bool is_of_film;  // and not of a screen

    friend bool operator==(const Use&, const Use&) = default;
  };
  static constexpr Use kForScreens{};
  static constexpr Use kForPatches{.has_one_tile = true, .has_one_thread = true, .is_of_film = false};

  // Its frames are of a stream of `stream_size`, if that is given.
  explicit AomEncoder(PictureSize size, Use use = kForScreens, PictureSize stream_size = {});
  ~AomEncoder();
  AomEncoder(const AomEncoder&) = delete;
  AomEncoder& operator=(const AomEncoder&) = delete;

  [[nodiscard]] PictureSize size() const;

  // Codes blank pictures, so that no later frame waits for libaom to set itself up. Gives their key.
  Bytes warm_up();
  Bytes encode(const Picture& picture, const EncodeRequest& request, Effort effort);
  // Of the last frame, and valid until the next.
  [[nodiscard]] PictureView reconstruction();
  // Overwrites that slot's pixels, and so those of every slot that holds the same frame. A key must be first.
  void load(std::uint8_t slot, const Picture& picture);

 private:
  void choose_tools(Use use);
  void declare_layers(int quantizer);
  void choose_slots(const EncodeRequest& request);
  void check(aom_codec_err_t result) const;

  aom_codec_enc_cfg_t config_{};
  aom_codec_ctx_t codec_{};
  aom_codec_pts_t frames_ = 0;
  bool is_lossless_ = false;
};

}  // namespace holdfast::inline media
