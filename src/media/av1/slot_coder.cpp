#include "media/av1/slot_coder.h"

#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

constexpr int kUsualSpeed = 7;
// At the usual speed a large frame outlasts its period, and the next one then has further to predict.
constexpr int kBriskSpeed = 8;
constexpr int kHurriedSpeed = 9;
constexpr int kFastestSpeed = 10;

constexpr EncodeRequest kKey{.kind = FrameKind::kSharedKey};

}  // namespace

SlotCoder::SlotCoder(PictureSize size) : encoder_(size) {
  const auto blank = std::make_shared<Picture>(size);
  blank_key_ = encode(blank, kKey, {kCoarsestQuantizer, kUsualSpeed});
  // The first frame of its upper layer finds no motion, and would code a scrolling page anew.
  encode(blank, {.kind = FrameKind::kInner, .read_slot = 0}, {kCoarsestQuantizer, kUsualSpeed});
}

const SharedPicture& SlotCoder::original(std::uint8_t slot) const {
  invariant(originals_[slot] != nullptr, "the slot read holds a picture");
  return originals_[slot];
}

void SlotCoder::start_from(std::uint8_t slot, const SharedPicture& decoded) {
  originals_.keep_only(slot, decoded);
  decoded_.keep_only(slot, decoded);
  encoder_.load(slot, *decoded);
  compare_with(decoded, slot);
}

Bytes SlotCoder::encode_key(const SharedPicture& picture, int quantizer) {
  originals_.store(FrameKind::kSharedKey, kNoSlot, picture);
  return encode(picture, kKey, {quantizer, quantizer == kLosslessQuantizer ? kFastestSpeed : kUsualSpeed});
}

Bytes SlotCoder::predict(const SharedPicture& picture, const EncodeRequest& request, Quality quality,
                         const Change& change) {
  // libaom tries a palette, which suits text, only on blocks that it believes have changed.
  if (quality.is_afresh) compare_with(std::make_shared<Picture>(size()), request.read_slot);
  // In a hurry libaom skips blocks that match the input that it compares with, which leaves them stale unless
  // the reference was made from that.
  const bool may_hurry = compared_input(request.read_slot) == original(request.read_slot) &&
                         !quality.is_sharper && !quality.will_stay;
  const int fastest = change.is_photo ? kFastestSpeed : kHurriedSpeed;
  // A palette makes a photograph up to six times as large, and takes twice the time.
  Effort effort{quality.quantizer, kUsualSpeed, !change.is_photo || quality.is_sharper};
  if (change.bytes >= kLargeFrameBytes || change.is_photo) effort.speed = may_hurry ? fastest : kBriskSpeed;
  if (request.refresh_slot != kNoSlot) replaced_original_ = originals_[request.refresh_slot];
  originals_.store(request.kind, request.refresh_slot, picture);
  return encode(picture, request, effort);
}

void SlotCoder::take_back(const EncodeRequest& request) {
  if (request.refresh_slot != kNoSlot && decoded_[request.refresh_slot])
    encoder_.load(request.refresh_slot, *decoded_[request.refresh_slot]);
  originals_.store(request.kind, request.refresh_slot, replaced_original_);
  compare_with(original(request.read_slot), request.read_slot);
}

void SlotCoder::keep(const EncodeRequest& request, PictureView decoded) {
  if (is_key(request.kind) || request.refresh_slot != kNoSlot)
    decoded_.store(request.kind, request.refresh_slot, std::make_shared<Picture>(decoded));
}

// libaom has no call that sets the input to compare with, so this encodes it and drops the frame.
void SlotCoder::compare_with(const SharedPicture& input, std::uint8_t slot) {
  encode(input, {.kind = FrameKind::kSpine, .read_slot = slot}, {kCoarsestQuantizer, kFastestSpeed});
}

const SharedPicture& SlotCoder::compared_input(std::uint8_t slot) const {
  return slot == last_refreshed_ ? last_input_ : last_spine_input_;
}

Bytes SlotCoder::encode(const SharedPicture& picture, const EncodeRequest& request, Effort effort) {
  last_input_ = picture;
  if (request.kind != FrameKind::kInner) last_spine_input_ = picture;
  last_refreshed_ = request.refresh_slot;
  return encoder_.encode(*picture, request, effort);
}

}  // namespace holdfast::inline media
