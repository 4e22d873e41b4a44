#include "media/av1/frame_coder.h"

#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

// Each takes a joiner some 20 ms to decode, and so does the correction before it.
constexpr std::size_t kMaxPageFrames = 4;
// A smaller picture takes under half a core, and would be unreadable if it were halved.
constexpr int kLeastPixelsToShift = 1'400'000;

// A key of a page would overdraw a dense lecture's window several times. So it shows only the commonest
// colour, and the frames after it paint the page. Its join keys are then small too.
SharedPicture paper_for(const SharedPicture& picture) {
  auto paper = std::make_shared<Picture>(picture->size(), Picture::Unfilled{});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    std::array<int, 256> counts{};
    for (int y = 0; y < picture->height(plane); y += 8) {
      for (const std::uint8_t shade : picture->view().row(plane, y)) ++counts[shade];
    }
    std::fill_n(paper->row(plane, 0), paper->width(plane) * paper->height(plane),
                static_cast<std::uint8_t>(std::ranges::max_element(counts) - counts.begin()));
  }
  return paper;
}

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
  coder_->start_from(slot, decoded);
  fitter_.start_from(decoded);
}

Instant FrameCoder::next_part_at() const {
  if (!dense_) return is_in_window_ ? kLongAgo : fitter_.next_part_at();  // the first follows a key of paper
  return dense_->wants_spine() ? kLongAgo : kNever;
}

std::optional<Bytes> FrameCoder::encode(Instant now, const SharedPicture& picture,
                                        const EncodeRequest& request, std::uint32_t step_bytes) {
  prepare(picture->size());
  const bool key = is_key(request.kind);
  if (!key && !has_slots_) return std::nullopt;
  const bool may_shift = (request.room || request.may_be_smaller) &&
                         picture->width(0) * picture->height(0) >= kLeastPixelsToShift;
  const Gear gear = may_shift ? gearbox_.gear() : Gear::kFull;
  was_hurried_ = !key && gear != Gear::kFull;
  is_in_window_ = request.room.has_value();
  if (!key && (request.room || gear != Gear::kFull || (dense_ && dense_->is_behind()) ||
               coder_->original(request.read_slot)->size() != picture->size()))
    return encode_dense(now, picture, request, gear);
  dense_.reset();
  std::optional<FrameFitter::Fitted> frame =
      key ? fitter_.key(now, *coder_, request.room ? paper_for(picture) : picture)
          : fitter_.predict(now, *coder_, picture, request, step_bytes);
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

std::optional<Bytes> FrameCoder::encode_dense(Instant now, const SharedPicture& picture,
                                              const EncodeRequest& request, Gear gear) {
  if (!dense_) dense_.emplace();
  std::optional<Bytes> frame =
      dense_->encode(*coder_, picture, request, request.room.value_or(fitter_.room(now)), gear);
  has_slots_ = frame.has_value();
  if (!frame) coder_.reset();
  if (!frame || frame->empty()) return frame;
  if (!request.room) fitter_.on_other_frame(now, picture, frame->size());
  if (request.kind != FrameKind::kInner) {
    spine_ = {.decoded = {request.refresh_slot, coder_->decoded(request.refresh_slot)},
              .stream_size = coder_->size(),
              .canvas = dense_->canvas(request.refresh_slot)};
  }
  return frame;
}

void FrameCoder::extend_spine(const EncodeRequest& request, const SlotPicture& reference,
                              const FrameFitter::Fitted& frame) {
  const bool key = is_key(request.kind);
  invariant(key || request.refresh_slot != kNoSlot, "a spine frame is kept in a slot");
  const std::uint8_t slot = key ? std::uint8_t{0} : request.refresh_slot;
  spine_.decoded = {slot, coder_->decoded(slot)};
  spine_.stream_size = coder_->size();
  spine_.canvas = nullptr;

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
