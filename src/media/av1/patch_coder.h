#pragma once

#include <map>
#include <optional>

#include "media/av1/aom_encoder.h"
#include "media/av1/witness.h"

namespace holdfast::inline media {

// Codes a picture of which little or nothing has changed. libaom takes nearly as long over a still block as
// over any other, so it is given only a window round the change. journal/encoder-cost.md has the figures.
class PatchCoder {
 public:
  struct Patch {
    Bytes frame;
    bool is_repeat = false;  // otherwise the witness has just shown it
  };

  // `reference` is what the slot read holds, and was made from `original`. Gives nothing if the change is too
  // wide, or if the witness makes another picture of the frame than libaom meant.
  std::optional<Patch> encode(const Picture& picture, const Picture& original, const SharedPicture& reference,
                              const EncodeRequest& request, Effort effort, Witness& witness);

 private:
  AomEncoder& encoder_for(PictureSize window);

  std::map<PictureSize, AomEncoder> encoders_;  // three sizes, and those cut short by the picture's edges
};

}  // namespace holdfast::inline media
