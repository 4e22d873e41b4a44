#include "media/av1/frame_coder.h"

#include "core/base/invariant.h"
#include "media/av1/change_guess.h"

namespace holdfast::inline media {
namespace {

// A change this large is taken for a new page.
constexpr std::uint32_t kFlipBytes = 30000;
// Each takes a joiner some 20 ms to decode, and so does the correction before it.
constexpr std::size_t kMaxPageFrames = 4;

}  // namespace

void FrameCoder::prepare(PictureSize size) {
  if (coder_ && coder_->size() == size) return;
  coder_.emplace(size);
  has_slots_ = false;
}

void FrameCoder::resume(std::uint8_t slot, const SharedPicture& decoded) {
  prepare(decoded->size());
  coder_->start_from(slot, decoded);
  viewer_.start_from(coder_->blank_key(), *decoded);
  has_slots_ = true;
  spine_pictures_.keep_only(slot, decoded);
  spine_ = {{slot, decoded}};
}

std::optional<Bytes> FrameCoder::encode(Instant now, const SharedPicture& picture,
                                        const EncodeRequest& request, std::uint32_t step_bytes) {
  prepare(picture->size());
  const bool key = is_key(request.kind);
  if (!key && !has_slots_) return std::nullopt;
  const Change change = key ? Change{} : guess_change(coder_->original(request.read_slot), *picture);
  const Quality quality = quantizer_.choose(now, request, change, step_bytes);
  Bytes payload = key ? coder_->encode_key(picture, quality.quantizer)
                      : coder_->predict(picture, request, quality, change);

  const std::optional<PictureView> shown = viewer_.show(payload);
  has_slots_ = shown == coder_->reconstruction();
  if (!has_slots_) {
    coder_.reset();  // nothing that it remembers can be trusted
    return std::nullopt;
  }
  quantizer_.spend(payload.size());
  if (request.kind != FrameKind::kInner) {
    extend_spine(request, *shown, payload, change.bytes, quality);
  } else {
    spine_pictures_.store(request.kind, request.refresh_slot, nullptr);
  }
  return payload;
}

void FrameCoder::extend_spine(const EncodeRequest& request, PictureView decoded, const Bytes& payload,
                              std::uint32_t guessed_bytes, Quality quality) {
  const bool key = is_key(request.kind);
  invariant(key || request.refresh_slot != kNoSlot, "a spine frame is kept in a slot");
  const SlotPicture reference{request.read_slot, key ? nullptr : spine_pictures_[request.read_slot]};
  spine_.decoded = {key ? std::uint8_t{0} : request.refresh_slot, std::make_shared<Picture>(decoded)};
  spine_pictures_.store(request.kind, request.refresh_slot, spine_.decoded.picture);

  Page& page = spine_.page;
  // A long scroll is guessed to be as large, but then costs far less, since it takes most from its reference.
  const bool is_flip = guessed_bytes >= kFlipBytes && payload.size() * 5 >= guessed_bytes * std::size_t{2};
  if (key || is_flip) {
    page.clear();
  } else if (page.empty() || !quality.is_sharper || payload.size() < kLargeFrameBytes ||
             page.size() == kMaxPageFrames) {
    return;
  }
  if (key || reference.picture)
    page.push_back(std::make_shared<PageFrame>(reference, spine_.decoded, payload));
}

}  // namespace holdfast::inline media
