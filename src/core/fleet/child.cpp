#include "core/fleet/child.h"

#include <utility>

#include "core/base/fleet_datagram.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// Viewers that move to a new relay replay the spine from where they were.
constexpr Duration kSpineBackfill = 8s;
constexpr Duration kInnerBackfill = 700ms;
constexpr Duration kRequestLife = 250ms;
constexpr Duration kReferralLag = 400ms;

// Between servers the whole stream must pass whatever the loss, so the rate never falls below it.
constexpr LinkProfile kServerLink{.rate = {.floor = 12e6 / 8, .usual = 48e6 / 8, .ceiling = 100e6 / 8},
                                  .round_trip = 10ms,
                                  .feedback_delay = 25ms,
                                  .floor_may_fill_link = true};

// A follower fetches many seconds of the spine at once, while viewers may be waiting for it.
constexpr LinkProfile kFollowerLink{.rate = {.floor = 48e6 / 8, .usual = 200e6 / 8, .ceiling = 400e6 / 8},
                                    .round_trip = 10ms,
                                    .feedback_delay = 25ms};
constexpr std::size_t kReplayWindow = 48;
// These count as messages to an encoder, which are limited.
constexpr Duration kFollowerBeaconInterval = 250ms;

}  // namespace

Child::Child(Instant now, SessionId session, const Address& address, wire::Attach attach, ServerPort& port,
             Upward* upward)
    : session_(session),
      address_(address),
      attach_(std::move(attach)),
      port_(port),
      upward_(is_follower() ? upward : nullptr),
      sender_(is_follower() ? kFollowerLink : kServerLink),
      granted_at_(now),
      heard_at_(now),
      echoed_at_(now) {}

wire::Grant Child::grant(Instant now, RelayId parent, wire::Footing footing) const {
  return {.nonce = attach_.nonce, .parent = parent, .stamp = stamp(now), .footing = footing};
}

bool Child::on_report(Instant now, const wire::Report& report) {
  if (is_follower() || is_recorder() || (report_ && report.number <= report_->number) ||
      report.echo > stamp(now))
    return false;
  on_stamps(now, report.stamp, report.echo);
  if (stamp(now) - report.echo > kRootLagLimit) return false;
  // A relay that has changed its parent drops its members unless it hears of this in time.
  if (!report_ && progress_) next_beacon_at_ = now;
  attach_.role = wire::ChildRole::kCounted;
  report_ = report;
  if (now - referred_at_ > kReferralLag) expected_size_ = 1;
  return true;
}

void Child::on_map_page(const wire::MapPage& page, FleetMap& map) {
  paste(page, branch_);
  map_link_.hear(page, map);
}

void Child::on_receipt(Instant now, const wire::Receipt& receipt) {
  if (receipt.echo > stamp(now) || !on_stamps(now, receipt.stamp, receipt.echo)) return;
  const wire::Progress& progress = receipt.progress;
  if (!progress_) next_beacon_at_ = now;
  // A follower may have to begin again.
  if (is_follower() && progress_ && progress.newest_spine < progress_->newest_spine) stop_feeding();
  // It discards the frames of a run that it is not in, and a new term may take it off the line that it had.
  if (progress_ &&
      (progress.run != progress_->run || term_of(progress.newest_spine) != term_of(progress_->newest_spine)))
    is_fed_ = false;
  if (progress_ && progress.run.epoch != progress_->run.epoch) carried_ = {};
  if (progress.carried != carried_[0].id) {
    std::shift_right(carried_.begin(), carried_.end(), 1);
    carried_[0] = {progress.carried, progress.source_now + path().least_round_trip() + kCarriedAhead};
  }
  progress_ = progress;
  progress_at_ = now;
  sound_.hear(now, progress.sound);
  requests_ = receipt.requests;
  sender_.on_arrivals(now, stamp(now), receipt.arrivals);
  sender_.cancel_if([](const Transfer& transfer) { return transfer.is_delivered(); });
}

FrameId Child::carried(SourceTime now) const {
  const auto* const due = std::ranges::find_if(carried_, [&](const Carried& each) { return each.by <= now; });
  return due == carried_.end() ? FrameId{} : due->id;
}

bool Child::on_stamps(Instant now, Duration its_stamp, Duration echo) {
  if (its_stamp < its_stamp_) return false;
  // A child that is heard again after a break learns at once that its session lives.
  if (progress_ && !is_follower() && its_stamp - its_stamp_ > 2 * kReportInterval) next_beacon_at_ = now;
  its_stamp_ = its_stamp;
  heard_at_ = now;
  echoed_at_ = std::max(echoed_at_, granted_at_ + echo);
  return true;
}

bool Child::is_worth_sending(const CutFrame& frame, const FrameCache& cache) const {
  const FrameHeader& header = frame.header();
  if (header.epoch != cache.epoch()) return false;
  const wire::Progress has = progress_->run.epoch == header.epoch ? *progress_ : wire::Progress{};
  if (is_recorder()) {
    if (missed_.contains(header.id)) return header.id > has.newest_spine;
    return header.id > has.newest_spine &&
           cache.newest_captured() - header.captured <= FrameCache::kSpineKept &&
           (!is_copy(header.kind) || (requests_.checkpoint && header.id > has.entry()));
  }
  if (&frame == cache.checkpoint().get())
    return header.id > has.entry() && (!is_follower() || header.id > has.newest_spine);
  if (&frame == (is_follower() ? cache.entry() : cache.newest_key()).get() && header.id > has.newest_key)
    return true;
  if (is_copy(header.kind)) return false;
  if (is_follower()) return header.on_spine() && header.id >= has.newest_spine && header.id <= replayed_to_;
  const Duration age = cache.newest_captured() - header.captured;
  if (!header.on_spine()) return age <= kInnerBackfill;
  return age <= kSpineBackfill && (header.id > has.newest_spine || header.id <= has.chain_from);
}

void Child::on_frame(const SharedFrame& frame, const FrameCache& cache) {
  if (!is_fed_) return;
  if (is_follower()) extend_replay(cache);
  sender_.cancel_if([&](const Transfer& transfer) { return !is_worth_sending(transfer.frame(), cache); });
  if (is_worth_sending(*frame, cache) && sender_.find(frame->tag()) == nullptr)
    sender_.start(Clearance(frame));
}

// A follower is sent the key alone, and then the spine as fast as it decodes it.
void Child::extend_replay(const FrameCache& cache) {
  if (progress_->run.epoch != cache.epoch() || progress_->newest_spine == FrameId{}) return;
  const auto& spine = cache.spine();
  auto frame = std::ranges::lower_bound(spine, progress_->newest_spine, {},
                                        [](const auto& each) { return each->header().id; });
  for (std::size_t ahead = 0; frame != spine.end() && ahead < kReplayWindow; ++frame, ++ahead) {
    if ((*frame)->header().id <= replayed_to_) continue;
    replayed_to_ = (*frame)->header().id;
    sender_.start(Clearance(*frame));
  }
}

void Child::backfill(const FrameCache& cache) {
  if (!progress_) return;
  const bool was_fed = std::exchange(is_fed_, true);
  if (is_follower()) extend_replay(cache);
  if (is_follower() || requests_.checkpoint) offer_checkpoint(cache);
  if (was_fed) return;
  for (const SharedFrame& frame : cache.spine()) {
    if (is_worth_sending(*frame, cache)) on_frame(frame, cache);
  }
  for (const SharedFrame& frame : cache.inner()) on_frame(frame, cache);
  if (cache.newest_key()) on_frame(cache.newest_key(), cache);
}

void Child::offer_checkpoint(const FrameCache& cache) {
  if (cache.checkpoint()) on_frame(cache.checkpoint(), cache);
}

void Child::send_missed(const SharedFrame& frame, const FrameCache& cache) {
  missed_.insert(frame->header().id);
  on_frame(frame, cache);
}

bool Child::awaits_key(const FrameCache& cache) const {
  return cache.newest_key() && !has_key(cache) && sender_.find(cache.newest_key()->tag()) != nullptr;
}

bool Child::has_key(const FrameCache& cache) const {
  return progress_ && progress_->run.epoch == cache.epoch() && progress_->newest_key == cache.newest_key_id();
}

void Child::stop_feeding() {
  is_fed_ = false;
  replayed_to_ = {};
  sender_.cancel_if([](const Transfer& /*transfer*/) { return true; });
}

std::size_t Child::send_beacon(Instant now, const wire::StreamStatus& stream_status, const wire::Place& place,
                               const FleetMap& map) {
  next_beacon_at_ = now + (is_follower() ? kFollowerBeaconInterval : kBeaconInterval);
  sender_.set_stream_rate(bytes_per_second_of(stream_status.rate().counted_mbps()));
  wire::Beacon beacon{.sequence = sender_.number_message(now),
                      .stamp = stamp(now),
                      .echo = its_stamp_,
                      .echo_heard = stamp(heard_at_),
                      .report_echo = report_ ? report_->stamp : Duration{},
                      .stream_status = stream_status,
                      .place = place};
  if (is_counted() && (beacons_++ % 2 == 0 || !map_link_.has_said_all())) {
    beacon.map = map_link_.write(map.rows(), branch_, map,
                                 kMaxMessageBytes - sizeof(SessionId) - wire::write(beacon).view().size());
  }
  // A standby has no use for the releases of viewers who are away.
  if (upward_ != nullptr && kFleetIdsBytes + wire::write(beacon).view().size() > Upward::kMaxBytes)
    beacon.stream_status.fleet.releases.clear();
  const wire::Writer message = wire::write(beacon);
  say(now, message.view());
  if (is_leaving_) say(now, wire::write(wire::Dismissal{.handover = true}).view());
  return message.view().size();
}

std::uint64_t Child::send_burst(Instant now) {
  const std::uint64_t before = sent_bytes_;
  sender_.send(now, *this);
  return sent_bytes_ - before;
}

void Child::send_sound(Instant now, const FrameCache& cache) {
  if (!progress_ || is_follower()) return;
  while (const auto sound = sound_.take(now, wire::epoch_tag(cache.epoch()), cache.sound(), path()))
    send(sound->view(), {});
}

Instant Child::deadline() const {
  return std::min(next_beacon_at_, lease_end());
}

void Child::say(Instant now, ByteView message) {
  upward_ == nullptr ? send(message, {}) : upward_->send_at_own_pace(now, address_, session_, message);
}

void Child::send(ByteView head, ByteView body) {
  sent_bytes_ += head.size() + body.size();
  send_in_session(port_, address_, session_, head, body);
}

Duration Child::report_age(Instant now) const {
  return stamp(now) - report_->echo;
}

Instant Child::lease_end() const {
  return echoed_at_ + session_lease(path().least_round_trip());
}

bool Child::is_responsive(Instant now) const {
  return (is_counted() ? report_.has_value() : progress_.has_value()) && now - echoed_at_ < kCutOffAfter;
}

wire::Requests Child::requests(Instant now) const {
  return now - echoed_at_ < path().round_trip() + kRequestLife ? requests_ : wire::Requests{};
}

std::uint32_t Child::subtree_size() const {
  return std::max(expected_size_, report_ ? report_->load.relays : 1);
}

void Child::note_referral(Instant now) {
  expected_size_ = subtree_size() + 1;
  referred_at_ = now;
}

}  // namespace holdfast::inline core
