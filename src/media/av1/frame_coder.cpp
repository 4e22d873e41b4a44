#include "media/av1/frame_coder.h"

#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

// Each takes a joiner some 20 ms to decode, and so does the correction before it.
constexpr std::size_t kMaxPageFrames = 4;

}  // namespace

void FrameCoder::prepare(PictureSize size) {
  if (coder_ && coder_->size() == size) return;
  coder_.emplace(size);
  dense_.reset();
  has_slots_ = false;
}

void FrameCoder::resume(std::uint8_t slot, const SharedPicture& decoded,
                        std::optional<PictureSize> stream_size) {
  prepare(stream_size.value_or(decoded->size()));
  has_slots_ = true;
  spine_ = {.decoded = {slot, decoded}, .stream_size = coder_->size()};
  if (!dense_ && decoded->size() != coder_->size()) dense_.emplace(coder_->size(), coder_->blank_key());
  if (dense_) return dense_->start_from(slot, decoded);
  coder_->start_from(slot, decoded);
  fitter_.start_from(decoded);
}

Instant FrameCoder::next_part_at() const {
  if (!dense_) return fitter_.next_part_at();
  return dense_->wants_spine() ? kLongAgo : kNever;
}

std::optional<Bytes> FrameCoder::encode(Instant now, const SharedPicture& picture,
                                        const EncodeRequest& request, std::uint32_t step_bytes) {
  prepare(picture->size());
  const bool key = is_key(request.kind);
  if (!key && !has_slots_) return std::nullopt;
  if (key) dense_.reset();
  if (!key && (dense_ || request.room)) return encode_dense(picture, request);
  std::optional<FrameFitter::Fitted> frame =
      key ? fitter_.key(now, *coder_, picture) : fitter_.predict(now, *coder_, picture, request, step_bytes);
  if (!frame) return Bytes{};

  const SlotPicture reference{request.read_slot, key ? nullptr : coder_->decoded(request.read_slot)};
  has_slots_ = coder_->keep(request, frame->payload);
  if (!has_slots_) {
    coder_.reset();  // nothing that it remembers can be trusted
    return std::nullopt;
  }
  if (request.kind != FrameKind::kInner) extend_spine(request, reference, *frame);
  return std::move(frame->payload);
}

std::optional<Bytes> FrameCoder::encode_dense(const SharedPicture& picture, const EncodeRequest& request) {
  if (!dense_) {
    dense_.emplace(coder_->size(), coder_->blank_key());
    dense_->start_from(request.read_slot, coder_->decoded(request.read_slot),
                       coder_->original(request.read_slot));
  }
  std::optional<Bytes> frame = request.room ? dense_->encode(picture, request) : std::nullopt;
  has_slots_ = frame.has_value();
  if (!frame) dense_.reset();
  if (frame && !frame->empty() && request.kind != FrameKind::kInner)
    spine_ = {.decoded = {request.refresh_slot, dense_->decoded(request.refresh_slot)},
              .stream_size = coder_->size()};
  return frame;
}

void FrameCoder::extend_spine(const EncodeRequest& request, const SlotPicture& reference,
                              const FrameFitter::Fitted& frame) {
  const bool key = is_key(request.kind);
  invariant(key || request.refresh_slot != kNoSlot, "a spine frame is kept in a slot");
  const std::uint8_t slot = key ? std::uint8_t{0} : request.refresh_slot;
  spine_.decoded = {slot, coder_->decoded(slot)};
  spine_.stream_size = coder_->size();

  Page& page = spine_.page;
  const std::size_t bytes = frame.payload.size();
  // A long scroll is guessed to be as large, but then costs far less, since it takes most from its reference.
  const bool is_flip = frame.guessed_bytes >= kFlipBytes && bytes * 5 >= frame.guessed_bytes * std::size_t{2};
  if (key || frame.drawn == FrameFitter::Drawn::kFirstPart ||
      (is_flip && frame.drawn == FrameFitter::Drawn::kWhole)) {
    page.clear();
  } else if (page.empty() || !(frame.quality.is_sharper || frame.drawn == FrameFitter::Drawn::kLaterPart) ||
             bytes < kLargeFrameBytes || page.size() == kMaxPageFrames) {
    return;
  }
  page.push_back(std::make_shared<PageFrame>(reference, spine_.decoded, frame.payload));
}

}  // namespace holdfast::inline media
