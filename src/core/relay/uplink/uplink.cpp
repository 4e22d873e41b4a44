#include "core/relay/uplink/uplink.h"

#include <tuple>
#include <utility>

#include "core/base/fleet_datagram.h"
#include "core/fleet/leadership.h"
#include "core/fleet/placement.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kTwoReportsUp = 2 * kReportInterval;

bool is_fresh(Instant now, const ParentLink& link) {
  return now - link.echoed_at() < kCutOffAfter;
}

// By then a relay that was to stand in for the root has answered, or never will.
constexpr Duration kStandInSilence = 300ms;

}  // namespace

Uplink::Uplink(const RelayConfig& config, const EncoderSlots& encoder_slots, Stream& stream, FleetMap& map,
               Listener& listener, Upward& upward, ServerPort& port, Recorder& recorder)
    : config_(config),
      encoder_slots_(encoder_slots),
      stream_(stream),
      map_(map),
      listener_(listener),
      upward_(upward),
      port_(port),
      recorder_(recorder),
      random_(Random(config.seed).fork(3)) {}

std::array<Uplink::Slot*, 7> Uplink::slots() {
  return {&counted_, &successor_, encoders_.data(), &encoders_[1], &encoders_[2], &encoders_[3], &spare_};
}

bool Uplink::on_message(Instant now, const Address& from, const Envelope& envelope) {
  for (Slot* slot : slots()) {
    if (!*slot) continue;
    if ((*slot)->owns(envelope)) {
      on_session_message(now, *slot, envelope.message);
    } else if (!(*slot)->on_answer(now, from, envelope)) {
      continue;
    } else if (slot == &successor_) {
      rejection_ = successor_->rejection();
      if (successor_->is_granted()) on_successors_grant(now);
    } else if (slot == &spare_ && spare_->is_granted()) {
      record_feed(*spare_, true);
    }
    deadline_ = now;
    return true;
  }
  return false;
}

void Uplink::on_session_message(Instant now, Slot& slot, ByteView message) {
  wire::dispatch<wire::Piece>(message, [&](const wire::Piece& piece) { on_piece(now, *slot, piece); });
  wire::dispatch<wire::Beacon>(message, [&](const wire::Beacon& beacon) { on_beacon(now, *slot, beacon); });
  wire::dispatch<wire::Sound>(message, [&](const wire::Sound& sound) {
    // Two leaders may share an epoch, and sound names no term.
    if (!slot->beacon() || !have_same_encoder(slot->beacon()->stream_status.run, stream_.stream_status.run))
      return;
    const SoundTrack::News news = stream_.add_sound(now, sound);
    if (news.has_hole) slot->request_receipt(now);
    if (news.has_packets) listener_.on_sound(now);
  });
  wire::dispatch<wire::Dismissal>(message, [&](wire::Dismissal dismissal) {
    if (&slot != &counted_) {
      close(now, slot);
    } else if (dismissal.handover) {
      // One that could not reach the root has been asking only the encoders.
      if (!std::exchange(is_dismissed_, true) && must_move_) successor_.reset();
      must_move_ = true;
    } else {
      detach(now);
    }
  });
}

void Uplink::on_beacon(Instant now, ParentLink& link, const wire::Beacon& beacon) {
  if (!link.on_beacon(now, beacon) || encoder_slots_.is_outdated(beacon.stream_status.run)) return;
  const wire::StreamStatus& news = beacon.stream_status;
  wire::StreamStatus& stream_status = stream_.stream_status;
  const bool is_counted = link.session() == stream_.session;
  const bool changes_run = offers_better_run(now, link) && (news.run.epoch != stream_status.run.epoch ||
                                                            news.run.term > stream_status.run.term);
  if (changes_run) {
    if (!have_same_encoder(news.run, stream_status.run)) delivery_.on_other_encoder();
    if (news.run.epoch != stream_status.run.epoch) begin_epoch(news.run.epoch);
    stream_status.run = news.run;
    stream_status.beat = {};
    settling_until_ = now + kFleetGathers;
    listener_.on_new_run(now);
  }
  if (is_counted) on_counted_beacon(now);
  if (news.run != stream_status.run) return;
  if (news.run == Run{}) {
    if (is_counted) stream_status = news;
    return;
  }
  if (news.beat <= stream_status.beat) return;
  beat_heard_at_ = now;
  const wire::StreamStatus before = std::exchange(stream_status, news);
  stream_status.common = std::max(stream_status.common, before.common);
  // The stream was live all along if the leader's own source came back while it was still the standby.
  if (before.source == SourceState::kLive && news.live_since <= before.source_now)
    stream_status.live_since = std::min(news.live_since, before.live_since);
  if (now < settling_until_ && news.fleet.relays < before.fleet.relays) stream_status.fleet = before.fleet;
  if (!is_fresh(now, link) || beacon.place.starved) return;
  stream_.hear(now);
  delivery_.on_beat(news.owed);
  // It was sent after the stamp that it returns. If it seems older, the encoder's machine was suspended.
  if (stream_.clock.at(now) - news.source_now > link.stamp(now) - beacon.echo + kClockStep)
    stream_.clock = {};
  stream_.clock.observe(now, news.source_now);
}

bool Uplink::offers_better_run(Instant now, const ParentLink& link) const {
  return has_better_run(now, link) && (!needs_merge(now, link) || merge_.is_overdue(now));
}

bool Uplink::needs_merge(Instant now, const ParentLink& link) const {
  return !stream_.is_starved(now) && Merge::is_needed(stream_.stream_status, link.beacon()->stream_status);
}

bool Uplink::has_better_run(Instant now, const ParentLink& link) const {
  if (!link.beacon() || link.beacon()->stream_status.run == Run{} || is_in_own_run(link)) return false;
  const wire::Beacon& beacon = *link.beacon();
  if (encoder_slots_.is_outdated(beacon.stream_status.run)) return false;
  const bool is_live = is_fresh(now, link) && now - link.heard_at() < kStarvedAfter && !beacon.place.starved;
  return is_live && (stream_.is_starved(now) || outranks(beacon.stream_status, stream_.stream_status));
}

bool Uplink::is_in_own_run(const ParentLink& link) const {
  return link.beacon() && link.beacon()->stream_status.run == stream_.stream_status.run;
}

void Uplink::on_counted_beacon(Instant now) {
  const wire::Beacon& beacon = *counted_->beacon();
  // An answer that comes too late does not show that the report was heard in time.
  if (beacon.report_echo != Duration{} && !has_carried_too_long(now)) {
    reported_at_ = now - (counted_->stamp(now) - beacon.report_echo);
    stream_.is_carrying_members = false;
  }
  place_ = beacon.place;
  known_relays_.add(place_.top_relay);
  map_.move_to(locate(config_.site, place_.from_root));
  stream_.lag_limit = std::clamp(place_.lag_limit, kLeastLagLimit, kRootLagLimit - kLagMarginPerHop);
  // Beacons may get through a link that frames do not.
  if (stream_.cache.newest_spine() >= awaited_spine_) {
    awaited_spine_ = beacon.stream_status.newest_spine;
    awaited_since_ = now;
  }
  if (stream_.is_cut_off(now)) stream_.cut_off_at = now;
  if (place_.cut_off) {
    stream_.fresh_until = kLongAgo;
  } else if (is_in_own_run(*counted_)) {
    counted_at_ = std::max(counted_at_, std::min(counted_->echoed_at(), now - place_.unheard));
    // Each hub on the way passes a report on only with its own next one.
    stream_.reached_root_at =
        parent_ == kRoot ? reported_at_ : std::min(counted_at_ - kCutOffAfter, reported_at_);
    if (now - awaited_since_ < stream_.lag_limit) stream_.fresh_until = counted_->echoed_at() + kCutOffAfter;
  }
  map_pages_.hear(beacon.map, map_);
  if (is_fresh(now, *counted_) && (!place_.cut_off || parent_ == kRoot))
    map_.read(now, stream_.session, beacon.map);
}

void Uplink::begin_epoch(Epoch epoch) {
  stream_.cache = FrameCache(epoch);
  stream_.clock = {};
  // Only what is known of the fleet outlasts an epoch. The rest would mislead this relay's children.
  stream_.stream_status = {.max_kbps = stream_.stream_status.max_kbps,
                           .guaranteed_kbps = stream_.stream_status.guaranteed_kbps,
                           .fleet = stream_.stream_status.fleet};
  assembler_ = {};
  awaited_spine_ = {};
  requests_ = {};
  listener_.on_new_epoch();
}

// Frames of any term are taken only from a parent that is in this relay's run.
void Uplink::on_piece(Instant now, ParentLink& link, const wire::Piece& piece) {
  const Run& run = stream_.stream_status.run;
  if (!is_in_own_run(link) || term_of(piece.frame.id) > run.term || encoder_slots_.is_outdated(run)) {
    if (link.beacon()) link.discard(now, piece);
    return;
  }
  const Term term_before = term_of(stream_.cache.newest());
  const SharedFrame frame = link.on_piece(now, piece, assembler_, stream_.cache);
  if (!frame) return;
  const FrameHeader& header = frame->header();
  if (header.kind == FrameKind::kCheckpoint) return;
  if (is_key(header.kind)) {
    recorder_.record({.kind = EventKind::kKeyAccepted,
                      .epoch = header.epoch,
                      .frame = header.id,
                      .frame_kind = header.kind});
  } else {
    stream_.received_bytes += frame->bytes();
    stream_.timely.add(header, stream_.cache, stream_.clock.at(now));
    delivery_.on_frame(stream_.clock.at(now) - header.captured);
  }
  if (header.id == stream_.cache.newest()) stream_.hear(now);
  if (term_of(stream_.cache.newest()) != term_before) stream_.resumed_at = now;
  listener_.on_frame(now, frame);
}

// Word that the leader counts it comes later than its parent's own.
Instant Uplink::lease_end() const {
  return std::min(counted_->lease_end(), counted_at_ + counted_->lease() + kReportInterval);
}

void Uplink::check_lease(Instant now) {
  if (counted_ && now >= lease_end()) detach(now);
}

// The last report that was heard may have left well before the break began.
bool Uplink::has_carried_too_long(Instant now) const {
  return stream_.is_carrying_members && now - reported_at_ >= kSessionLease;
}

bool Uplink::has_lost_members(Instant now) {
  if (!has_carried_too_long(now)) return false;
  stream_.is_carrying_members = false;
  reported_at_ = attached_at_;
  return true;
}

void Uplink::poll(Instant now) {
  if (now < deadline_) return;
  check_lease(now);
  if (now >= attached_at_ + kTwoReportsUp) close(now, left_);
  for (Slot* slot : slots()) {
    if (slot != &counted_ && *slot && now >= (*slot)->lease_end()) close(now, *slot);
  }
  follow_the_leader(now);
  if (successor_ && successor_->is_granted()) on_successors_grant(now);
  find_successor(now);
  keep_spare(now);
  keep_encoder_links(now);

  const wire::Progress told = progress(now);
  const Instant starves_at = stream_.heard_at + kStarvedAfter;
  std::optional<Run> awaited;
  auto turns = slots();
  // It then has more links than its pace allows, and the last are those to the encoders that may be elected.
  if (encoder_slots_.is_any_moving(now))
    std::ranges::stable_sort(turns, {}, [](const Slot* slot) { return *slot ? (*slot)->due() : kNever; });
  for (Slot* slot : turns) {
    if (!*slot) continue;
    wire::Requests requests = requests_;
    requests.merge = requests.merge && is_in_own_run(**slot);
    if (has_better_run(now, **slot) && needs_merge(now, **slot)) {
      requests.merge = merge_.awaited().has_value();
      awaited = (*slot)->beacon()->stream_status.run;
    }
    // Only a lower term can have kept it from that run.
    if (offers_better_run(now, **slot) && (*slot)->beacon()->stream_status.run.epoch == stream_.cache.epoch())
      requests.least_term = stream_.stream_status.run.term;
    (*slot)->poll(now, requests, told);
  }
  merge_.await(now, awaited);
  for (Slot& slot : encoders_) {
    if (slot && starves_at > now) slot->request_receipt(starves_at);
  }
  deadline_ = counted_ ? lease_end() : kNever;
  for (const Slot* slot : slots()) {
    if (*slot) deadline_ = std::min({deadline_, (*slot)->deadline(), (*slot)->lease_end()});
  }
}

void Uplink::follow_the_leader(Instant now) {
  if (stream_.stream_status.run == Run{} || (counted_ && (!counted_->beacon() || is_in_own_run(*counted_))))
    return;
  for (Slot& slot : encoders_) {
    if (!slot || !is_in_own_run(*slot) || !is_fresh(now, *slot)) continue;
    count_through(now, slot);
    on_counted_beacon(now);
    return;
  }
}

// A relay at the top cannot ask the root for another parent, so it is counted through another relay for a
// while: its spare, or else one that an encoder names. When the whole fleet is starved there is neither,
// since the fault is the leader's.
Address Uplink::stand_in(Instant now) {
  Address bridge;
  for (const Slot* slot : slots()) {
    if (!*slot || !(*slot)->beacon()) continue;
    if (has_better_run(now, **slot)) return slot == &successor_ && borrows_ ? (*slot)->address() : Address{};
    const Address& named = (*slot)->beacon()->place.bridge;
    if (named.port != 0 && is_fresh(now, **slot) && (stream_.is_starved(now) || is_in_own_run(**slot)))
      bridge = named;
  }
  const bool needs_spare =
      is_failing(now) && parent_ == kRoot && !stream_.is_starved(now) && is_spare_counted(now);
  return needs_spare ? spare_->address() : bridge;
}

void Uplink::find_successor(Instant now) {
  const Address relay = stand_in(now);
  const bool borrows = relay.port != 0;
  const bool is_hub_failing =
      parent_ != kRoot && is_failing(now) && !(stream_.is_starved(now) && is_fresh(now, *counted_));
  const bool needs_parent = borrows || !counted_ || must_move_ || is_hub_failing;
  const bool is_unanswered =
      borrows && successor_ && !has_better_run(now, *successor_) && successor_->stamp(now) > kStandInSilence;
  if (borrows != std::exchange(borrows_, borrows) || !needs_parent || is_unanswered) successor_.reset();
  if (!needs_parent || successor_) return;
  // One that has never had a parent has heard of no relay.
  if (std::exchange(has_asked_, true) && attached_at_ == kLongAgo) {
    for (const Address& listed : listed_relays_) {
      if (!known_relays_.has(listed)) known_relays_.add(listed);
    }
  }
  std::vector<Address> servers = config_.encoders;
  std::ranges::copy(last_relays_, std::back_inserter(servers));
  if (borrows) {
    servers = {relay};
  } else if (!counted_ || (is_dismissed_ && parent_ != kRoot)) {
    servers = known_relays_.between_rounds_of(servers);
  }
  dial(now, successor_, std::move(servers), wire::ChildRole::kCounted);
}

// A referral may be out of date, and lead to a relay that this one counts.
void Uplink::on_successors_grant(Instant now) {
  // Were it counted through a bridge before the merge, its own leader would step down and leave its viewers.
  const bool has_living_leader = counted_ && !is_failing(now) && !stream_.is_starved(now);
  if (borrows_ && has_living_leader && !is_in_own_run(*successor_)) return;
  const wire::Footing its = successor_->footing();
  if (its.rank < rank_ || its.is_settled || !listener_.counts_children()) {
    count_through(now, successor_);
  } else {
    close(now, successor_);
    listener_.shed_children();
  }
}

// If the root has stopped hearing everyone, the spare's beacons say so a moment after this relay knows it.
bool Uplink::is_spare_counted(Instant now) const {
  return has_spare() && is_in_own_run(*spare_) && !spare_->beacon()->place.cut_off &&
         now - stream_.fresh_until > 3 * kBeaconInterval;
}

// A spare is no deeper than the counted parent, or else is a sibling at the top. So each relay has two paths
// from the encoder that share no relay.
void Uplink::keep_spare(Instant now) {
  if (!counted_ || stream_.is_cut_off(now)) return;
  if (spare_ && spare_->beacon()) {
    const wire::Place& its = spare_->beacon()->place;
    const bool is_failing = (its.cut_off || !is_in_own_run(*spare_)) && !stream_.is_starved(now) &&
                            now - attached_at_ > kCutOffAfter;
    if (is_failing || spare_->parent() == parent_ || its.depth > std::max<std::uint8_t>(place_.depth, 1))
      close(now, spare_);
  }
  // One that is full does not answer.
  if (spare_ && !spare_->is_granted() && spare_->stamp(now) > kCutOffAfter) spare_.reset();
  if (!spare_ && place_.spare.port != 0)
    dial(now, spare_, {std::exchange(place_.spare, {})}, wire::ChildRole::kSpare);
}

void Uplink::keep_encoder_links(Instant now) {
  // In a fleet that needs no tree, a relay is below another only because of a split. If its leader then lacks
  // the voters, the other encoder may have them.
  const wire::StreamStatus& leader = stream_.stream_status;
  const bool may_be_needed = leader.lacks_quorum && leader.fleet.relays <= kMaxChildren;
  const bool is_at_top = (parent_ == kRoot || may_be_needed) && attached_at_ != kLongAgo;
  stream_.cache.keep_replay(is_at_top);
  std::vector<Address> wanted;
  if (is_at_top) {
    wanted = encoder_slots_.successors(now);
    // A relay that has no parent is asking a lone encoder for a session anyway.
    if (counted_ || config_.encoders.size() > 1)
      std::ranges::copy(config_.encoders, std::back_inserter(wanted));
    std::erase(wanted, Address{});
    if (counted_) std::erase(wanted, counted_->address());
    // A link to its leader would give that one a vote, and so end its own reason.
    if (const std::size_t slot = slot_of(leader.run.term); parent_ != kRoot && slot < config_.encoders.size())
      std::erase(wanted, config_.encoders[slot]);
  }
  for (Slot& slot : encoders_) {
    if (slot && std::erase(wanted, slot->address()) == 0) close(now, slot);
  }
  for (Slot& slot : encoders_) {
    if (slot || wanted.empty()) continue;
    const Address host = wanted.back();
    std::erase(wanted, host);
    dial(now, slot, {host}, wire::ChildRole::kSpare);
  }
}

std::vector<Address> Uplink::parent_relays() const {
  std::vector<Address> relays;
  if (counted_ && parent_ != kRoot) relays.push_back(counted_->address());
  if (has_spare()) relays.push_back(spare_->address());
  return relays;
}

void Uplink::on_encoders_moved() {
  successor_.reset();
  deadline_ = kLongAgo;
}

void Uplink::count_through(Instant now, Slot& slot) {
  if (counted_ && now - std::min(counted_->echoed_at(), counted_at_) >= kSessionLease) detach(now);
  const bool is_move = counted_.has_value();
  if (is_failing(now)) ++failed_parents_;
  const SessionId left = stream_.session;
  const auto rank = static_cast<std::uint8_t>(std::min(slot->footing().rank + 1, UINT8_MAX));
  rank_ = listener_.counts_children() ? std::min(rank_, rank) : rank;
  if (is_move) {
    close(now, left_);
    record_feed(*counted_, false);
    left_ = std::exchange(counted_, std::nullopt);
  } else {
    counted_at_ = reported_at_ = now;
  }
  stream_.is_carrying_members = is_move;
  counted_ = std::exchange(slot, std::nullopt);
  stream_.session = counted_->session();
  parent_ = counted_->parent();
  attached_at_ = now;
  settling_until_ = now + kFleetGathers;
  const bool is_own_choice = std::ranges::count(last_relays_, counted_->address()) > 0 ||
                             (known_relays_.has(counted_->address()) && !counted_->was_referred());
  must_move_ = (borrows_ || is_own_choice) && parent_ != kRoot;
  is_dismissed_ = false;
  last_relays_.clear();
  reports_ = 0;
  awaited_spine_ = {};
  recorder_.record({.kind = EventKind::kAttached, .relay = parent_, .session = stream_.session});
  record_feed(*counted_, true);
  if (is_move) {
    listener_.on_moved(now);
    // Last, so that the records show no moment at which its members were none.
    recorder_.record({.kind = EventKind::kDetached, .session = left});
  } else {
    listener_.on_attached(now);
  }
}

void Uplink::detach(Instant now) {
  recorder_.record({.kind = EventKind::kDetached, .session = stream_.session});
  std::ranges::copy(parent_relays(), std::back_inserter(last_relays_));
  close(now, counted_);
  if (successor_ && !successor_->is_granted()) successor_.reset();
  stream_.session = {};
  stream_.fresh_until = kLongAgo;
  deadline_ = now;
  listener_.on_detached(now);
}

void Uplink::dial(Instant now, Slot& slot, std::vector<Address> servers, wire::ChildRole role) {
  const wire::Attach attach{.nonce = random_.next(),
                            .stream = config_.stream,
                            .relay = config_.id,
                            .site = config_.site,
                            .role = role};
  slot.emplace(now, std::move(servers), attach, upward_);
}

void Uplink::close(Instant now, Slot& slot) {
  if (!slot) return;
  if (slot->is_granted() && (&slot == &counted_ || &slot == &spare_)) record_feed(*slot, false);
  slot->close(now);
  slot.reset();
}

void Uplink::record_feed(const ParentLink& link, bool feeds) {
  recorder_.record({.kind = EventKind::kFedBy, .relay = link.parent(), .count = feeds ? 1U : 0U});
}

wire::Place Uplink::place(Instant now) const {
  return {.depth = static_cast<std::uint8_t>(std::min(place_.depth + 1, UINT8_MAX)),
          .cut_off = stream_.is_cut_off(now),
          .starved = stream_.is_starved(now),
          .lag_limit = stream_.lag_limit,
          .unheard = std::min<Duration>(now - counted_at_, kSessionLease),
          .spare = place_.sibling,
          .top_relay = place_.top_relay,
          .from_root = place_.from_root,
          .beat_age = std::min<Duration>(now - beat_heard_at_, kSessionLease)};
}

wire::Progress Uplink::progress(Instant now) const {
  const FrameCache& cache = stream_.cache;
  return {.run = stream_.stream_status.run,
          .standing = stream_.stream_status.standing,
          .newest_key = cache.newest_key_id(),
          .newest_spine = cache.newest_spine(),
          .spine_captured = cache.spine().empty() ? SourceTime{} : cache.spine().back()->header().captured,
          .newest_captured = cache.newest_captured(),
          .chain_from = cache.chain_from(),
          .source_now = stream_.clock.at(now),
          .sound = stream_.sound_held(now),
          .silence = std::min<Duration>(now - stream_.heard_at, 24h),
          .cut_off = stream_.is_cut_off(now),
          .underfed = delivery_.falls_short(),
          .relays = subtree_,
          .fleet_relays = stream_.stream_status.fleet.relays,
          .recent_audience = stream_.stream_status.recent_audience,
          .checkpoint = cache.checkpoint_id(),
          .carried = stream_.carried,
          .newest_stamp = cache.newest_stamp()};
}

void Uplink::set_requests(Instant now, const wire::Requests& requests) {
  if (counted_ && requests.key && !requests_.key) {
    counted_->request_receipt(now);
    deadline_ = now;
  }
  requests_ = requests;
  // A request that has been met goes no further, so it cannot go round a ring of spares for ever.
  if (requests.least_term <= stream_.stream_status.run.term) requests_.least_term = {};
}

wire::Writer Uplink::seal_report(Instant now, wire::Report& report, std::uint32_t view,
                                 std::size_t citations) {
  report.number = ++reports_;
  report.stamp = counted_->stamp(now);
  report.echo = counted_->parent_stamp();
  const wire::Writer message = wire::write(report);
  recorder_.record({.kind = EventKind::kReportSent,
                    .session = stream_.session,
                    .report = report.number,
                    .view = view,
                    .bytes = static_cast<std::uint32_t>(kFleetIdsBytes + message.view().size()),
                    .count = static_cast<std::uint32_t>(citations),
                    .peer = peer_label(counted_->address())});
  return message;
}

void Uplink::send_map_page(Instant now, std::span<const wire::MapRow> branch) {
  if (const auto page = map_pages_.next(now, stream_.session, config_.id, branch, map_))
    upward_.send_at_own_pace(now, counted_->address(), stream_.session, wire::write(*page).view());
}

}  // namespace holdfast::inline core
