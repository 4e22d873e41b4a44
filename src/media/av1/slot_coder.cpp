#include "media/av1/slot_coder.h"

#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

// At the usual speed a large frame outlasts its period, and the next one then has further to predict.
constexpr int kBriskSpeed = 8;
constexpr int kHurriedSpeed = 9;

constexpr EncodeRequest kKey{.kind = FrameKind::kSharedKey};

}  // namespace

SlotCoder::SlotCoder(PictureSize size) : encoder_(size), blank_key_(encoder_.warm_up()) {
  sharing_.set();
}

const SharedPicture& SlotCoder::original(std::uint8_t slot) const {
  invariant(originals_[slot] != nullptr, "the slot read holds a picture");
  return originals_[slot];
}

void SlotCoder::start_from(std::uint8_t slot, const SharedPicture& decoded) {
  originals_.keep_only(slot, decoded);
  decoded_.keep_only(slot, decoded);
  if (decoded->size() != size()) return;
  load(slot);
  compare_with(decoded, slot);
}

Bytes SlotCoder::encode_key(const SharedPicture& picture, int quantizer) {
  originals_.store(FrameKind::kSharedKey, kNoSlot, picture);
  return encode(picture, kKey, {quantizer, quantizer == kLosslessQuantizer ? kFastestSpeed : kUsualSpeed});
}

Bytes SlotCoder::predict(const SharedPicture& picture, const EncodeRequest& request, Quality quality,
                         const Change& change) {
  // A palette makes a photograph up to six times as large, and takes twice the time.
  Effort effort{quality.quantizer, kUsualSpeed, !change.is_photo || quality.is_sharper};
  const bool is_large = change.bytes >= kLargeFrameBytes || change.is_photo;
  const int fastest = change.is_photo ? kFastestSpeed : kHurriedSpeed;
  if (is_large) effort.speed = quality.is_sharper || quality.will_stay ? kBriskSpeed : fastest;
  const SharedPicture before = original(request.read_slot);
  if (request.refresh_slot != kNoSlot) replaced_original_ = originals_[request.refresh_slot];
  originals_.store(request.kind, request.refresh_slot, picture);

  // A patch has no loop filter, without which a film would grow blocky.
  const bool needs_whole =
      quality.is_sharper || (request.kind != FrameKind::kInner && (is_settling_ || change.is_photo));
  if (!needs_whole && quality.quantizer != kLosslessQuantizer) {
    if (auto patch =
            patches_.encode(*picture, *before, decoded_[request.read_slot], request, effort, witness())) {
      extent_ = patch->is_repeat ? Extent::kRepeat : Extent::kPatch;
      return std::move(patch->frame);
    }
  }

  load(request.read_slot);
  // libaom tries a palette, which suits text, only on blocks that it believes have changed.
  if (quality.is_afresh) compare_with(std::make_shared<Picture>(size()), request.read_slot);
  // In a hurry libaom skips blocks that match the input that it compares with, which leaves them stale unless
  // the reference was made from that.
  if (compared_input(request.read_slot) != before) effort.speed = std::min(effort.speed, kBriskSpeed);
  return encode(picture, request, effort);
}

void SlotCoder::take_back(const EncodeRequest& request) {
  originals_.store(request.kind, request.refresh_slot, replaced_original_);
  if (extent_ == Extent::kWhole) compare_with(original(request.read_slot), request.read_slot);
}

bool SlotCoder::keep(const EncodeRequest& request, ByteView frame) {
  replaced_original_ = nullptr;
  const bool key = is_key(request.kind);
  const bool is_whole = extent_ == Extent::kWhole;
  const SharedPicture reference = key ? nullptr : decoded_[request.read_slot];
  if (is_whole && witness().show(frame, request, reference) != encoder_.reconstruction()) return false;
  if (request.kind != FrameKind::kInner) is_settling_ = is_whole && frame.size() >= kLargeFrameBytes;
  if (!key && request.refresh_slot == kNoSlot) return true;
  const SharedPicture made = extent_ == Extent::kRepeat ? reference : witness().keep(request);
  decoded_.store(request.kind, request.refresh_slot, made);
  if (is_whole) in_encoder_.store(request.kind, request.refresh_slot, made);
  return true;
}

void SlotCoder::adopt(const EncodeRequest& request, const SharedPicture& original,
                      const SharedPicture& decoded) {
  originals_.store(request.kind, request.refresh_slot, original);
  decoded_.store(request.kind, request.refresh_slot, decoded);
}

Witness& SlotCoder::witness() {
  return witness_ ? *witness_ : witness_.emplace(blank_key_);
}

void SlotCoder::load(std::uint8_t slot) {
  const SharedPicture& wanted = decoded_[slot];
  if (in_encoder_[slot].lock() == wanted) return;
  encoder_.load(slot, *wanted);
  for (std::uint8_t each = 0; each < kSlotCount; ++each) {
    if (each == slot || (sharing_[slot] && sharing_[each]))
      in_encoder_.store(FrameKind::kSpine, each, wanted);
  }
}

// libaom has no call that sets the input to compare with, so this encodes it and drops the frame.
void SlotCoder::compare_with(const SharedPicture& input, std::uint8_t slot) {
  encode(input, {.kind = FrameKind::kSpine, .read_slot = slot}, {kCoarsestQuantizer, kFastestSpeed});
}

const SharedPicture& SlotCoder::compared_input(std::uint8_t slot) const {
  return slot == last_refreshed_ ? last_input_ : last_spine_input_;
}

Bytes SlotCoder::encode(const SharedPicture& picture, const EncodeRequest& request, Effort effort) {
  extent_ = Extent::kWhole;
  in_encoder_.store(request.kind, request.refresh_slot, {});
  if (request.refresh_slot != kNoSlot) sharing_.reset(request.refresh_slot);
  if (is_key(request.kind)) sharing_.set();
  last_input_ = picture;
  if (request.kind != FrameKind::kInner) last_spine_input_ = picture;
  last_refreshed_ = request.refresh_slot;
  return encoder_.encode(*picture, request, effort);
}

}  // namespace holdfast::inline media
