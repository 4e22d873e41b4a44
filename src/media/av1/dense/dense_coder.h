#pragma once

#include "media/av1/dense/film_coder.h"
#include "media/av1/dense/film_finder.h"
#include "media/av1/dense/painter.h"
#include "media/av1/dense/proofreader.h"
#include "media/av1/gearbox.h"
#include "media/av1/slot_coder.h"

namespace holdfast::inline media {

// Codes each frame within its room, whatever it shows, for a lecture that is short of bytes or of cores. The
// painter codes the page, and libaom a window round the film. A film that fills the screen is coded at half
// the size, and AV1 scales a reference of the other size. Each frame goes on from the pixels that dav1d made
// of its reference, so nothing can drift. journal/dense-pictures.md has the figures and the other ways.
class DenseCoder {
 public:
  // The request is not for a key. `room` is its own, or else what the cap leaves. The slots are those of
  // `coder`. Gives no bytes if not even a repeat fits, and nothing if dav1d does not show what was meant.
  std::optional<Bytes> encode(SlotCoder& coder, const SharedPicture& picture, const EncodeRequest& request,
                              FrameRoom room, Gear gear);

  // Some of the page is yet to be drawn or sharpened.
  [[nodiscard]] bool is_behind() const { return undrawn_bytes_ + unsharpened_bytes_ > 0; }
  // The next frame would have enough room for more of that, which only a spine frame can keep.
  [[nodiscard]] bool wants_spine() const { return wants_spine_; }

  // Of the spine frame in that slot, or null if it is a film at a smaller size.
  [[nodiscard]] std::shared_ptr<const Canvas> canvas(std::uint8_t slot) const {
    return canvases_[slot].canvas;
  }

 private:
  struct Painted {
    std::weak_ptr<const Picture> picture;
    std::shared_ptr<const Canvas> canvas;
  };
  struct Job {
    SlotCoder& coder;
    const EncodeRequest& request;
    FrameRoom room;
    Gear gear{};
    bool is_scaled = false;  // its reference has the other size
  };
  struct Made {
    Bytes frame;
    double undrawn_bytes = 0;
    double unsharpened_bytes = 0;
    bool is_repeat = false;
    FrameTools tools;
    PaintedCells cells;
    bool is_wrong = false;
  };

  [[nodiscard]] int halvings(const Job& job) const;
  [[nodiscard]] Shift scroll_since(const Job& job, const Picture& picture) const;
  std::optional<Made> try_frame(const Job& job, const Scene& scene);
  std::optional<FilmCoder::Film> code_film(const Job& job, const Scene& scene, const Painter& painter,
                                           int sharp);
  std::optional<Made> check(const Job& job, const Scene& scene, const Painter& painter,
                            const std::optional<FilmCoder::Film>& film, Made made);
  void keep_coats(const Job& job, const Scene& scene, const SharedPicture& held, Made& made);
  void note(const Made& made, bool is_spine, FrameRoom room);

  FilmFinder films_;
  FilmCoder film_;
  Proofreader proofreader_;
  Settled settled_;
  Slots<Shift> scrolled_;
  Slots<Painted> canvases_;
  double undrawn_bytes_ = 0;
  double unsharpened_bytes_ = 0;
  bool wants_spine_ = false;
};

}  // namespace holdfast::inline media
