#include "core/relay/seat.h"

#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "core/repair/feedback_timer.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kTakeover = 3s;
// A viewer that turns to its spare for less than this is still fed by its own leader.
constexpr Duration kBriefHelp = 500ms;
// A viewer's word moves the term no further ahead of the clock, which may have stood still.
constexpr Duration kLongestSuspension = 24h;
// Each new term costs the whole fleet a little. An honest viewer sees another later run only from another
// seat.
constexpr Duration kRestBetweenClaims = 60s;
constexpr Duration kNoticeInterval = 500ms;
constexpr Duration kNewsRepeated = 150ms;  // outlasts a burst of loss
constexpr Duration kNewsInterval = 40ms;
constexpr Duration kOffersInterval = 4s;
constexpr Duration kSoundPatience = 110ms;  // an idle viewer's pause between reports, after a bundle's wait
// A viewer is judged by the frames between these two ages, beyond its round trip.
constexpr Duration kConfirmedWithin = 500ms;
constexpr Duration kRationSpan = 1500ms;
constexpr double kFewestJudged = 4;
constexpr double kShortShare = 0.85;
// Links are promised up to 8%. One that is full loses more, since senders push until it does.
constexpr double kOwnLoss = 0.1;
constexpr double kOverflowLoss = 1.5 * kOwnLoss;
constexpr double kWeakLoss = 0.03;
constexpr Duration kLongQueue = 40ms;
// Further away, the gate itself may hold frames back.
constexpr Duration kLongestTellingRoundTrip = 200ms;
constexpr Duration kKeyBegunWithin = wire::kLease + 1s;
constexpr Duration kLongestCrowdOfKeys = 30s;
constexpr double kShieldedToFrames = 1.25;
constexpr Duration kMoveTakes = 700ms;
constexpr double kLeastKeyToMove = 0.6;
constexpr double kFramesToSpine = 4;  // in bytes
constexpr double kBytesPerKbit = 1000.0 / 8;
// With what its frames earn, this comes to the seat of a lossy viewer.
constexpr double kExtraToCap = 0.35;
// All that goes round a message, down to IPv6.
constexpr std::uint64_t kQuicEnvelopeBytes = 80;
constexpr std::uint64_t kTcpEnvelopeBytes = 98;

// A viewer turns to its spare also when its own link is full, and then more frames only lengthen the queue.
std::size_t first_window(const wire::Hello& hello, SourceTime now) {
  if (!hello.has_seat) return SIZE_MAX;
  const bool is_late = hello.source_now != SourceTime{} && now - hello.source_now > hello.round_trip + 80ms;
  // On a far link a new slide that waits for the first answer comes too late. A feeder that has gone quiet is
  // filling no queue.
  const std::size_t bytes = hello.round_trip > 80ms && !hello.borrows ? 120'000 : 24'000;
  return is_late ? 0 : bytes;
}

LinkProfile viewer_link(Carrier carrier, const wire::Hello& hello, SourceTime now, double cap_mbps) {
  // On TCP no loss shows that a link is full, so it goes by what the viewer last got.
  const bool is_known = carrier == Carrier::kWebSocket && hello.kbps != 0;
  const double kbps = is_known ? std::clamp<double>(hello.kbps, 100, 20'000) : 20'000;
  return {.rate = {.floor = 0.1e6 / 8, .usual = kbps * kBytesPerKbit, .ceiling = 64 * 1e6 / 8},
          .round_trip = std::clamp<Duration>(hello.round_trip, 1ms, 300ms),
          .feedback_delay = FeedbackTimer::kLongestWait,
          .answers_leaves = false,
          .reliable = carrier == Carrier::kWebSocket,
          .sequence_base = hello.sequence_base,
          .first_rate = hello.kbps == 0 ? HUGE_VAL : std::max<double>(hello.kbps, 100) * kBytesPerKbit,
          .first_window = first_window(hello, now),
          .extra_rate = kExtraToCap * cap_mbps * 1000 * kBytesPerKbit,
          .longest_batch = carrier == Carrier::kWebTransport ? hello.longest_batch : 0U};
}

// A page fills a dense lecture's link for most of its window, and no spare would be quicker.
Duration patience_in(const wire::StreamStatus& status) {
  return status.rate().is_dense() ? (window_of(status.playout) - kDefaultPlayout) * 3 / 4 : Duration{};
}

auto standing(const wire::Notice& notice) {
  return std::tuple(notice.keyed, notice.epoch, notice.source, notice.starved, notice.cut_off, notice.leave,
                    notice.too_slow, notice.member, notice.no_key, notice.paused, notice.sign,
                    notice.statement.stage, notice.statement.tenure, notice.statement.credit.proof);
}

}  // namespace

Seat::Seat(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello, SeatPass pass,
           const Attendee& attendee, SeatContext& context)
    : context_(context),
      pass_(pass),
      connection_(connection),
      carrier_(carrier),
      admitted_at_(now),
      freezes_before_(hello.report.freezes),
      home_site_(hello.home_site),
      is_borrowed_(hello.borrows),
      has_lost_counter_(has_lost_relay(hello) || is_sent_on(hello, context.stream.stream_status.fleet)),
      attendee_(attendee),
      sender_(
          viewer_link(carrier, hello, context_.stream.clock.at(now), context_.admission->stream_cap_mbps())) {
  gate().record_all();
  hear(now, hello.report);
  welcome(now);
}

void Seat::relink(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello) {
  connection_ = connection;
  carrier_ = carrier;
  feed_.put_off_key(sender_);
  sender_ = Sender(
      viewer_link(carrier, hello, context_.stream.clock.at(now), context_.admission->stream_cap_mbps()),
      sender_);
  freezes_before_ = std::min(freezes_before_, hello.report.freezes);
  if (hello.report.freezes > gate().report().freezes) froze_at_ = now;
  hear(now, hello.report);
  welcome(now);
}

// Twice, because the viewer ignores pieces until it has been welcomed.
void Seat::welcome(Instant now) {
  next_notice_at_ = offered_at_ = kLongAgo;
  replan(now);
  notify(now, false);
  on_hello_again();
  sound_ =
      SoundSender({.patience = kSoundPatience, .reliable = carrier_ == Carrier::kWebSocket, .bundles = true});
  sound_.hear(now, gate().report().sound);
  send_sound(now);
}

void Seat::replan(Instant now) {
  const bool only_helps = !gate().report().settled && !attendee_.has_tenure();
  const double two_copies = 2 * context_.admission->stream_cap_mbps() * 1000 * kBytesPerKbit;
  sender_.share_link(now, only_helps && sender_.bytes_per_second() < two_copies);
  feed_.plan(now, context_.stream, attendee_, sender_);
  if (feed_.sends_membership_key()) pace_key(now);
  shield_frames(now);
}

// In bytes a second.
double Seat::rate_of_frames() const {
  const Duration step = std::max<Duration>(context_.stream.stream_status.spine_period, 1ms);
  return kFramesToSpine * context_.stream.cache.mean_spine_bytes() / to_seconds(step);
}

// The queue that a crowd's keys make is answered by their pace, so it must not slow the frames as well. One
// that is too short to show only loses packets. Nor is what an outage lost any measure of the link.
void Seat::shield_frames(Instant now) {
  // The rest of its building may have gone to another relay.
  const bool is_stray = has_lost_counter_ && now < admitted_at_ + kLongestCrowdOfKeys &&
                        context_.stream.stream_status.fleet.guests >= KeyPace::kLargeCrowd;
  const bool are_keys_sent =
      is_stray || context_.keys_at_home.is_under_way(now) || context_.keys_abroad.is_under_way(now);
  const bool is_shielded = are_keys_sent || feed_.is_returning();
  if (!is_shielded && shielded_rate_ == 0) return;
  const double best = std::max(shielded_rate_, sender_.bytes_per_second());
  shielded_rate_ = is_shielded ? std::min(best, kShieldedToFrames * rate_of_frames()) : 0;
  sender_.hold_rate(now, path().loss() < kOverflowLoss || feed_.is_returning() ? shielded_rate_ : 0);
}

// At home only a crowd can fill a link, such as that of a building.
void Seat::pace_key(Instant now) {
  KeyPace::Crowd& crowd = is_from_other_site() ? context_.keys_abroad : context_.keys_at_home;
  const KeyPace::Key key{.queue = sender_.outward_queue() - context_.own_backlog.at(sender_.reached_at()),
                         .frames_share = rate_of_frames() / KeyDelivery::kMembershipRate,
                         .was_begun_elsewhere = gate().report().begun_key != FrameId{}};
  const double share = key_pace_.share(now, key, crowd);
  if (is_from_other_site() || crowd.is_large())
    sender_.limit_key_rate(now, KeyDelivery::kMembershipRate * share);
}

double Seat::key_owed(Instant now) const {
  if (feed_.sends_membership_key()) return sender_.key_left();
  return has_lost_counter_ && !attendee_.is_keyed() && now < admitted_at_ + kKeyBegunWithin ? 1 : 0;
}

// From afar a move takes as long as the line.
bool Seat::can_fetch_key_elsewhere(Instant now) const {
  return key_owed(now) > kLeastKeyToMove && path().least_round_trip() < kFarRoundTrip;
}

// The fleet's figures waver, and one that is on its way would come back for nothing.
void Seat::ask_to_leave(Instant now, bool leave) {
  if (leave && !is_asked_to_leave_) asked_to_leave_at_ = now;
  is_asked_to_leave_ = leave || (now < asked_to_leave_at_ + kMoveTakes && is_sent_for_key(now));
}

bool Seat::is_sent_for_key(Instant now) const {
  return is_asked_to_leave_ && context_.stream.stream_status.fleet.overdrawn > 0 &&
         can_fetch_key_elsewhere(now);
}

bool Seat::is_weak() const {
  return path().whole_loss() > kWeakLoss;
}

bool Seat::is_from_other_site() const {
  return home_site_ != 0 && home_site_ != context_.map.here().site;
}

void Seat::on_feedback(Instant now, const wire::Feedback& feedback) {
  sender_.prefetch();
  const std::uint32_t freezes = gate().report().freezes;
  if (!hear(now, feedback.report)) return;
  if (feedback.report.freezes > freezes) froze_at_ = now;
  if (feedback.report.settled) {
    // A spare hears of each freeze too, and counts only one that came as it took over.
    if (froze_at_ > std::max(watched_at_, now - kTakeover)) ++context_.freezes;
    watched_at_ = now;
  }
  sender_.on_arrivals(now, context_.stream.clock.at(now), feedback.arrivals);
  sound_.hear(now, feedback.report.sound);
  send_sound(now);
  replan(now);
}

bool Seat::is_link_full() const {
  return path().whole_loss() > kOverflowLoss || path().round_trip() - path().least_round_trip() >= kLongQueue;
}

// New sound leaves for all seats at once, so in a full queue that they share, the same ones would always lose
// it. Theirs goes at their own moments, ahead of their pieces.
void Seat::on_sound(Instant now) {
  if (!is_link_full()) send_sound(now);
}

bool Seat::may_sound_ride() const {
  return context_.is_host_busy && carrier_ == Carrier::kWebTransport && !is_link_full() &&
         SoundSender::suits_riding(path());
}

void Seat::send_sound(Instant now) {
  const FrameCache& cache = context_.stream.cache;
  if (sender_.is_unanswered(now)) return;
  using enum SoundSender::Batch;
  const bool may_ride = may_sound_ride();
  const bool waits = may_ride || sender_.sends_batches();
  const auto batch = !waits ? kNone : sender_.last_sent_at() == now ? kLeaving : kAwaited;
  while (const auto sound =
             sound_.take(now, wire::epoch_tag(cache.epoch()), cache.sound(), path(), batch, may_ride))
    send(sound->view(), {});
}

void Seat::serve(Instant now) {
  sender_.prefetch();
  if (!sender_.sends_batches()) {
    if (is_link_full()) send_sound(now);
    notify(now, now >= sender_.pause_ends_at() && sender_.deadline() > now);
    sender_.send(now, *this);
    if (may_sound_ride()) send_sound(now);
    return;
  }
  // A leaf waits no longer for the next frame.
  if (now >= sender_.pause_ends_at()) replan(now);
  // The kernel takes a shorter packet only at the end of a batch.
  sender_.send(now, *this);
  notify(now, now >= sender_.pause_ends_at());
  send_sound(now);
}

bool Seat::key_yields() const {
  return (feed_.sends_membership_key() || context_.stream.stream_status.rate().is_dense()) &&
         sender_.owes_only_key();
}

void Seat::serve_all_but_key(Instant now) {
  notify(now, now >= sender_.pause_ends_at());
  send_sound(now);
}

Instant Seat::notice_due() const {
  // A notice with no news waits for a batch.
  const bool notice_waits = sender_.sends_batches() && next_notice_at_ > news_until_ + kNewsInterval;
  return std::min(notice_waits ? kNever : next_notice_at_, sender_.pause_ends_at());
}

bool Seat::needs_head_start() const {
  return (is_weak() || path().least_round_trip() > kFarRoundTrip) && !sender_.owes_only_key();
}

Seat::Ration Seat::ration(Instant now) const {
  const Stream& stream = context_.stream;
  const wire::ViewerReport& report = gate().report();
  // One that a short link keeps from ever counting is judged in the end.
  const bool is_replaying =
      attendee_.is_candidate() &&
      stream.cache.trail(report.confirmed.newest, stream.clock.at(now)) > (now - admitted_at_) / 5;
  if (!report.settled || is_replaying || report.decode_fps != 0 || report.sound_only ||
      report.shift > Duration{} || now - admitted_at_ < kRationSpan)
    return Ration::kUnclear;
  double made = 0;
  double held = 0;
  for (const TimelyFrames::Entry& header : std::views::reverse(stream.timely.all())) {
    const Duration age = stream.clock.at(now) - header.captured - path().least_round_trip();
    if (age > kRationSpan) break;
    if (age < kConfirmedWithin || header.level > stream.deepest_level) continue;
    ++made;
    if (gate().holds(header.epoch, header.id)) ++held;
  }
  if (made < kFewestJudged) return Ration::kUnclear;
  if (held < kShortShare * made) {
    // A thin link of its own would hold it up in a queue.
    const Duration least = path().least_round_trip();
    const bool has_own_cause = path().round_trip() - least >= kLongQueue || least > kLongestTellingRoundTrip;
    return has_own_cause ? Ration::kUnclear : Ration::kShort;
  }
  return held == made && path().whole_loss() < kOwnLoss ? Ration::kWhole : Ration::kUnclear;
}

Term Seat::claim_term(Instant now) {
  const Stream& stream = context_.stream;
  const Term least = gate().least_term(stream.cache.epoch());
  if (least <= stream.stream_status.run.term || now - admitted_at_ < kBriefHelp ||
      start_of(least) >= stream.clock.at(now) + kLongestSuspension)
    return {};
  // One that has never lost its picture has shown no later run than that picture's.
  const FrameId position = gate().position(stream.cache.epoch());
  if (position != FrameId{} && least > term_of(position) && gate().report().confirmed.withdrawals == 0)
    return {};
  // A claim may grow until the leader has met it. The terms of another epoch grow with the clock for a
  // moment.
  const bool is_of_other_epoch = gate().report().confirmed.epoch != stream.cache.epoch();
  const bool is_same_claim =
      claimed_term_ > stream.stream_status.run.term || (is_of_other_epoch && now < claimed_at_ + kBriefHelp);
  if (!is_same_claim && now < claimed_at_ + kRestBetweenClaims) return {};
  if (!is_same_claim) claimed_at_ = now;
  return claimed_term_ = least;
}

// An answer waits half a round on average. A far viewer would add five times that to its delay.
Duration Seat::round_trip_of_link() const {
  const Duration waited = feed_.is_held_by_gate() ? Duration{} : context_.round / 2;
  return std::max(path().round_trip() - waited, path().round_trip() / 2);
}

void Seat::notify(Instant now, bool is_idle) {
  const Stream& stream = context_.stream;
  wire::Notice notice{.relay = context_.relay,
                      .site = context_.map.here().site,
                      .epoch = stream.cache.epoch(),
                      .source = stream.stream_status.source,
                      .source_now = stream.clock.at(now),
                      .playout = stream.stream_status.playout,
                      .round_trip = round_trip_of_link(),
                      .kbps = static_cast<std::uint32_t>(sender_.bytes_per_second() / kBytesPerKbit),
                      .pass = pass_,
                      .statement = context_.membership->state(now, attendee_),
                      .starved = stream.may_lack_lecture(now),
                      .cut_off = stream.is_cut_off(now),
                      .leave = context_.admission->is_closed() || is_asked_to_leave_,
                      .key_waits = is_sent_for_key(now),
                      .too_slow = feed_.is_too_slow(),
                      .keyed = attendee_.is_keyed(),
                      .member = attendee_.stage() == wire::Stage::kMember,
                      .no_key = feed_.lacks_key() || stream.is_stopped_by_fence(now),
                      .batches = sender_.sends_batches(),
                      .paused = stream.stream_status.paused,
                      .patience = patience_in(stream.stream_status),
                      .sign = stream.sign};
  const bool is_news = standing(notice) != standing(told_);
  if (!is_news && !is_idle && now < next_notice_at_) return;
  told_ = notice;
  if (is_news) news_until_ = now + kNewsRepeated;
  next_notice_at_ = now + (now < news_until_ ? kNewsInterval : kNoticeInterval);
  const bool is_looking = notice.leave || gate().report().wants_offers;
  // A new viewer has spares to find, and the map comes between the offers.
  if (now >=
      offered_at_ + (is_looking ? kNoticeInterval : std::min((now - admitted_at_) / 4, kOffersInterval))) {
    offered_at_ = now;
    notice.offers = context_.signposts.to_spares(home_site_);
    notice.audience = context_.admission->audience();
  } else if (gate().report().settled && !is_news && now >= admitted_at_ + kNoticeInterval) {
    notice.offers = context_.signposts.sheet(viewer(), relays_told_);
  }
  notice.sequence = sender_.number_message(now);
  notice.echo = sender_.echo();
  send(wire::write(notice).view(), {});
}

void Seat::on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) {
  const FrameHeader& header = frame.header();
  invariant(gate().is_open_to(header), "a transfer is cancelled when the gate shuts");
  if (is_repair) context_.repair_bytes += bytes;
  if (is_key(header.kind)) context_.membership->on_key_sent(attendee_, header.id);
  context_.recorder.record({.kind = EventKind::kSent,
                            .viewer = viewer(),
                            .epoch = header.epoch,
                            .frame = header.id,
                            .frame_kind = header.kind,
                            .bytes = static_cast<std::uint32_t>(bytes)});
}

void Seat::send(ByteView head, ByteView body) {
  context_.sent_bytes += head.size() + body.size();
  context_.uncharged_bytes +=
      head.size() + body.size() + (carrier_ == Carrier::kWebSocket ? kTcpEnvelopeBytes : kQuicEnvelopeBytes);
  context_.host.send_to_viewer(connection_, head, body);
}

void Seat::end_visit(Instant now, VisitEnd end) const {
  context_.recorder.record({.kind = EventKind::kReleased, .viewer = viewer(), .count = raw(end)});
  context_.host.visit_ended(visit(now, end));
}

Visit Seat::visit(Instant now, VisitEnd end) const {
  return {.viewer = pass_.holder,
          .connection = connection_,
          .carrier = carrier_,
          .length = now - admitted_at_,
          .round_trip = path().round_trip(),
          .loss = path().loss(),
          .freezes = gate().report().freezes - freezes_before_,
          .end = end};
}

}  // namespace holdfast::inline core
