#include "core/fleet/parent_link.h"

#include "core/base/fleet_datagram.h"
#include "core/base/loopback.h"
#include "core/fleet/leadership.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr int kAttachesPerReferral = 6;
constexpr std::size_t kMaxRuns = 24;
// So many leave room for all of a receipt's other fields.
constexpr std::size_t kRunsThatAlwaysFit = 4;

}  // namespace

ParentLink::ParentLink(Instant now, std::vector<Address> servers, wire::Attach attach, Upward& upward)
    : servers_(std::move(servers)),
      attach_(std::move(attach)),
      upward_(&upward),
      began_at_(now),
      asked_(servers_.front()),
      attach_due_(now),
      heard_at_(now),
      echoed_at_(now),
      arrivals_(now) {}

bool ParentLink::on_answer(Instant now, const Address& from, const Envelope& envelope) {
  bool is_ours = false;
  if (is_granted()) return false;
  const auto on_each = [&]<typename Answer>(const Answer& answer) {
    is_ours = answer.nonce == attach_.nonce;
    if (!is_ours) return;
    if constexpr (std::is_same_v<Answer, wire::Rejection>) {
      rejection_ = answer.reason;
    } else if constexpr (std::is_same_v<Answer, wire::Referral>) {
      asked_ = as_named_by(from, answer.to);
      attach_.is_referred = true;
      tries_left_ = kAttachesPerReferral;
      attach_due_ = now;
    } else {
      // On a long path the next server has been asked by the time that the last one answers.
      if (answer.parent != kRoot || std::ranges::count(servers_, from) > 0) asked_ = from;
      session_ = envelope.session;
      parent_ = answer.parent;
      footing_ = answer.footing;
      parent_stamp_ = answer.stamp;
      heard_at_ = echoed_at_ = now;
      rejection_.reset();
      receipt_timer_.request(now);
    }
  };
  wire::dispatch<wire::Grant, wire::Referral, wire::Rejection>(envelope.message, on_each);
  return is_ours;
}

bool ParentLink::on_beacon(Instant now, const wire::Beacon& beacon) {
  heard_at_ = now;
  arrivals_.add(now, beacon.sequence);
  if (beacon.stamp < parent_stamp_ || beacon.echo > stamp(now)) return false;
  parent_stamp_ = beacon.stamp;
  echoed_at_ = std::max(echoed_at_, began_at_ + beacon.echo);
  beacon_ = beacon;
  wire::Place& place = beacon_->place;
  for (Address* named : {&place.spare, &place.sibling, &place.bridge, &place.top_relay})
    *named = as_named_by(asked_, *named);
  if (beacon.echo == Duration{}) return true;
  const Duration up = beacon.echo_heard - beacon.echo;
  const Duration down = stamp(now) - beacon.stamp;
  least_upward_.add(now, up);
  least_downward_.add(now, down);
  round_trip_ = least_upward_.value() + least_downward_.value();
  // A longer route delays both ways, and a full link of its own only the way out.
  upward_queue_ = (up - least_upward_.value()) - (down - least_downward_.value());
  return true;
}

SharedFrame ParentLink::on_piece(Instant now, const wire::Piece& piece, Assembler& assembler,
                                 FrameCache& cache) {
  if (piece.frame.epoch != wire::epoch_tag(cache.epoch()) || cache.has(piece.frame)) {
    discard(now, piece);
    return nullptr;
  }
  heard_at_ = now;
  arrivals_.add(now, piece.sequence);
  receipt_timer_.on_piece(now);
  const std::optional<Frame> frame = assembler.add(piece);
  if (!frame || frame->header().epoch != cache.epoch()) return nullptr;
  receipt_timer_.request(now);
  SharedFrame cut = std::make_shared<CutFrame>(*frame);
  cache.add(cut);
  return cut;
}

void ParentLink::discard(Instant now, const wire::Piece& piece) {
  heard_at_ = now;
  arrivals_.add(now, piece.sequence);
  receipt_timer_.request(now + FeedbackTimer::kLongestWait);
}

void ParentLink::poll(Instant now, const wire::Requests& requests, const wire::Progress& progress) {
  if (now < deadline()) return;
  if (!is_granted()) {
    if (tries_left_-- <= 0) {
      asked_ = servers_[++turn_ % servers_.size()];
      attach_.is_referred = false;
    }
    attach_due_ = now + kBeaconInterval;
    attach_.fed_by = is_starved(progress) ? Run{} : progress.run;
    attach_.is_stranded = is_starved(progress) && stamp(now) > kCutOffAfter;
    if (now >= upward_->ready_at(asked_)) upward_->send(now, asked_, {}, attach_);
    return;
  }
  receipt_timer_.on_sent();
  receipt_timer_.request(now + kBeaconInterval);
  wire::Receipt receipt{.stamp = stamp(now),
                        .echo = parent_stamp_,
                        .requests = requests,
                        .progress = progress,
                        .arrivals = arrivals_.describe(now)};
  std::vector<wire::Arrivals::Run>& runs = receipt.arrivals.runs;
  runs.resize(std::min(runs.size(), kMaxRuns));
  while (runs.size() > kRunsThatAlwaysFit &&
         kFleetIdsBytes + wire::write(receipt).view().size() > Upward::kMaxBytes)
    runs.pop_back();
  upward_->send(now, asked_, session_, receipt);
}

Instant ParentLink::deadline() const {
  return std::max(due(), upward_->ready_at(asked_));
}

void ParentLink::close(Instant now) {
  if (is_granted()) upward_->send(now, asked_, session_, wire::Dismissal{});
}

Duration ParentLink::lease() const {
  return session_lease(round_trip_);
}

Instant ParentLink::lease_end() const {
  return echoed_at_ + lease();
}

}  // namespace holdfast::inline core
