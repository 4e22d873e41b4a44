#pragma once

#include <bitset>

#include "core/base/slots.h"
#include "core/source/source.h"
#include "media/av1/aom_encoder.h"
#include "media/av1/change_guess.h"
#include "media/av1/patch_coder.h"
#include "media/av1/picture.h"
#include "media/av1/quantizer.h"

namespace holdfast::inline media {

// A smaller frame takes little time, and draws little.
inline constexpr std::uint32_t kLargeFrameBytes = 4000;
// A change this large may be a new page.
inline constexpr std::uint32_t kFlipBytes = 30000;

// libaom is written for a chain of frames. This makes it predict well from any slot, and from a picture that
// another process made.
class SlotCoder {
 public:
  // Takes some tens of milliseconds, so that no later frame waits for libaom to set itself up.
  explicit SlotCoder(PictureSize size);

  [[nodiscard]] PictureSize size() const { return encoder_.size(); }
  [[nodiscard]] ByteView blank_key() const { return blank_key_; }
  // What the slot's frame was made from.
  [[nodiscard]] const SharedPicture& original(std::uint8_t slot) const;
  // What viewers hold in the slot, as told by keep().
  [[nodiscard]] const SharedPicture& decoded(std::uint8_t slot) const { return decoded_[slot]; }

  // Makes that picture the only reference. Slots may share a buffer in libaom, so the others are lost.
  void start_from(std::uint8_t slot, const SharedPicture& decoded);
  Bytes encode_key(const SharedPicture& picture, int quantizer);
  Bytes predict(const SharedPicture& picture, const EncodeRequest& request, Quality quality,
                const Change& change);
  // The last frame can be taken back only until it is kept.
  void take_back(const EncodeRequest& request);
  // Fails if dav1d makes another picture of it than libaom goes on from.
  [[nodiscard]] bool keep(const EncodeRequest& request, ByteView frame);

  // For frames that are coded another way. Their pictures may be smaller, and are then not predicted from
  // here.
  Witness& witness();
  void adopt(const EncodeRequest& request, const SharedPicture& original, const SharedPicture& decoded);

 private:
  enum class Extent : std::uint8_t { kWhole, kPatch, kRepeat };

  void load(std::uint8_t slot);
  void compare_with(const SharedPicture& input, std::uint8_t slot);
  Bytes encode(const SharedPicture& picture, const EncodeRequest& request, Effort effort);
  [[nodiscard]] const SharedPicture& compared_input(std::uint8_t slot) const;

  AomEncoder encoder_;
  Bytes blank_key_;
  PatchCoder patches_;
  std::optional<Witness> witness_;  // once it is needed
  Extent extent_{};                 // of the last frame
  bool is_settling_ = false;  // the last spine frame drew so much that another pass will find more to mend
  // libaom sees no patch, so a slot is loaded if it is about to read one that is out of date.
  Slots<std::weak_ptr<const Picture>> in_encoder_;
  std::bitset<kSlotCount> sharing_;  // the buffer of the last key
  Slots<SharedPicture> originals_;
  Slots<SharedPicture> decoded_;
  SharedPicture replaced_original_;  // by the last frame
  // libaom finds what moved by comparing with one of these inputs, whatever the reference is.
  SharedPicture last_input_;
  SharedPicture last_spine_input_;
  std::uint8_t last_refreshed_ = kNoSlot;
};

}  // namespace holdfast::inline media
