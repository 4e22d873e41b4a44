#pragma once

#include <optional>

#include "media/av1/slot_coder.h"
#include "media/av1/spine.h"

namespace holdfast::inline media {

// Makes what brings a new decoder to a spine frame's exact picture, in that frame's slot. That is a lossless
// key, or where it is smaller, the page's own frames with lossless corrections between them, or a dense
// lecture's cells painted again. Only the last picture of a join key is shown.
class JoinKeyCoder {
 public:
  // Gives nothing if dav1d does not arrive at that picture.
  std::optional<Bytes> encode(const Spine& spine);

 private:
  struct Replay {
    void add(const PageFrame& frame);

    Bytes payload;
    SlotPicture shown;
  };

  std::optional<Bytes> replay(const Spine& spine);
  std::optional<Bytes> repaint_page(const Spine& spine);
  std::optional<Replay> begin(const PageFrame& flip);
  void correct(Replay& replay, const SlotPicture& target);

  std::optional<SlotCoder> coder_;
  // A page is often joined many times, so its replay is kept. It is empty if it proved too large.
  Page replayed_;
  std::optional<Replay> replay_;
};

}  // namespace holdfast::inline media
