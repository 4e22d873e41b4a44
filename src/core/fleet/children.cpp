#include "core/fleet/children.h"

#include <utility>

#include "core/fleet/holdings.h"
#include "core/fleet/leadership.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kLongestHold = 1s;  // past the lag limit
constexpr std::size_t kCheckpointKeepers = 2;
// By then the viewers of a relay that has gone to the other encoder have shown this one's last frame.
constexpr Duration kDesertedViewersWatch = 1s;

}  // namespace

Children::Children(Instant now, RelayId self, std::string stream, Random random, const FrameCache& cache,
                   FleetMap& map, ServerPort& port, Recorder& recorder, Upward* upward)
    : began_at_(now),
      self_(self),
      stream_(std::move(stream)),
      random_(random),
      cache_(cache),
      map_(map),
      port_(port),
      recorder_(recorder),
      upward_(upward),
      names_(random.fork(1)) {}

bool Children::on_message(Instant now, const Address& from, const Envelope& envelope) {
  const ByteView message = envelope.message;
  if (wire::offers_no_shared_version<wire::Attach>(message)) {
    std::uint64_t nonce = 0;
    wire::Reader(message.subspan(2)).fixed(nonce);
    reject(from, nonce, RefusalReason::kVersion);
    return false;
  }
  wire::dispatch<wire::Attach>(message, [&](const wire::Attach& attach) { on_attach(now, from, attach); });

  const auto found = std::find_if(children_.begin(), children_.end(),
                                  [&](const auto& child) { return child->session() == envelope.session; });
  // A lease that ran out while this process stood still is not renewed by what waited in its queue.
  if (found == children_.end() || (*found)->lease_end() <= now) {
    on_stranger(now, from, envelope);
    return false;
  }
  Child& child = **found;
  if (wire::dispatch<wire::Dismissal>(message,
                                      [&](wire::Dismissal /*dismissal*/) { on_goodbye(now, child); }))
    return false;
  bool is_new_report = false;
  wire::dispatch<wire::Receipt>(message, [&](const wire::Receipt& receipt) {
    child.on_receipt(now, receipt);
    note_full_queue(now, child);
    if (!feeding_) return;
    child.backfill(cache_);
    child.send_sound(now, cache_);
  });
  wire::dispatch<wire::MapPage>(message, [&](const wire::MapPage& page) { child.on_map_page(page, map_); });
  wire::dispatch<wire::Report>(message, [&](const wire::Report& report) {
    is_new_report = child.on_report(now, report);
    if (!is_new_report) return;
    if (now - reported_at_ > kCutOffAfter) hearing_since_ = now;
    reported_at_ = std::max(reported_at_, now - child.report_age(now));
    recorder_.record({.kind = EventKind::kReportHeard, .session = child.session(), .report = report.number});
  });
  deadline_ = std::min(deadline_, deadline_of(child));
  return is_new_report;
}

// A relay that follows the other encoder asks this one for a spare session before it ends the counted one.
void Children::on_goodbye(Instant now, const Child& child) {
  const auto tells_of_rival = [&](const auto& other) {
    return other->attach().relay == child.attach().relay && other->age(now) < child.age(now) &&
           is_fed_by_rival(other->attach());
  };
  if (child.report() && child.report()->holdings.slowest != FrameId{} &&
      std::ranges::any_of(children_, tells_of_rival))
    deserted_at_ = now;
  dismiss(child);
}

// An encoder that has only just started has no run yet.
bool Children::is_fed_by_rival(const wire::Attach& attach) const {
  return self_ == kRoot && attach.fed_by != Run{} &&
         !have_same_encoder(attach.fed_by, welcome_.own_run.value_or(Run{}));
}

void Children::note_full_queue(Instant now, const Child& child) {
  if (child.is_follower()) return;
  if (child.full_queue().was_full_lately(now)) {
    full_queues_[child.attach().relay] = child.full_queue();
  } else {
    full_queues_.erase(child.attach().relay);
  }
}

bool Children::counts_any() const {
  return std::ranges::any_of(children_, &Child::is_counted);
}

std::vector<Address> Children::relay_addresses() const {
  std::vector<Address> addresses;
  for (const auto& child : children_) {
    if (!child->is_follower()) addresses.push_back(child->address());
  }
  return addresses;
}

// The session may be one that this server had just before it restarted, and then its members need not be
// lost.
void Children::on_stranger(Instant now, const Address& from, const Envelope& envelope) {
  const wire::Dismissal dismissal{.handover = now - began_at_ < kSessionLease};
  const auto answer = [&](const auto& /*message*/) {
    send_message(port_, from, envelope.session, dismissal);
  };
  wire::dispatch<wire::Report>(envelope.message, answer);
  // A relay's receipt may be from an encoder, to which it may send only so much.
  if (self_ == kRoot) wire::dispatch<wire::Receipt>(envelope.message, answer);
}

Placement Children::placement_of(Instant now, const wire::Attach& attach) const {
  const bool has_room = children_.size() < 4 * kMaxChildren;
  if (attach.relay == self_) return {};
  if (attach.role == wire::ChildRole::kFollower || attach.role == wire::ChildRole::kRecorder)
    return {.here = welcome_.followers && has_room};
  if (attach.role == wire::ChildRole::kSpare)
    return {.here = welcome_.spares && (self_ == kRoot ? has_room : has_room_for_spare(children_))};
  if (!welcome_.counted || is_fed_by_rival(attach) || (welcome_.only_referred && !attach.is_referred))
    return {};
  if (has_room && std::ranges::count(voters_, attach.relay) > 0) return {.here = true};
  if (children_.size() >= welcome_.room) {
    if (Child* other = smallest_subtree(now, children_, attach)) return {.under = other};
  }
  return place(now, children_, attach, self_ == kRoot);
}

void Children::on_attach(Instant now, const Address& from, const wire::Attach& attach) {
  if (attach.stream != stream_) {
    reject(from, attach.nonce, RefusalReason::kUnknownStream);
    return;
  }
  if (attach.role == wire::ChildRole::kFollower && !follower_grants_.try_spend(now, 1)) return;
  const auto refer = [&](const Address& to) {
    send_message(port_, from, {}, wire::Referral{.nonce = attach.nonce, .to = to});
  };
  if (attach.role == wire::ChildRole::kCounted && welcome_.leader) {
    refer(attach.is_stranded && welcome_.bridge.port != 0 ? welcome_.bridge : *welcome_.leader);
    return;
  }
  auto granted = std::find_if(children_.begin(), children_.end(),
                              [&](const auto& child) { return child->attach().nonce == attach.nonce; });
  if (granted == children_.end()) {
    const Placement placement = placement_of(now, attach);
    if (placement.under != nullptr) {
      placement.under->note_referral(now);
      refer(placement.under->address());
    }
    if (!placement.here) return;
    const SessionId session{random_.next() | 1U};
    recorder_.record({.kind = EventKind::kSessionGranted, .relay = attach.relay, .session = session});
    const auto later = std::ranges::upper_bound(children_, attach.relay, {},
                                                [](const auto& child) { return child->attach().relay; });
    granted = children_.insert(later, std::make_unique<Child>(now, session, from, attach, port_, upward_));
    std::erase_if(full_queues_, [&](const auto& each) { return !each.second.was_full_lately(now); });
    if (full_queues_.contains(attach.relay) && !(*granted)->is_follower())
      (*granted)->inherit(full_queues_.at(attach.relay));
    deadline_ = std::min(deadline_, (*granted)->deadline());
  }
  (*granted)->say(now, wire::write((*granted)->grant(now, self_, footing_)).view());
}

void Children::reject(const Address& to, std::uint64_t nonce, RefusalReason reason) {
  send_message(port_, to, {}, wire::Rejection{.nonce = nonce, .reason = reason});
}

void Children::on_frame(const SharedFrame& frame) {
  for (const auto& child : children_) {
    child->on_frame(frame, cache_);
    deadline_ = std::min(deadline_, deadline_of(*child));
  }
}

void Children::deposit_checkpoint(Instant now) {
  std::vector<Child*> keepers;
  for (const auto& child : children_) {
    if (child->is_counted() && child->is_heard(now) && !child->full_queue().was_full_lately(now))
      keepers.push_back(child.get());
  }
  std::ranges::stable_sort(keepers, {}, [](const Child* child) { return child->path().least_round_trip(); });
  for (Child* keeper : std::span(keepers).first(std::min(keepers.size(), kCheckpointKeepers))) {
    keeper->offer_checkpoint(cache_);
    deadline_ = std::min(deadline_, deadline_of(*keeper));
  }
}

void Children::send_sound(Instant now) {
  for (const auto& child : children_) child->send_sound(now, cache_);
}

void Children::set_feeding(Instant now, bool feeding) {
  feeding_ = feeding;
  deserted_at_ = kLongAgo;
  for (const auto& child : children_) {
    child->stop_feeding();
    if (feeding) child->backfill(cache_);
  }
  hurry_beacons(now);
}

void Children::hurry_beacons(Instant now) {
  for (const auto& child : children_) {
    child->hurry_beacon(now);
    deadline_ = std::min(deadline_, deadline_of(*child));
  }
}

void Children::send_beacon(Instant now, Child& child, const wire::StreamStatus& stream_status,
                           wire::Place place) {
  place.lag_limit = std::max<Duration>(place.lag_limit - kLagMarginPerHop - child.path().least_round_trip(),
                                       kLeastLagLimit);
  place.from_root += child.path().least_round_trip();
  if (child.is_counted()) {
    if (self_ == kRoot) place.spare = pick_sibling(now, children_, child, false, random_);
    if (child.subtree_size() > 1) place.sibling = pick_sibling(now, children_, child, true, random_);
  }
  if (self_ == kRoot) place.top_relay = next_top_relay(now, child);
  // A relay that has only just been starved may be the first of all, and the bridge the next.
  if (stream_status.run != Run{} || child.progress()->silence > 2 * kStarvedAfter)
    place.bridge = welcome_.bridge;
  sent_bytes_ += child.send_beacon(now, stream_status, place, map_);
}

Address Children::next_top_relay(Instant now, const Child& child) {
  const Child& drawn = *children_[names_.below(children_.size())];
  return &drawn != &child && drawn.is_counted() && drawn.is_responsive(now) ? drawn.address() : Address{};
}

void Children::poll(Instant now, const wire::StreamStatus& stream_status, const wire::Place& own) {
  if (now < deadline_) return;
  if (self_ == kRoot && now >= next_tidy_at_) {
    next_tidy_at_ = now + 20ms;
    if (Child* misplaced = misplaced_child(now, children_, voters_)) misplaced->ask_to_move();
    map_.chart(rows(now));
  }
  for (std::size_t at = children_.size(); at-- > 0;) {
    if (children_[at]->lease_end() <= now) dismiss(*children_[at]);
  }
  for (const auto& child : children_) {
    if (child->is_beacon_due(now)) send_beacon(now, *child, stream_status, own);
  }
  send_pieces(now, stream_status.rate().counted_mbps());
  deadline_ = kNever;
  for (const auto& child : children_) deadline_ = std::min(deadline_, deadline_of(*child));
}

// A link that is short serves the first children in full. The rest have them as spares, and are fed by them.
// Join keys use what live frames leave, except that the first child's goes in any case.
void Children::send_pieces(Instant now, double stream_mbps) {
  pace_.update(now, children_, stream_mbps);
  bool takes_key = true;
  const auto serve = [&](Child& child) {
    while (pace_.has_room(now) && child.pieces_due() <= now && (takes_key || !child.is_sending_key())) {
      const std::uint64_t bytes = child.send_burst(now);
      pace_.spend(now, bytes);
      sent_bytes_ += bytes;
    }
  };
  for (const auto& child : children_) {
    serve(*child);
    takes_key = takes_key && !(child->is_counted() && child->is_heard(now));
  }
  takes_key = true;
  for (const auto& child : children_) serve(*child);
}

Instant Children::deadline_of(const Child& child) const {
  return std::min(child.deadline(), std::max(child.pieces_due(), pace_.ready_at()));
}

void Children::dismiss(const Child& child, bool handover) {
  recorder_.record(
      {.kind = EventKind::kSessionEnded, .relay = child.attach().relay, .session = child.session()});
  // An encoder has either ended the session itself, or will miss the beacons.
  if (!child.is_follower()) send_message(port_, child.address(), child.session(), wire::Dismissal{handover});
  std::erase_if(children_, [&](const auto& each) { return each.get() == &child; });
}

void Children::ask_relays_to_move() {
  for (const auto& child : children_) {
    if (!child->is_follower()) child->ask_to_move();
  }
}

void Children::ask_counted_to_move() {
  for (const auto& child : children_) {
    if (child->is_counted()) child->ask_to_move();
  }
}

void Children::dismiss_counted() {
  for (std::size_t at = children_.size(); at-- > 0;) {
    if (children_[at]->is_counted()) dismiss(*children_[at]);
  }
}

void Children::hand_over_all() {
  while (!children_.empty()) dismiss(*children_.back(), true);
}

Tally Children::tally(Instant now, SourceTime source_now, wire::Holdings own, Duration lag_limit,
                      Duration common_age) const {
  Tally tally{.holdings = std::move(own)};
  if (now - deserted_at_ < kDesertedViewersWatch && common_age < kOldestHeldCommon)
    tally.holdings = {.abstains = false};
  for (const auto& child : children_) {
    if (!child->report()) continue;
    wire::Holdings holdings = child->report()->holdings;
    holdings.staleness += child->report_age(now);
    // The report that drops a slow member may be lost, and its relay's other members must not go with it.
    const bool trails = holdings.slowest != FrameId{} &&
                        cache_.trail(holdings.slowest, source_now) > lag_limit + kReportInterval;
    const bool is_stale = holdings.staleness > lag_limit + kReportInterval;
    const Duration report_due = 2 * kReportInterval + child->path().least_round_trip();
    const Duration silence = std::min(child->report_age(now), now - hearing_since_);
    // One that fails again and again reports no new frame in between, and would cost all members their place.
    const bool holds_all_back = silence > report_due && !holdings.abstains && common_age >= kOldestHeldCommon;
    if ((is_stale || trails || holds_all_back) && !holdings.abstains &&
        child->report()->epoch == cache_.epoch()) {
      // A short break is waited out, however far the slowest member trailed before it.
      const bool is_short_break = silence > report_due && !is_stale;
      if (holdings.slowest != FrameId{} && common_age < kOldestHeldCommon &&
          (is_short_break || cache_.trail(holdings.slowest, source_now) < lag_limit + kLongestHold)) {
        tally.holdings = merge(std::move(tally.holdings), {.abstains = false});
      } else if (silence > kRootLagLimit + kReportInterval && holdings.slowest != FrameId{}) {
        tally.given_up.push_back(child.get());
      }
    }
    if (trails || is_stale || holds_all_back || child->report()->epoch != cache_.epoch()) {
      tally.skipped_some = tally.skipped_some || !holdings.abstains;
      continue;
    }
    tally.holdings = merge(std::move(tally.holdings), holdings);
    tally.cited.push_back(child.get());
  }
  return tally;
}

void Children::record_citations(const Tally& tally) const {
  for (const Child* child : tally.cited) {
    recorder_.record(
        {.kind = EventKind::kCited, .session = child->session(), .report = child->report()->number});
  }
}

void Children::dismiss_given_up(const Tally& tally) {
  for (const Child* child : tally.given_up) dismiss(*child);
}

Load Children::load(Instant now) const {
  Load sum;
  for (const auto& child : children_) {
    if (child->is_counted() && child->is_responsive(now)) sum += child->report()->load;
  }
  return sum;
}

// Spares may feed each other in a ring. So one is left to its own parent, unless no leader hears it there.
FrameId Children::carried(SourceTime now) const {
  FrameId least{UINT64_MAX};
  for (const auto& child : children_) {
    const std::optional<wire::Progress>& its = child->progress();
    if (child->is_counted())
      least = std::min(least, its && its->run.epoch == cache_.epoch() ? child->carried(now) : FrameId{});
    if (child->attach().role == wire::ChildRole::kSpare && its && its->cut_off) return {};
  }
  return least;
}

wire::Requests Children::requests(Instant now, wire::Requests own) const {
  for (const auto& child : children_) {
    const wire::Requests its = child->requests(now);
    if (child->progress() && child->progress()->run.epoch == cache_.epoch())
      own.least_term = std::max(own.least_term, its.least_term);
    own.merge = own.merge || (its.merge && (self_ == kRoot || child->is_counted()));
    // Spares may feed each other in a ring, around which these would go for ever.
    if (child->attach().role == wire::ChildRole::kSpare) continue;
    own.checkpoint = own.checkpoint || its.checkpoint;
    if (child->is_recorder()) continue;
    own.key = own.key || (its.key && !child->awaits_key(cache_));
    own.anchor = own.anchor || its.anchor;
  }
  return own;
}

// A relay that has just changed its parent is in two branches.
std::vector<wire::MapRow> Children::rows(Instant now, std::vector<wire::MapRow> own) const {
  for (const auto& child : children_) {
    if (child->is_counted() && child->is_responsive(now))
      own.insert(own.end(), child->branch().begin(), child->branch().end());
  }
  std::ranges::stable_sort(own, {}, &wire::MapRow::relay);
  own.erase(std::ranges::unique(own, {}, &wire::MapRow::relay).begin(), own.end());
  return own;
}

std::uint64_t Children::take_sent_bytes() {
  return std::exchange(sent_bytes_, 0);
}

}  // namespace holdfast::inline core
