#pragma once

#include "media/av1/dense/film_coder.h"
#include "media/av1/dense/film_finder.h"
#include "media/av1/dense/painter.h"
#include "media/av1/witness.h"

namespace holdfast::inline media {

// Codes each frame of a dense lecture within its room, whatever it shows. The painter codes the page, and
// libaom a window round the film. A film that fills the screen is coded at half the size, and AV1 scales a
// reference of the other size. Each frame goes on from the pixels that dav1d made of the last, so nothing can
// drift. journal/dense-pictures.md has the figures and the other ways.
class DenseCoder {
 public:
  // `key` is any key of the stream, which has that size.
  DenseCoder(PictureSize size, ByteView key) : size_(size), witness_(key) {}

  // Makes that picture the only reference. It was made from `original`, if that is known.
  void start_from(std::uint8_t slot, const SharedPicture& decoded, const SharedPicture& original = nullptr);
  // The request has a room, and is not for a key. Gives no bytes if not even a repeat fits, and nothing if
  // dav1d does not show what was meant.
  std::optional<Bytes> encode(const SharedPicture& picture, const EncodeRequest& request);

  [[nodiscard]] const SharedPicture& decoded(std::uint8_t slot) const { return slots_[slot].decoded; }
  // The next frame would have enough room to draw or sharpen more, which only a spine frame can keep.
  [[nodiscard]] bool wants_spine() const { return wants_spine_; }

 private:
  struct Reference {
    SharedPicture decoded;
    SharedPicture original;  // of the same size
    Shift scrolled;
  };
  struct Made {
    Bytes frame;
    double undrawn_bytes = 0;
    double unsharpened_bytes = 0;
    bool is_repeat = false;
    bool is_wrong = false;
  };

  std::optional<Reference> reference_at(PictureSize size, const EncodeRequest& request);
  [[nodiscard]] Shift scroll_since(const Reference& reference, const Picture& picture) const;
  std::optional<Made> try_frame(const Scene& scene, const EncodeRequest& request, bool is_scaled);

  PictureSize size_;
  Witness witness_;
  FilmFinder films_;
  FilmCoder film_;
  Settled settled_;
  Slots<Reference> slots_;
  double undrawn_bytes_ = 0;
  double unsharpened_bytes_ = 0;
  bool wants_spine_ = false;
};

}  // namespace holdfast::inline media
