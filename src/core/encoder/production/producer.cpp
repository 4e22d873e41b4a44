#include "core/encoder/production/producer.h"

#include <cmath>
#include <utility>

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// Even past the bit rate cap a frame is made this often, since a longer wait would be a freeze.
constexpr Duration kLongestSkip = 400ms;
// Longer than a vote binds its giver to the other encoder.
constexpr Duration kLongestJoinKeyHold = 2500ms;
// Two encoders' clocks differ by less.
constexpr Duration kSameCapture = 16ms;
// By then every relay that can hear a new leader has come to it, and been counted.
constexpr Duration kElectionLasts = 1s;
// The frame after a shared key pays for all that has changed since.
constexpr Duration kLongestHold = 700ms;
// A new relay is sent no older spine, so no viewer could go on from an older key.
constexpr Duration kOldestUnsentKey = 8s;
constexpr Duration kVotesTake = 150ms;
constexpr Duration kFirstRenewalWait = 1s;
constexpr Duration kLongestRenewalWait = 9s;
// The share of the stream's bytes that requested anchors may add.
constexpr double kAnchorShare = 0.03;

std::uint8_t slot_of(const FrameHeader& spine) {
  return is_key(spine.kind) ? 0 : spine.refresh_slot;
}

}  // namespace

Rate rate_of(const EncoderConfig& config, const SourceFormat& format) {
  const bool is_dense = format.least_mbps && config.guaranteed_mbps >= *format.least_mbps &&
                        config.guaranteed_mbps < config.max_mbps;
  return {config.max_mbps, is_dense ? config.guaranteed_mbps : 0};
}

Producer::Producer(const Parts& parts, const EncoderConfig& config, const Inheritance& inheritance,
                   Instant origin)
    : source_(parts.source),
      cache_(parts.cache),
      children_(parts.children),
      fence_(parts.fence),
      peer_(parts.peer),
      inputs_(parts.inputs),
      replica_(parts.replica),
      recorder_(parts.recorder),
      counts_(parts.counts),
      takes_(parts.takes),
      inheritance_(inheritance),
      term_(inheritance.term),
      origin_(origin),
      max_bytes_per_second_(config.max_mbps * 1e6 / 8),
      playout_(config.playout),
      planner_(tree_shape(source_.format().fps), max_bytes_per_second_),
      byte_budget_(max_bytes_per_second_, max_bytes_per_second_),
      rate_(rate_of(config, source_.format())) {
  const bool takes_over = inheritance.newest_known != FrameId{};
  if (rate_.is_dense()) {
    window_.emplace(rate_, playout_, source_.format().fps,
                    takes_over ? origin + inheritance.newest_captured : kLongAgo);
  }
}

void Producer::poll(Instant now) {
  if (is_key_unaccepted_) escort_key(now);
  while (std::optional<Encoded> encoded = source_.take_encoded(now)) {
    if (encoded->is_wrong) ++counts_.wrong_pictures;
    if (encoded->is_hurried) ++counts_.hurried_frames;
    if (encoded->is_wrong || (encoded->is_join_key && is_join_key_outdated(now))) {
      discard(*encoded);
    } else if (encoded->is_put_off) {
      put_off(*encoded);
    } else if (encoded->is_join_key && is_making_checkpoint()) {
      publish_checkpoint(now, *encoded);
    } else if (encoded->is_join_key || (encoding_ && is_key(encoding_->kind))) {
      held_key_ = std::move(encoded);
      held_since_ = now;
      key_takes_ = now - key_begun_at_;
    } else {
      publish(now, *encoded);
    }
  }
  if (held_key_) is_making_merge_key() ? release_merge_key(now) : release_key(now);
  if (std::exchange(holdings_changed_, false)) declare_common(now);
  if (!encoding_ || (held_key_ && !held_key_->is_join_key)) take_captures(now);
  if (is_join_key_wanted(now)) {
    is_making_checkpoint() ? turn_checkpoint_into_join_key(now) : start_copy(now, FrameKind::kJoinKey);
  } else if (is_checkpoint_due(now)) {
    start_copy(now, FrameKind::kCheckpoint);
  }
}

bool Producer::is_join_key_wanted(Instant now) const {
  return now + kKeyLead >= fence_.opens_at() && children_.requests(now, {}).key && !is_merge_wanted(now);
}

Instant Producer::deadline() const {
  if (is_key_unaccepted_) return fence_.next_vote_request_at();
  if (!held_key_ || (is_making_merge_key() && (encoding_ || lacks_room_for_merge_key()))) return kNever;
  return std::max(fence_.limiter().opens_at(),
                  fence_.needs_votes() ? fence_.next_vote_request_at() : kLongAgo);
}

void Producer::record_term(EventKind kind) {
  recorder_.record({.kind = kind,
                    .report = to_kbps(rate_.max_mbps),
                    .view = to_kbps(rate_.guaranteed_mbps),
                    .epoch = cache_.epoch(),
                    .frame = frame_id(term_, 0),
                    .bytes = window_ ? window_->bytes() : 0,
                    .count = slot_of(term_)});
}

bool Producer::is_elected(Instant now) const {
  return (inheritance_.is_elected && time_led(now) < kElectionLasts) || has_just_merged(now);
}

bool Producer::has_just_merged(Instant now) const {
  return now - merged_at_ < kElectionLasts;
}

Duration Producer::time_led(Instant now) const {
  return source_time(now) - inheritance_.source_now.value_or(kFirstSourceTime);
}

bool Producer::is_key_on_its_way() const {
  const auto awaits = [&](const auto& child) { return child->awaits_key(cache_); };
  return is_key_unaccepted_ && std::ranges::any_of(children_.list(), awaits);
}

SourceTime Producer::next_key_at(Instant now) const {
  const Instant made_at = held_key_ ? now : (is_making_key() ? key_begun_at_ : now) + key_takes_;
  return source_time(std::max(made_at, fence_.likely_opens_at(now)));
}

bool Producer::wind_down(Instant now) {
  if (held_key_) take_header(*std::exchange(held_key_, {}));
  while (const std::optional<Encoded> encoded = source_.take_encoded(now)) take_header(*encoded);
  while (!encoding_ && source_.take_capture(now)) continue;
  return !encoding_ && !keying_;
}

// A still image follows whatever the last leader showed.
SourceTime Producer::live_since(Instant now) const {
  const SourceTime since = source_time(std::min(source_.live_since(), now));
  return source_.is_still_image() ? std::max(since, inheritance_.source_now.value_or(SourceTime{})) : since;
}

Duration Producer::spine_period() const {
  return from_seconds(static_cast<double>(planner_.period()) / source_.format().fps);
}

bool Producer::is_making_key() const {
  return keying_ || (encoding_ && is_key(encoding_->kind));
}

bool Producer::is_past(const Capture& capture) const {
  return capture.at < source_.live_since() ||
         source_time(capture.at) < inheritance_.sent_until + kSameCapture ||
         source_.is_before(capture.stamp, inheritance_.shown);
}

// The oldest that can still be shown in time, or else the newest. Viewers have nothing else in hand just
// after a takeover.
std::optional<Capture> Producer::next_capture(Instant now) {
  const bool is_taking_over = time_led(now) < kElectionLasts;
  const Duration patience = is_taking_over ? playout_ * 5 / 4 : playout_ / 3;
  std::optional<Capture> newest;
  while (std::optional<Capture> capture = source_.take_capture(now)) {
    // Repeats would push out of viewers' slots the frame that the other encoder goes on from.
    if (inputs_.is_withheld() || inputs_.may_be_outdone() || (!has_begun_ && is_past(*capture))) {
      newest.reset();
      continue;
    }
    if (has_begun_ && is_term_too_low(now)) renew_term(now, *capture);
    if (has_begun_) note_capture(now, *capture);
    newest = capture;
    const bool can_be_shown = has_begun_ ? !needs_shared_key_ : inheritance_.picture.has_value();
    if (can_be_shown && !encoding_ && byte_budget_.tokens(now) > 0 && now - capture->at < patience) break;
  }
  return newest;
}

void Producer::take_captures(Instant now) {
  std::optional<Capture> newest = next_capture(now);
  if (!newest || encoding_) return;
  if (!has_begun_) begin_term(now, *newest);
  if (mending_ == Mending::kDue) {
    if (replica_.is_busy() || merged_at_ == now) return;
    mend(now);
  }
  if (is_merge_wanted(now)) start_merge_key(now, *newest);
  if (needs_shared_key_) {
    if (held_key_ || now + kKeyLead < fence_.opens_at()) return;
    needs_shared_key_ = has_new_size_ = false;
    newest_shared_key_ = newest->id;
    key_begun_at_ = now;
    start_frame(now, *newest, planner_.plan_shared_key(*newest));
  } else if (byte_budget_.tokens(now) > 0 ||
             source_time(newest->at) - cache_.newest_captured() >= kLongestSkip) {
    const bool anchor_wanted = anchor_debt_ <= 0 && children_.requests(now, {}).anchor;
    start_frame(now, *newest, planner_.plan(*newest, anchor_wanted));
  }
}

// Capture numbers run on in step with time, as if one encoder had made them all.
void Producer::begin_term(Instant now, Capture& capture) {
  has_begun_ = true;
  const std::optional<FrameHeader>& picture = inheritance_.picture;
  std::uint32_t number = capture_of(capture.id);
  if (inheritance_.newest_known != FrameId{}) {
    const double elapsed =
        to_seconds(source_time(capture.at) - inheritance_.newest_captured) * source_.format().fps;
    number = capture_of(inheritance_.newest_known) +
             static_cast<std::uint32_t>(std::clamp(std::round(elapsed), 1.0, 1e9));
  }
  capture.id = frame_id(term_, number);
  capture.needs_key = false;
  source_.renumber(capture.id);
  note_capture(now, capture);
  if (!picture || !resume(now, *picture, inheritance_.picture_checksum)) return;
  needs_shared_key_ = false;
  serial_ = picture->serial + (number - capture_of(picture->id) - 1);
}

bool Producer::resume(Instant now, const FrameHeader& picture, std::uint64_t checksum) {
  const std::uint8_t slot = slot_of(picture);
  if (picture.codec != source_.format().codec || !source_.resume(now, picture.id, slot)) return false;
  slot_checksums_.keep_only(slot, checksum);
  takes_.resume(picture, slot);
  planner_.resume(picture.id, slot);
  return true;
}

// After a wrong frame the source trusts none of its slots, but the replica has the viewers' picture.
void Producer::mend(Instant now) {
  mending_ = Mending::kTried;
  const std::optional<FrameHeader> picture = replica_.picture();
  needs_shared_key_ = needs_shared_key_ || !picture || picture->id != cache_.newest_spine() ||
                      !resume(now, *picture, replica_.checksum());
}

bool Producer::is_term_too_low(Instant now) const {
  return children_.requests(now, {}).least_term > term_;
}

// Any viewer can ask for a new term. A relay that has followed the other encoder that far is believed at
// once.
bool Producer::may_renew_term(Instant now) const {
  const auto has_later_run = [&](const auto& child) {
    return child->is_heard(now) && child->progress()->run.epoch == cache_.epoch() &&
           child->progress()->run.term > term_;
  };
  return now >= next_renewal_at_ || std::ranges::any_of(children_.list(), has_later_run);
}

bool Producer::is_new_term_due(Instant now) const {
  return is_term_too_low(now) && may_renew_term(now);
}

// Like any other run, the new one goes on only from a picture that it has decoded.
void Producer::renew_term(Instant now, Capture& capture) {
  const std::optional<FrameHeader> picture = replica_.picture();
  const bool has_picture = needs_shared_key_ || (picture && picture->id == cache_.newest_spine());
  if (!has_picture || is_making_key() || !may_renew_term(now)) return;
  const bool is_soon = now < next_renewal_at_ + kLongestRenewalWait;
  renewal_wait_ = is_soon ? std::min(4 * renewal_wait_, kLongestRenewalWait) : kFirstRenewalWait;
  next_renewal_at_ = now + renewal_wait_;
  // The old term's frames can no longer become common, and would keep the slots of those that can.
  if (!needs_shared_key_) planner_.resume(picture->id, slot_of(*picture));
  change_term(now, children_.requests(now, {}).least_term);
  capture.id = frame_id(term_, capture_of(capture.id));
  source_.renumber(capture.id);
}

void Producer::change_term(Instant now, Term known) {
  // If this machine was suspended, the other encoder has taken the epoch's clock further.
  for (const auto& child : children_.list()) {
    if (child->is_heard(now) && child->progress()->run.epoch == cache_.epoch())
      origin_ = std::min(origin_, child->progress_at() - child->progress()->source_now);
  }
  record_term(EventKind::kSteppedDown);
  term_ = next_term(source_time(now), known, slot_of(term_), raw(term_) / 2);
  record_term(EventKind::kLed);
  children_.hurry_beacons(now);
}

void Producer::note_capture(Instant now, const Capture& capture) {
  recorder_.record({.kind = EventKind::kCaptured,
                    .report = capture.change_bytes,
                    .view = capture.modelled_change,
                    .epoch = cache_.epoch(),
                    .frame = capture.id,
                    .bytes = capture.chain_bytes,
                    .count = static_cast<std::uint32_t>((now - capture.at).count())});
  planner_.on_capture(capture);
  has_new_size_ = capture.needs_key;
  // Nothing else goes out once that key is begun, so it is begun only when it need not wait.
  const auto is_key_due = [&] {
    if (encoding_ && is_key(encoding_->kind)) return false;  // the fence is about to close
    return !fence_.is_blocked(now) && now + std::min(key_takes_, kKeyLead) >= fence_.likely_opens_at(now);
  };
  needs_shared_key_ = needs_shared_key_ || (has_new_size_ && (!capture.can_wait || is_key_due()));
  if (newest_made_ != FrameId{}) ++counts_.skipped_captures;
  newest_capture_ = capture_of(capture.id);
  // No other encoder would send these either.
  if (needs_shared_key_ || encoding_ || byte_budget_.tokens(now) <= 0) ++excused_;
}

void Producer::start_frame(Instant now, const Capture& capture, const Plan& plan) {
  if (newest_made_ != FrameId{}) --counts_.skipped_captures;
  EncodeRequest request = plan.request;
  request.may_be_smaller = peer_.follows_smaller_frames();
  if (window_) {
    window_->on_carried(children_.carried(source_time(now)));
    request.room = is_making_merge_key() ? window_->room_beside_key(capture.at) : window_->room(capture.at);
  }
  encoding_ = {.epoch = cache_.epoch(),
               .id = capture.id,
               .serial = ++serial_,
               .captured = source_time(capture.at),
               .codec = source_.format().codec,
               .kind = request.kind,
               .level = plan.level,
               .reference = request.reference,
               .read_slot = request.read_slot,
               .refresh_slot = request.refresh_slot,
               .reference_checksum = is_key(request.kind) ? 0 : slot_checksums_[request.read_slot],
               .marks = {.stamp = capture.stamp}};
  source_.encode(now, request);
}

// Not while a spine frame is being made: if that is an anchor, it bypasses the frame to be keyed.
void Producer::start_copy(Instant now, FrameKind kind) {
  if (needs_shared_key_ || has_new_size_ || newest_made_ == FrameId{} || is_making_key() ||
      mending_ != Mending::kNone || (encoding_ && encoding_->on_spine()) ||
      inputs_.state() != SourceState::kLive) {
    return;
  }
  const FrameHeader& spine = cache_.spine().back()->header();
  if (spine.captured < live_since(now)) return;
  // A new term waits for the key in hand, and then makes it useless to whoever asked.
  if (term_of(spine.id) != term_ || is_new_term_due(now)) return;
  keying_ = {.epoch = spine.epoch,
             .id = spine.id,
             .serial = spine.serial,
             .captured = spine.captured,
             .codec = spine.codec,
             .kind = kind,
             .reference_checksum = slot_checksums_[slot_of(spine)],
             .marks = spine.marks};
  kind == FrameKind::kJoinKey ? planner_.on_join_key(spine.id) : planner_.on_checkpoint(spine.id);
  key_begun_at_ = now;
  source_.encode_join_key(now, spine.id);
}

// A shared key or a key of a new term takes its place, and would have to wait 2 s behind it.
bool Producer::is_join_key_outdated(Instant now) const {
  return needs_shared_key_ || has_new_size_ || keying_->id < newest_shared_key_ || is_new_term_due(now) ||
         (is_merge_wanted(now) && !is_making_merge_key());
}

void Producer::release_key(Instant now) {
  // After a long wait it must not hold up a newer one. The time that it took to make does not count, since
  // the next would take as long. One that will have waited too long goes now, so that the next is in time.
  const Instant opens_at = fence_.likely_opens_at(now);
  const Duration held = (opens_at > now ? opens_at + kVotesTake : now) - held_since_;
  if (held_key_->is_join_key ? held > kLongestJoinKeyHold || is_join_key_outdated(now)
                             : held > kLongestHold) {
    discard(*std::exchange(held_key_, {}));
  } else if (now >= fence_.limiter().opens_at() && fence_.seek_votes(now)) {
    publish(now, *std::exchange(held_key_, {}));
  }
}

// A key needs its votes until a relay has it. If they lapse, as in a pause, the other encoder may have made
// one since. Nor is one sent that has grown too old while no relay was there, since it would hold up the
// next.
void Producer::escort_key(Instant now) {
  const auto has_it = [&](const auto& child) { return child->has_key(cache_); };
  const auto is_new = [](const auto& child) { return !child->progress(); };
  const bool has_aged = !children_.list().empty() && std::ranges::all_of(children_.list(), is_new) &&
                        source_time(now) - cache_.newest_key()->header().captured > kOldestUnsentKey;
  if (std::ranges::any_of(children_.list(), has_it)) {
    is_key_unaccepted_ = false;
  } else if (has_aged || !fence_.seek_votes(now)) {
    is_key_unaccepted_ = false;
    needs_shared_key_ = needs_shared_key_ || cache_.newest_key()->header().kind == FrameKind::kSharedKey;
    cache_.forget_key();
    children_.set_feeding(now, true);
  }
}

void Producer::put_off(const Encoded& encoded) {
  take_header(encoded);
  planner_.take_back();
  --serial_;
  if (newest_made_ != FrameId{}) ++counts_.skipped_captures;
  ++excused_;
}

void Producer::discard(const Encoded& encoded) {
  const FrameKind kind = take_header(encoded).kind;
  if (encoded.is_join_key) return;
  if (is_key(kind) || mending_ == Mending::kTried) {
    needs_shared_key_ = true;
  } else {
    mending_ = Mending::kDue;
  }
}

FrameHeader Producer::take_header(const Encoded& encoded) {
  const std::optional<FrameHeader> header = std::exchange(encoded.is_join_key ? keying_ : encoding_, {});
  invariant(header && header->id == encoded.id, "the source finishes what it was asked for");
  return *header;
}

Frame Producer::seal(const Encoded& encoded) {
  FrameHeader header = take_header(encoded);
  takes_.seal(header, origin_ + header.captured, encoded.payload);
  return Frame::seal(header, encoded.payload);
}

void Producer::publish(Instant now, const Encoded& encoded) {
  const Frame frame = seal(encoded);
  const FrameHeader& header = frame.header();
  invariant(frame.sealed().size() <= kMaxFrameBytes, "a frame is within the wire's limit");
  recorder_.record({.kind = EventKind::kMade,
                    .view = encoded.modelled_price,
                    .epoch = header.epoch,
                    .frame = header.id,
                    .frame_kind = header.kind,
                    .reference = header.reference,
                    .read_slot = header.read_slot,
                    .refresh_slot = header.refresh_slot,
                    .checksum = frame.picture_checksum(),
                    .bytes = static_cast<std::uint32_t>(encoded.payload.size()),
                    .count = planner_.references_kept()});
  if (is_key(header.kind)) {
    fence_.limiter().on_published();
    is_key_unaccepted_ = true;
    ++counts_.keys;
  }
  if (!encoded.is_join_key) account(now, frame);
  const SharedFrame cut = std::make_shared<CutFrame>(frame);
  cache_.add(cut);
  children_.on_frame(cut);
}

void Producer::account(Instant now, const Frame& frame) {
  source_.keep(frame);
  const FrameHeader& header = frame.header();
  newest_made_ = header.id;
  mending_ = Mending::kNone;
  slot_checksums_.store(header.kind, header.refresh_slot, frame.picture_checksum());
  if (header.on_spine()) {
    planner_.on_spine_made(frame.payload().size());
    holdings_changed_ = true;
  }

  const auto bytes = static_cast<double>(frame.payload().size());
  if (window_) window_->on_made(header, origin_ + header.captured, frame.payload().size());
  ++counts_.frames;
  counts_.frame_bytes += frame.payload().size();
  byte_budget_.spend(now, std::min(bytes, byte_budget_.tokens(now) + max_bytes_per_second_));
  anchor_debt_ = std::max(0.0, anchor_debt_ - kAnchorShare * bytes);
  if (header.kind == FrameKind::kAnchor) {
    ++counts_.anchors;
    anchor_debt_ += std::max(0.0, bytes - cache_.spine().back()->bytes());
  }
}

// With no member to ask, the newest spine frame is common, or the first viewers could never become members.
// But an encoder that hears no relay at all may have been replaced.
void Producer::declare_common(Instant now) {
  const Tally tally = children_.tally(now, source_time(now), {}, kRootLagLimit, common_age(now));
  if (tally.holdings.abstains && tally.skipped_some) return;
  // From here, a member who is still on the other line seems to trail by the whole split.
  if (has_just_merged(now) || (tally.skipped_some && now - merged_at_ < kRootLagLimit)) return;
  if (tally.cited.empty() && fence_.needs_votes()) return;
  const std::vector<FrameId>& held = tally.holdings.frames;
  FrameId common{};
  for (const FrameId id : planner_.candidates()) {
    const bool is_held = tally.holdings.abstains || std::find(held.begin(), held.end(), id) != held.end();
    if (is_held && id <= newest_made_ && term_of(id) == term()) common = id;
  }
  if (common == FrameId{}) return;
  recorder_.record({.kind = EventKind::kCommonDeclared,
                    .epoch = cache_.epoch(),
                    .frame = common,
                    .count = static_cast<std::uint32_t>(tally.cited.size())});
  children_.record_citations(tally);
  children_.dismiss_given_up(tally);
  planner_.pin(common);
  if (common != newest_common_)
    common_captured_ = source_time(now) - cache_.spine_age(common, source_time(now));
  newest_common_ = common;
}

}  // namespace holdfast::inline core
