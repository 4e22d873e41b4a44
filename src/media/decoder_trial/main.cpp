// Writes the short stream on which the player tries a browser's AV1 decoder, as JSON. It is made by the
// lecture's own encoder at each build, so it uses the same coding tools.
#include <cstdint>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/invariant.h"
#include "media/av1/aom_encoder.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/patch_coder.h"

namespace holdfast::inline media {
namespace {

// Browsers keep smaller pictures away from the hardware.
constexpr PictureSize kSize{640, 360};
constexpr int kQuantizer = 30;
constexpr int kSpeed = 9;

// A patch of ink that moves with each step. The rest is flat, which keeps the lossless frames small.
Picture pattern(int step) {
  Picture picture(kSize);
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int side = plane == 0 ? 48 : 24;
    for (int y = 0; y < picture.height(plane); ++y) {
      for (int x = 0; x < picture.width(plane); ++x) {
        const bool is_ink = x < side && y < side && (x + (2 * step)) / 3 * ((y + step) / 4) % 7 < 2;
        picture.row(plane, y)[x] = static_cast<std::uint8_t>(is_ink ? 60 + x + y : 128);
      }
    }
  }
  return picture;
}

// FNV-1a, as in web/src/worker/decoder_trial.ts.
std::uint32_t hash_luma(const Picture& picture) {
  std::uint32_t hash = 0x811c9dc5;
  for (const std::uint8_t luma : ByteView(picture.row(0, 0), picture.row(1, 0)))
    hash = (hash ^ luma) * 0x01000193;
  return hash;
}

EncodeRequest delta(std::uint8_t read, std::uint8_t refresh) {
  return {.kind = FrameKind::kSpine, .read_slot = read, .refresh_slot = refresh};
}

class Trial {
 public:
  // Codes the lecture's next frame, and gives its picture.
  Picture show(const EncodeRequest& request) { return add(code(request), request.kind); }
  void skip(const EncodeRequest& request) { code(request); }

  // A join key in two steps, both lossless. It leaves `last` in `slot`.
  void join(const Picture& first, const Picture& last, std::uint8_t slot) {
    const EncodeRequest key{.kind = FrameKind::kSharedKey};
    add(joiner_.encode(first, key, {kLosslessQuantizer, kSpeed}), key.kind);
    add(joiner_.encode(last, delta(0, slot), {kLosslessQuantizer, kSpeed}), FrameKind::kSpine);
  }

  // A patch among uneven tiles, and then a repeat. `held` is what the slot holds.
  void patch(const Picture& held, std::uint8_t slot) {
    Picture marked = held;
    marked.paste(held.part({.size = {16, 16}}), 300, 120);
    Witness witness(frames_[0]["bytes"].get<Bytes>());
    const EncodeRequest request{.kind = FrameKind::kInner, .read_slot = slot};
    for (const Picture& picture : {marked, held}) {
      const auto made = PatchCoder().encode(picture, held, std::make_shared<Picture>(held), request,
                                            {kQuantizer, kSpeed}, witness);
      add(made.value().frame, request.kind);
    }
  }

  // The frame before the join key, once more, from the slot that the key has restored.
  void show_again(const Bytes& frame) { add(frame, FrameKind::kSpine); }
  [[nodiscard]] Bytes last_frame() const { return frames_.back()["bytes"].get<Bytes>(); }
  [[nodiscard]] const nlohmann::json& frames() const { return frames_; }

 private:
  Bytes code(const EncodeRequest& request) {
    return lecture_.encode(pattern(step_++), request, {kQuantizer, kSpeed});
  }

  Picture add(const Bytes& frame, FrameKind kind) {
    std::optional<Picture> picture = decoder_.decode(frame);
    invariant(picture.has_value(), "dav1d decodes the trial");
    frames_.push_back({{"isKey", is_key(kind)}, {"bytes", frame}, {"luma", hash_luma(*picture)}});
    return *std::move(picture);
  }

  AomEncoder lecture_{kSize};
  AomEncoder joiner_{kSize};
  Dav1dDecoder decoder_;
  nlohmann::json frames_ = nlohmann::json::array();
  int step_ = 0;
};

nlohmann::json make_trial() {
  Trial trial;
  trial.show({.kind = FrameKind::kSharedKey});
  trial.show(delta(0, 7));
  trial.skip(delta(7, 2));
  trial.show(delta(7, 3));
  trial.skip(delta(3, 4));
  trial.skip(delta(4, 2));
  const Picture aside = trial.show({.kind = FrameKind::kInner, .read_slot = 3});
  const Picture anchor = trial.show(delta(7, 5));
  trial.show(delta(5, 1));
  const Bytes after_anchor = trial.last_frame();
  trial.patch(anchor, 5);
  trial.join(aside, anchor, 5);
  trial.show_again(after_anchor);
  return trial.frames();
}

}  // namespace
}  // namespace holdfast::inline media

int main(int count, char** arguments) try {
  holdfast::invariant(count == 2, "the one argument is the file to write");
  std::ofstream file(arguments[1]);
  return (file << holdfast::make_trial()).flush() ? 0 : 1;
} catch (...) {
  return 1;
}
