#pragma once

#include <limits>
#include <list>
#include <optional>

#include "media/av1/aom_encoder.h"
#include "media/av1/dense/survey.h"
#include "media/av1/gearbox.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

// Has libaom code a scene's window, as one tile of the frame, and learns what that costs.
class FilmCoder {
 public:
  struct Film {
    LoneTile tile;
    int quantizer = 0;
    PictureView meant;  // before any filter, and valid until the next call
  };

  // For frames of that level of the tree, in which the spine is 0 and leaves are 3. The finest at which a
  // whole step of the spine would take no more than so many bytes.
  [[nodiscard]] int quantizer_for(PictureSize window, int level, double step_bytes) const;
  [[nodiscard]] double expected_bytes(PictureSize window, int level, int quantizer) const;

  // It is coarser than asked if it must be. Gives nothing if even the coarsest takes over `most_bytes`.
  std::optional<Film> encode(const Scene& scene, int level, int quantizer, double most_bytes, Gear gear);

 private:
  static constexpr int kLevels = 4;

  struct Coder {
    Coder(PictureSize size, AomEncoder::Use its_use);

    AomEncoder encoder;
    AomEncoder::Use use;
  };

  AomEncoder& encoder_for(PictureSize window, AomEncoder::Use use);

  std::list<Coder> coders_;  // the last used first
  // For each level, the bytes of a pixel at a step of 1.
  std::array<double, kLevels> costs_{0.1, 0.06, 0.04, 0.025};
  double too_much_unrest_ = std::numeric_limits<double>::infinity();  // for each byte
};

// Sets the filters that libaom would, had it been left to. One that is not alone in its frame is only
// deblocked.
void smooth_film(FrameTools& tools, int quantizer, bool is_alone);

}  // namespace holdfast::inline media
