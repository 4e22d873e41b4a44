#include "viewer/playout.h"

namespace holdfast {
namespace {

constexpr Duration kRefreshInterval = 16ms;  // a screen shows no more than this
constexpr std::size_t kMaxOverdue = 3;       // frames shown in quick succession; earlier ones are passed over
constexpr Duration kReplayInterval = 130ms;  // not a fast-forward, and slow enough to keep a frame in hand
constexpr Duration kOverdue = 50ms;
constexpr Duration kStretch = 110ms;
constexpr Duration kLongestWait = 130ms;  // with a frame in hand
constexpr Duration kHoleWait = 40ms;      // for a missing frame, which is lost once a later one is decoded
constexpr Duration kNearlyLive = 900ms;
constexpr Duration kFreeze = 250ms;
constexpr Duration kSoundMargin = 40ms;  // for the two repeats of a lost packet
constexpr std::size_t kMaxQueued = 160;
constexpr std::size_t kMaxRetired = 16;

}  // namespace

Playout::Playout(ViewerId viewer, ViewerHost& host, Recorder& recorder)
    : viewer_(viewer), host_(host), recorder_(recorder) {}

void Playout::on_source_clock(Instant now, Epoch epoch, SourceTime reading, Duration round_trip) {
  if (is_retired(epoch)) return;
  if (epoch != clock_epoch_) {
    clock_epoch_ = epoch;
    clock_ = {};
    played_sound_ = {};
  }
  clock_.observe(now, reading);
  round_trip_ = round_trip;
  delay_.set_round_trip(round_trip);
}

void Playout::on_clock_step(Instant now, Epoch epoch, SourceTime reading) {
  if (epoch != clock_epoch_) return;
  clock_ = {};
  clock_.observe(now, reading);
}

bool Playout::wants(const wire::FrameTag& tag) const {
  return is_key(tag.kind) ||
         (tag.epoch == wire::epoch_tag(confirmed_.epoch) && newest_spine_ != FrameId{} && is_awaited(tag.id));
}

// The confirmations forget an earlier term, so they could not tell a copy of one of its frames.
bool Playout::is_awaited(FrameId id) const {
  return id > decoded_ && term_of(id) >= term_of(newest_spine_) && !confirmed_.has(id);
}

bool Playout::accept(Instant now, Frame frame, RelayId from) {
  const FrameHeader& header = frame.header();
  if (is_key(header.kind)) return accept_key(now, std::move(frame), from);
  if (header.epoch != confirmed_.epoch || !is_awaited(header.id) ||
      (header.on_spine() && header.id < newest_spine_)) {
    return false;
  }
  if (!holds_reference_of(header)) {
    // It followed a deposed encoder too far, and nothing that the new one makes can be decoded.
    const bool starts_term = newest_spine_ != FrameId{} && term_of(header.id) > term_of(newest_spine_);
    if (starts_term && header.on_spine()) withdraw();
    return false;
  }
  delay_.on_arrival(now, lateness(now, header));
  enqueue(std::move(frame), from);
  return true;
}

// A key that is no newer than the spine is only for earning membership: decoding it would go back in time.
bool Playout::accept_key(Instant now, Frame frame, RelayId from) {
  const FrameHeader& header = frame.header();
  if (is_retired(header.epoch)) return false;
  ++counts_.keys;
  if (header.epoch != confirmed_.epoch) {
    if (retired_.size() == kMaxRetired) retired_.erase(retired_.begin());
    retired_.push_back(confirmed_.epoch);
    forget_pictures();
    confirmed_.epoch = header.epoch;
    displayed_ = {};
    on_source_clock(now, header.epoch, header.captured, round_trip_);
  }
  if (header.id <= newest_spine_) {
    record_confirmation(frame);
    return true;
  }
  if (header.kind == FrameKind::kJoinKey) forget_pictures();
  delay_.on_arrival(now, newest_spine_ == FrameId{} ? Duration::max() : lateness(now, header));
  enqueue(std::move(frame), from);
  return true;
}

bool Playout::holds_reference_of(const FrameHeader& header) const {
  Slot slot = slots_[header.read_slot];
  for (const Queued& queued : queue_) {
    const FrameHeader& earlier = queued.frame.header();
    if (earlier.id > header.id) break;
    if (is_key(earlier.kind) || earlier.refresh_slot == header.read_slot) {
      slot = {earlier.id, queued.frame.picture_checksum()};
    }
  }
  return slot.id == header.reference && slot.checksum == header.reference_checksum;
}

bool Playout::is_retired(Epoch epoch) const {
  return epoch == Epoch{} || std::find(retired_.begin(), retired_.end(), epoch) != retired_.end();
}

void Playout::record_confirmation(const Frame& frame) {
  const FrameHeader& header = frame.header();
  ++counts_.verified;
  recorder_.record({.kind = EventKind::kConfirmed,
                    .viewer = viewer_,
                    .epoch = header.epoch,
                    .frame = header.id,
                    .frame_kind = header.kind,
                    .reference = header.reference,
                    .checksum = frame.picture_checksum(),
                    .version = header.version,
                    .reference_version = header.reference_version});
}

void Playout::enqueue(Frame frame, RelayId from) {
  const FrameId id = frame.header().id;
  record_confirmation(frame);
  confirmed_.add(id, frame.header().version);
  if (frame.header().on_spine()) newest_spine_ = id;
  const auto later = std::find_if(queue_.begin(), queue_.end(),
                                  [&](const Queued& each) { return each.frame.header().id > id; });
  queue_.insert(later, {std::move(frame), from});
}

void Playout::on_sound(Instant now, const wire::Sound& sound) {
  if (sound.epoch != wire::epoch_tag(clock_epoch_)) return;
  for (const wire::Sound::Packet& packet : sound.packets) {
    const Instant play_at = now + (packet.captured - clock_.at(now)) + delay_.value() + kSoundMargin;
    if (packet.captured <= played_sound_ || now - play_at > delay_.limit()) continue;
    played_sound_ = packet.captured;
    host_.play(packet.opus, play_at);
  }
}

void Playout::withdraw() {
  recorder_.record({.kind = EventKind::kWithdrew, .viewer = viewer_});
  ++confirmed_.withdrawals;
  forget_pictures();
}

void Playout::forget_pictures() {
  confirmed_ = {.withdrawals = confirmed_.withdrawals, .epoch = confirmed_.epoch};
  queue_.clear();
  slots_ = {};
  newest_spine_ = decoded_ = {};
}

void Playout::set_visible(bool visible) {
  visible_ = visible;
  gap_counts_ = gap_counts_ && visible;
}

// A viewer that was live has no old pictures to hold back, and must not wait for word that the source is
// back.
void Playout::set_source_lost(bool lost) {
  holds_replay_ = lost && (displayed_ == FrameId{} || counts_.delay > delay_.limit() + round_trip_);
}

Duration Playout::lateness(Instant now, const FrameHeader& header) const {
  return header.epoch == clock_epoch_ ? clock_.at(now) - header.captured : delay_.limit();
}

void Playout::poll(Instant now) {
  // Past the cap, the decoder has stopped for good.
  if (queue_.size() > kMaxQueued) withdraw();
  waits_for_decoder_ = false;
  while (!queue_.empty() && next_display_at(now) <= now) {
    std::size_t due = 0;
    bool spine_is_due = false;
    for (; due < queue_.size() && lateness(now, queue_[due].frame.header()) >= delay_.value(); ++due) {
      spine_is_due = spine_is_due || (due > 0 && queue_[due].frame.header().on_spine());
    }
    const FrameHeader& front = queue_.front().frame.header();
    const bool is_hidden = !visible_ || (now < hides_replay_until_ && lateness(now, front) > kNearlyLive);
    const bool display = !is_hidden && front.id > displayed_ && due <= most_shown_in_a_row(now);
    if (!display && front.is_leaf()) {
      pass_over_front();
    } else if (!display && !front.on_spine() && spine_is_due) {
      while (!queue_.front().frame.header().on_spine()) pass_over_front();
    } else if (host_.decoder_ready()) {
      decode_front(now, display);
    } else {
      waits_for_decoder_ = true;
      return;
    }
  }
}

bool Playout::is_replayed(Instant now, const Queued& queued) const {
  return lateness(now, queued.frame.header()) > delay_.limit() + delay_.value();
}

// A replay keeps one frame in reserve, until a live one has come.
std::size_t Playout::most_shown_in_a_row(Instant now) const {
  if (!is_replayed(now, queue_.front())) return kMaxOverdue;
  return lateness(now, queue_.back().frame.header()) <= delay_.limit() ? 1 : 2;
}

Instant Playout::next_display_at(Instant now) const {
  const FrameHeader& front = queue_.front().frame.header();
  const Duration late = lateness(now, front);
  // An old picture is worth showing only on the way to a live one.
  if (front.epoch != clock_epoch_ || (holds_replay_ && late > delay_.limit())) return kNever;
  const bool is_replay = is_replayed(now, queue_.back());
  // When the next frames are overdue, the last one in hand is shown in the middle of the gap that is coming.
  const bool runs_dry = queue_.size() == 1 && lateness(now, queue_.back().frame.header()) +
                                                      std::max(delay_.value() - late, Duration{}) >
                                                  delay_.usual_limit() + kOverdue;
  const Duration spacing = is_replay ? kReplayInterval : runs_dry ? kStretch : kRefreshInterval;
  // After a hole, the first frame in hand is shown early, for the same reason.
  const bool follows_hole = decoded_ != FrameId{} && front.serial != decoded_serial_ + 1;
  const Instant due = now + (delay_.value() - late) + (follows_hole ? kHoleWait : 0ms);
  return std::max(gap_counts_ ? std::min(due, displayed_at_ + kLongestWait) : due, displayed_at_ + spacing);
}

Instant Playout::deadline(Instant now) const {
  return queue_.empty() || waits_for_decoder_ ? kNever : next_display_at(now);
}

void Playout::pass_over_front() {
  decoded_ = queue_.front().frame.header().id;
  decoded_serial_ = queue_.front().frame.header().serial;
  queue_.pop_front();
}

void Playout::decode_front(Instant now, bool display) {
  const Queued next = std::move(queue_.front());
  queue_.pop_front();
  const FrameHeader& header = next.frame.header();
  const Slot read = is_key(header.kind) ? Slot{} : slots_[header.read_slot];
  const Slot picture{header.id, next.frame.decoded_over(read.checksum)};
  if (read.id != header.reference || picture.checksum != next.frame.picture_checksum()) {
    ++counts_.broken_chains;
    withdraw();
    return;
  }
  if (is_key(header.kind)) slots_.fill(picture);
  if (header.refresh_slot < kSlotCount) slots_[header.refresh_slot] = picture;
  decoded_ = header.id;
  decoded_serial_ = header.serial;
  if (display) note_display(now, next, picture.checksum);
  host_.decode({.codec = header.codec,
                .epoch = header.epoch,
                .frame = header.id,
                .reference = header.reference,
                .kind = header.kind,
                .checksum = picture.checksum,
                .payload = next.frame.payload(),
                .display = display,
                .delay = lateness(now, header) + round_trip_ / 2});
}

void Playout::note_display(Instant now, const Queued& shown, std::uint64_t checksum) {
  const FrameHeader& header = shown.frame.header();
  recorder_.record({.kind = EventKind::kDisplayed,
                    .viewer = viewer_,
                    .relay = shown.from,
                    .epoch = header.epoch,
                    .frame = header.id,
                    .checksum = checksum,
                    .version = header.version});
  if (gap_counts_) {
    counts_.longest_gap = std::max(counts_.longest_gap, now - displayed_at_);
    if (now - displayed_at_ > kFreeze) ++counts_.freezes;
  }
  ++counts_.displayed;
  counts_.delay = lateness(now, header) + round_trip_ / 2;
  displayed_ = header.id;
  displayed_at_ = now;
  gap_counts_ = true;
  hides_replay_until_ = kLongAgo;
}

void Playout::describe(wire::ViewerReport& report) const {
  report.confirmed = confirmed_;
  report.newest_spine = newest_spine_;
  report.decoded = decoded_;
  report.keys_verified = counts_.keys;
  report.freezes = counts_.freezes;
}

}  // namespace holdfast
