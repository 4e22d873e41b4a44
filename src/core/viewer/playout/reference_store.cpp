#include "core/viewer/playout/reference_store.h"

namespace holdfast::inline core {

bool ReferenceStore::wants(const wire::FrameTag& tag) const {
  if (tag.kind == FrameKind::kCheckpoint) return false;
  return is_key(tag.kind) ||
         (tag.epoch == wire::epoch_tag(confirmed_.epoch) && newest_spine_ != FrameId{} && is_awaited(tag.id));
}

// The confirmations forget an earlier term, so they could not tell a copy of one of its frames.
bool ReferenceStore::is_awaited(FrameId id) const {
  return id > decoded_ && term_of(id) >= term_of(newest_spine_) && !confirmed_.has(id);
}

ReferenceStore::Outcome ReferenceStore::accept(Frame frame, RelayId from) {
  const FrameHeader& header = frame.header();
  if (is_key(header.kind)) return accept_key(std::move(frame), from);
  if (header.epoch != confirmed_.epoch || !is_awaited(header.id) ||
      (header.on_spine() && header.id < newest_spine_ && !fills_in_)) {
    return Outcome::kRejected;
  }
  if (!holds_reference_of(header)) {
    // It followed a deposed encoder too far, and nothing that the new one makes can be decoded.
    const bool starts_term = newest_spine_ != FrameId{} && term_of(header.id) > term_of(newest_spine_);
    if (starts_term && header.on_spine()) withdraw();
    return Outcome::kRejected;
  }
  enqueue(std::move(frame), from);
  return Outcome::kQueued;
}

// A key that is no newer than the spine is only for earning membership: decoding it would go back in time.
ReferenceStore::Outcome ReferenceStore::accept_key(Frame frame, RelayId from) {
  const FrameHeader& header = frame.header();
  if (header.epoch != confirmed_.epoch) {
    newest_term_ = {};
    forget_pictures();
    confirmed_.epoch = header.epoch;
  }
  if (header.id <= newest_spine_) {
    record_confirmation(frame);
    return Outcome::kVerified;
  }
  const bool goes_on = fills_in_ && term_of(header.id) == term_of(newest_spine_);
  if (header.kind == FrameKind::kJoinKey && !goes_on) forget_pictures();
  enqueue(std::move(frame), from);
  return Outcome::kQueued;
}

bool ReferenceStore::holds_reference_of(const FrameHeader& header) const {
  HeldPicture slot = slots_[header.read_slot];
  for (const Queued& queued : queue_) {
    const FrameHeader& earlier = queued.frame.header();
    if (earlier.id > header.id) break;
    if (is_key(earlier.kind) || earlier.refresh_slot == header.read_slot) {
      slot = {earlier.id, queued.frame.picture_checksum()};
    }
  }
  return slot.id == header.reference && slot.checksum == header.reference_checksum;
}

void ReferenceStore::record_confirmation(const Frame& frame) {
  const FrameHeader& header = frame.header();
  recorder_.record({.kind = EventKind::kConfirmed,
                    .viewer = viewer_,
                    .epoch = header.epoch,
                    .frame = header.id,
                    .frame_kind = header.kind,
                    .reference = header.reference,
                    .checksum = frame.picture_checksum()});
}

void ReferenceStore::enqueue(Frame frame, RelayId from) {
  const FrameId id = frame.header().id;
  record_confirmation(frame);
  confirmed_.add(id);
  newest_term_ = std::max(newest_term_, term_of(id));
  if (frame.header().on_spine()) newest_spine_ = std::max(newest_spine_, id);
  const auto later = std::find_if(queue_.begin(), queue_.end(),
                                  [&](const Queued& each) { return each.frame.header().id > id; });
  queue_.insert(later, {std::move(frame), from});
}

void ReferenceStore::withdraw() {
  recorder_.record({.kind = EventKind::kWithdrew, .viewer = viewer_});
  ++confirmed_.withdrawals;
  forget_pictures();
}

void ReferenceStore::forget_pictures() {
  confirmed_ = {.withdrawals = confirmed_.withdrawals, .epoch = confirmed_.epoch};
  queue_.clear();
  slots_ = {};
  newest_spine_ = decoded_ = {};
}

void ReferenceStore::pass_over() {
  decoded_ = queue_.front().frame.header().id;
  decoded_serial_ = queue_.front().frame.header().serial;
  queue_.pop_front();
}

std::optional<ReferenceStore::Queued> ReferenceStore::take() {
  Queued next = std::move(queue_.front());
  queue_.pop_front();
  const FrameHeader& header = next.frame.header();
  const HeldPicture read = is_key(header.kind) ? HeldPicture{} : slots_[header.read_slot];
  const HeldPicture picture{header.id, next.frame.decoded_over(read.checksum)};
  if (read.id != header.reference || picture.checksum != next.frame.picture_checksum()) {
    withdraw();
    return std::nullopt;
  }
  slots_.store(header.kind, header.refresh_slot, picture);
  decoded_ = header.id;
  decoded_serial_ = header.serial;
  next.checksum = picture.checksum;
  return next;
}

bool ReferenceStore::has_hole() const {
  return decoded_ != FrameId{} && queue_.front().frame.header().serial != decoded_serial_ + 1;
}

}  // namespace holdfast::inline core
