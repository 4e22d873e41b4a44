#include "relay/uplink.h"

#include "fleet/timing.h"

namespace holdfast {
namespace {

constexpr Duration kAttachInterval = 100ms;
constexpr int kAttachesPerReferral = 3;
// With 10 reports and 2 vacancies, and the debt of two that a move may leave, this stays under 60.
constexpr double kOtherMessagesPerSecond = 40;
constexpr double kOtherMessagesBurst = 3;
// A root that has just started does not know the whole fleet yet.
constexpr Duration kFleetSettles = 500ms;

}  // namespace

Uplink::Uplink(Instant now, const RelayConfig& config, Stream& stream, Directory& directory,
               Listener& listener, ServerPort& port, Recorder& recorder)
    : stream_(stream),
      directory_(directory),
      listener_(listener),
      port_(port),
      recorder_(recorder),
      random_(Random(config.seed).fork(3)),
      began_at_(now),
      root_(config.encoders.front()),
      attach_{.nonce = random_.next(), .stream = config.stream, .relay = config.id, .site = config.site},
      asked_(root_),
      attach_due_(now),
      arrivals_(now),
      allowance_(kOtherMessagesPerSecond, kOtherMessagesBurst) {}

bool Uplink::on_message(Instant now, const Address& from, const Envelope& envelope) {
  const ByteView message = envelope.message;
  if (attach_due_ != kNever && on_answer_to_attach(now, from, envelope)) return true;
  if (!is_attached() || envelope.session != stream_.session) return false;
  stream_.heard_at = now;
  wire::dispatch<wire::Piece>(message, [&](const wire::Piece& piece) { on_piece(now, piece); });
  wire::dispatch<wire::Beacon>(message, [&](const wire::Beacon& beacon) { on_beacon(now, beacon); });
  wire::dispatch<wire::Sound>(message,
                              [&](const wire::Sound& /*sound*/) { listener_.on_sound(now, message); });
  wire::dispatch<wire::Dismissal>(message, [&](wire::Dismissal dismissal) {
    if (dismissal.handover) {
      seek_parent(now);
    } else {
      detach(now);
    }
  });
  return true;
}

bool Uplink::on_answer_to_attach(Instant now, const Address& from, const Envelope& envelope) {
  const auto on_referral = [&](const wire::Referral& referral) {
    if (referral.nonce != attach_.nonce) return;
    asked_ = referral.to;
    unanswered_attaches_ = 0;
    attach_due_ = now;
  };
  const auto on_rejection = [&](const wire::Rejection& rejection) {
    if (rejection.nonce == attach_.nonce) rejection_ = rejection.reason;
  };
  const auto on_granted = [&](const wire::Grant& grant) { on_grant(now, from, envelope.session, grant); };
  return wire::dispatch<wire::Grant>(envelope.message, on_granted) ||
         wire::dispatch<wire::Referral>(envelope.message, on_referral) ||
         wire::dispatch<wire::Rejection>(envelope.message, on_rejection);
}

void Uplink::on_grant(Instant now, const Address& from, SessionId session, const wire::Grant& grant) {
  if (grant.nonce != attach_.nonce || session == SessionId{}) return;
  if (is_attached() && grant.epoch != stream_.cache.epoch()) detach(now);
  const SessionId left = stream_.session;
  if (is_attached()) {
    send_up(parent_address_, left, wire::write(wire::Dismissal{}).view());
    allowance_.spend(now, 2);  // for that, and for the report that comes early
  }
  if (grant.epoch != stream_.cache.epoch()) {
    if (stream_.cache.newest() != FrameId{}) stream_.earlier_epoch = stream_.cache.epoch();
    stream_.cache = FrameCache(grant.epoch);
    stream_.clock = {};
    // Only what is known of the fleet outlasts an epoch. The rest would mislead this relay's children.
    stream_.bulletin = {.max_kbps = stream_.bulletin.max_kbps, .fleet = stream_.bulletin.fleet};
    assembler_ = {};
  }
  stream_.session = session;
  parent_address_ = from;
  attach_due_ = kNever;
  parent_ = grant.parent;
  parent_stamp_ = grant.stamp;
  attached_at_ = echoed_at_ = now;
  reports_ = 0;
  awaited_spine_ = {};
  rejection_.reset();
  arrivals_ = ArrivalLog(now);
  recorder_.record({.kind = EventKind::kAttached, .relay = parent_, .session = session});
  if (left == SessionId{}) {
    listener_.on_attached(now);
  } else {
    listener_.on_moved(now);
    recorder_.record({.kind = EventKind::kDetached, .session = left});
  }
}

void Uplink::on_beacon(Instant now, const wire::Beacon& beacon) {
  arrivals_.add(now, beacon.sequence);
  receipt_timer_.request(now + kBeaconInterval);
  if (beacon.stamp < parent_stamp_ || beacon.echo > stamp(now)) return;
  parent_stamp_ = beacon.stamp;
  echoed_at_ = std::max(echoed_at_, began_at_ + beacon.echo);
  // Beacons may get through a link that frames do not.
  if (stream_.cache.newest_spine() >= awaited_spine_) {
    awaited_spine_ = beacon.bulletin.newest_spine;
    awaited_since_ = now;
  }
  if (now - awaited_since_ < kRelayLagLimit) stream_.fresh_until = began_at_ + beacon.echo + kCutOffAfter;

  const Load known = stream_.bulletin.fleet;
  stream_.bulletin = beacon.bulletin;
  if (now - attached_at_ < kFleetSettles && beacon.bulletin.fleet.relays < known.relays) {
    stream_.bulletin.fleet = known;
  }
  if (stream_.is_cut_off(now)) return;
  // It was sent after the stamp that it returns. If it seems older, the encoder's machine was suspended.
  if (stream_.clock.at(now) - beacon.bulletin.source_now > stamp(now) - beacon.echo + kClockStep)
    stream_.clock = {};
  stream_.clock.observe(now, beacon.bulletin.source_now);
  for (const wire::Offer& offer : beacon.offers) directory_.add(now, offer);
}

void Uplink::on_piece(Instant now, const wire::Piece& piece) {
  arrivals_.add(now, piece.sequence);
  if (stream_.cache.has(piece.frame)) {
    receipt_timer_.request(now + FeedbackTimer::kLongestWait);
    return;
  }
  receipt_timer_.on_piece(now);
  const std::optional<Frame> frame = assembler_.add(piece);
  if (!frame || frame->header().epoch != stream_.cache.epoch()) return;
  receipt_timer_.request(now);
  const SharedFrame cut = std::make_shared<CutFrame>(*frame);
  stream_.cache.add(cut);
  if (!is_key(piece.frame.kind)) stream_.received_bytes += cut->bytes();
  listener_.on_frame(now, cut);
}

Instant Uplink::lease_end() const {
  return std::min(std::max(attached_at_, stream_.heard_at) + kSessionSilence, echoed_at_ + kChildLease);
}

void Uplink::check_lease(Instant now) {
  if (is_attached() && now >= lease_end()) detach(now);
}

void Uplink::seek_parent(Instant now) {
  if (attach_due_ != kNever) return;
  attach_.nonce = random_.next();
  asked_ = root_;
  attach_due_ = now;
}

void Uplink::detach(Instant now) {
  recorder_.record({.kind = EventKind::kDetached, .session = stream_.session});
  stream_.session = {};
  stream_.fresh_until = kLongAgo;
  seek_parent(now);
  listener_.on_detached();
}

void Uplink::poll(Instant now) {
  if (now < deadline()) return;
  check_lease(now);
  if (now >= attach_due_ && allowance_.try_spend(now, 1)) {
    if (unanswered_attaches_++ >= kAttachesPerReferral) asked_ = root_;
    attach_due_ = now + kAttachInterval;
    send_up(asked_, {}, wire::write(attach_).view());
  }
  if (is_attached() && now >= receipt_timer_.due() && allowance_.try_spend(now, 1)) {
    receipt_timer_.on_sent();
    const wire::Receipt receipt{.stamp = stamp(now),
                                .echo = parent_stamp_,
                                .requests = requests_,
                                .arrivals = arrivals_.describe(now)};
    send_up(parent_address_, stream_.session, wire::write(receipt).view());
  }
}

Instant Uplink::deadline() const {
  const Instant allowed_at = allowance_.ready_at(1);
  if (!is_attached()) return std::max(attach_due_, allowed_at);
  return std::min(std::max(std::min(attach_due_, receipt_timer_.due()), allowed_at), lease_end());
}

void Uplink::set_requests(Instant now, const wire::Requests& requests) {
  if (requests.key && !requests_.key) receipt_timer_.request(now);
  requests_ = requests;
}

wire::Writer Uplink::seal_report(Instant now, wire::Report& report, std::uint32_t view,
                                 std::size_t citations) {
  report.number = ++reports_;
  report.stamp = stamp(now);
  report.echo = parent_stamp_;
  const wire::Writer message = wire::write(report);
  recorder_.record({.kind = EventKind::kReportSent,
                    .session = stream_.session,
                    .report = report.number,
                    .view = view,
                    .bytes = static_cast<std::uint32_t>(sizeof(SessionId) + message.view().size()),
                    .count = static_cast<std::uint32_t>(citations)});
  return message;
}

void Uplink::send_vacancy(wire::Offer offer) {
  send_up(parent_address_, stream_.session, wire::write(wire::Vacancy{std::move(offer)}).view());
}

void Uplink::send_up(const Address& to, SessionId session, ByteView message) {
  recorder_.record({.kind = EventKind::kSentUpward,
                    .bytes = static_cast<std::uint32_t>(sizeof(SessionId) + message.size())});
  send_in_session(port_, to, session, message);
}

}  // namespace holdfast
