#include "core/encoder/leadership/replica.h"

#include "core/base/invariant.h"

namespace holdfast::inline core {
namespace {

// A key takes about as long to decode as this much of the spine.
constexpr Duration kWorthAKey = 5s;

Event verification_of(const FrameHeader& frame, std::uint64_t checksum) {
  return {.kind = EventKind::kVerified,
          .epoch = frame.epoch,
          .frame = frame.id,
          .frame_kind = frame.kind,
          .reference = frame.reference,
          .checksum = checksum};
}

}  // namespace

void Replica::poll(Instant now) {
  if (decoding_) {
    const Following state = source_.following(now);
    if (state == Following::kBusy) return;
    if (state == Following::kIdle) {
      recorder_.record(*decoding_);
    } else {
      undecodable_ = position_;
      position_ = {};
    }
    decoding_.reset();
  }
  if (epoch_ != cache_.epoch()) {
    epoch_ = cache_.epoch();
    forget();
  }
  if (const SharedFrame frame = next_frame()) decode(now, *frame);
}

// The newest frame that can be decoded, as an anchor or a new term may bypass others.
SharedFrame Replica::next_frame() {
  const auto& spine = cache_.spine();
  SharedFrame key = cache_.entry_id() > std::max(position_, undecodable_) ? cache_.entry() : nullptr;
  if (key && cache_.spine_trail(position_, key->header().captured) > kWorthAKey) return key;
  bool has_passed_reference = false;
  for (auto frame = spine.rbegin(); position_ != FrameId{} && frame != spine.rend(); ++frame) {
    const FrameHeader& header = (*frame)->header();
    if (header.id <= position_) break;
    if (is_key(header.kind)) return *frame;
    const HeldPicture& slot = slots_[header.read_slot];
    if (slot.id == header.reference && slot.checksum == header.reference_checksum) return *frame;
    has_passed_reference = has_passed_reference || header.reference <= position_;
  }
  // It followed a line that was abandoned, too far to leave it.
  if (has_passed_reference) position_ = {};
  return cache_.entry_id() > std::max(position_, undecodable_) ? cache_.entry() : nullptr;
}

void Replica::decode(Instant now, const CutFrame& cut) {
  const std::optional<Frame> frame = Frame::verify({cut.sealed().begin(), cut.sealed().end()});
  invariant(frame.has_value(), "a cached frame verifies");
  const FrameHeader& header = frame->header();
  const HeldPicture picture{header.id, frame->picture_checksum()};
  slots_.store(header.kind, header.refresh_slot, picture);
  position_ = header.id;
  checksum_ = picture.checksum;
  decoding_ = verification_of(header, picture.checksum);
  source_.keep(*frame);
  source_.follow(now, {.kind = header.kind, .payload = frame->payload(), .id = header.id});
}

std::optional<FrameHeader> Replica::picture() const {
  const SharedFrame frame = decoding_ ? nullptr : cache_.find_spine(position());
  return frame ? std::optional(frame->header()) : std::nullopt;
}

}  // namespace holdfast::inline core
