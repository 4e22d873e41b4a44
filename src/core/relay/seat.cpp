#include "core/relay/seat.h"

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
constexpr Duration kLongestKey = 2s;
constexpr Duration kNoticeInterval = 500ms;
constexpr Duration kNewsRepeated = 150ms;  // outlasts a burst of loss
constexpr Duration kOffersInterval = 4s;
// After 100 ms of silence a viewer turns to its spare, which one lost packet must not cause.
constexpr Duration kKeepAlive = 40ms;
constexpr Duration kSoundPatience = 110ms;  // an idle viewer's pause between reports, after a bundle's wait
constexpr double kBytesPerKbit = 1000.0 / 8;

// A viewer turns to its spare also when its own link is full, and then more frames only lengthen the queue.
std::size_t first_window(const wire::Hello& hello, SourceTime now) {
  if (!hello.has_seat) return SIZE_MAX;
  const bool is_late = hello.source_now != SourceTime{} && now - hello.source_now > hello.round_trip + 80ms;
  return is_late ? 0 : 24'000;
}

LinkProfile viewer_link(Carrier carrier, const wire::Hello& hello, SourceTime now) {
  const double kbps = hello.kbps == 0 ? 20'000 : std::clamp<double>(hello.kbps, 100, 20'000);
  return {.rate = {.floor = 0.1e6 / 8, .initial = kbps * kBytesPerKbit, .ceiling = 64 * 1e6 / 8},
          .round_trip = std::clamp<Duration>(hello.round_trip, 1ms, 300ms),
          .feedback_delay = FeedbackTimer::kLongestWait,
          .answers_leaves = false,
          .reliable = carrier == Carrier::kWebSocket,
          .sequence_base = hello.sequence_base,
          .first_window = first_window(hello, now)};
}

bool was_keyed_in(const wire::Hello& hello, const Stream& stream) {
  return hello.keyed_in != SessionId{} && hello.keyed_in == stream.session;
}

auto standing(const wire::Notice& notice) {
  return std::tuple(notice.keyed_in, notice.epoch, notice.source, notice.starved, notice.cut_off,
                    notice.leave, notice.too_slow, notice.member, notice.no_key);
}

}  // namespace

Seat::Seat(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello, SeatPass pass,
           SeatContext& context)
    : context_(context),
      viewer_(hello.viewer),
      pass_(pass),
      connection_(connection),
      carrier_(carrier),
      admitted_at_(now),
      freezes_before_(hello.report.freezes),
      gate_(hello.viewer, context.recorder),
      sender_(viewer_link(carrier, hello, context_.stream.clock.at(now))) {
  feed_.set_keyed(was_keyed_in(hello, context.stream));
  hear(hello.report);
  welcome(now);
}

void Seat::relink(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello) {
  connection_ = connection;
  carrier_ = carrier;
  sender_ = Sender(viewer_link(carrier, hello, context_.stream.clock.at(now)));
  // A seat that the viewer gave up, in a goodbye that was lost, has earned it nothing.
  const bool is_primary = hello.has_seat && hello.report.settled;
  const bool has_key = feed_.is_keyed() || hello.report.keys_verified > gate_.report().keys_verified;
  feed_.set_keyed(was_keyed_in(hello, context_.stream) || (is_primary && has_key));
  has_taken_voucher_ = false;
  freezes_before_ = std::min(freezes_before_, hello.report.freezes);
  hear(hello.report);
  welcome(now);
}

// Twice, because the viewer ignores pieces until it has been welcomed.
void Seat::welcome(Instant now) {
  next_notice_at_ = offered_at_ = kLongAgo;
  replan(now);
  notify(now);
  on_hello_again();
  sound_ =
      SoundSender({.patience = kSoundPatience, .reliable = carrier_ == Carrier::kWebSocket, .bundles = true});
  sound_.hear(now, gate_.report().sound);
  send_sound(now);
}

// A voucher is taken once, since it earns nothing in a later session.
bool Seat::hear(const wire::ViewerReport& report) {
  if (!gate_.hear(report)) return false;
  if (report.handed_over && !std::exchange(has_taken_voucher_, true)) feed_.set_keyed(true);
  return true;
}

void Seat::on_feedback(Instant now, const wire::Feedback& feedback) {
  const std::uint32_t freezes = gate_.report().freezes;
  if (!hear(feedback.report)) return;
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
  // A viewer counts at one relay, so a key from a helper earns nothing.
  const bool is_helper = !feedback.report.settled && !has_taken_voucher_;
  // It may never have counted at the relay that it lost, so it is spared the key while it is a member here.
  was_dropped_elsewhere_ = was_dropped_elsewhere_ || feedback.report.dropped;
  if (feed_.is_keyed() && (is_helper || (was_dropped_elsewhere_ && !member_))) feed_.set_keyed(false);
  if (!feed_.is_keyed()) was_dropped_elsewhere_ = is_vouched_for_ = false;
}

void Seat::send_sound(Instant now) {
  if (sender_.is_unanswered(now)) return;
  const FrameCache& cache = context_.stream.cache;
  while (const auto sound = sound_.take(now, wire::epoch_tag(cache.epoch()), cache.sound(), path()))
    send(sound->view(), {});
}

void Seat::serve(Instant now) {
  notify(now);
  sender_.send(now, *this);
}

Instant Seat::deadline() const {
  return std::min({next_notice_at_, sender_.last_sent_at() + kKeepAlive, sender_.deadline()});
}

Term Seat::least_term(Instant now) const {
  const Term least = gate_.least_term(context_.stream.cache.epoch());
  if (least <= context_.stream.stream_status.run.term || now - admitted_at_ < kBriefHelp) return {};
  return start_of(least) < context_.stream.clock.at(now) + kLongestSuspension ? least : Term{};
}

void Seat::notify(Instant now) {
  const Stream& stream = context_.stream;
  const bool starved = stream.is_starved(now);
  // A relay that may be about to lose its members cannot vouch for them, unless it has no choice.
  const bool may_vouch = !starved && !stream.is_cut_off(now) && !stream.is_carrying_members;
  // A key that is on its way is worth a short wait, since the next relay would send another.
  const bool is_earning = !feed_.is_keyed() && now - feed_.key_started_at() < kLongestKey;
  const bool lets_go = (is_asked_to_leave_ || gate_.report().leaving) && may_vouch && !is_earning;
  wire::Notice notice{.relay = context_.relay,
                      .keyed_in = is_keyed() ? stream.session : SessionId{},
                      .epoch = stream.cache.epoch(),
                      .source = stream.stream_status.source,
                      .source_now = stream.clock.at(now),
                      .playout = stream.stream_status.playout,
                      .round_trip = path().round_trip(),
                      .kbps = static_cast<std::uint32_t>(sender_.bytes_per_second() / kBytesPerKbit),
                      .pass = pass_,
                      .starved = starved,
                      .cut_off = stream.is_cut_off(now),
                      .leave = context_.draining || lets_go,
                      .too_slow = feed_.is_too_slow(),
                      .member = member_,
                      .no_key = feed_.lacks_key() || stream.is_stopped_by_fence(now)};
  const bool is_news = standing(notice) != standing(told_);
  const bool is_idle = now >= sender_.last_sent_at() + kKeepAlive && sender_.deadline() > now;
  if (!is_news && !is_idle && now < next_notice_at_) return;
  told_ = notice;
  if (is_news) news_until_ = now + kNewsRepeated;
  next_notice_at_ = now + (now < news_until_ ? kKeepAlive : kNoticeInterval);
  if (is_news && notice.leave && is_keyed()) {
    is_vouched_for_ = true;
    context_.recorder.record({.kind = EventKind::kHandedOver, .viewer = viewer_});
  }
  const bool is_looking = notice.leave || gate_.report().wants_offers;
  if (now >= offered_at_ + (is_looking ? kNoticeInterval : kOffersInterval)) {
    offered_at_ = now;
    notice.offers = context_.directory.pick(3, context_.relay);
    if (context_.contact != nullptr)
      notice.offers.push_back({.relay = context_.relay, .contact = *context_.contact});
  }
  notice.sequence = sender_.number_message(now);
  notice.echo = sender_.echo();
  send(wire::write(notice).view(), {});
}

void Seat::on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) {
  const FrameHeader& header = frame.header();
  invariant(gate_.is_open_to(header), "a transfer is cancelled when the gate shuts");
  if (is_repair) context_.repair_bytes += bytes;
  context_.recorder.record({.kind = EventKind::kSent,
                            .viewer = viewer_,
                            .epoch = header.epoch,
                            .frame = header.id,
                            .frame_kind = header.kind,
                            .bytes = static_cast<std::uint32_t>(bytes)});
}

void Seat::send(ByteView head, ByteView body) {
  context_.sent_bytes += head.size() + body.size();
  ++context_.sent_messages;
  context_.host.send_to_viewer(connection_, head, body);
}

Visit Seat::visit(Instant now, VisitEnd end) const {
  return {.viewer = pass_.holder,
          .connection = connection_,
          .carrier = carrier_,
          .length = now - admitted_at_,
          .round_trip = path().round_trip(),
          .loss = path().loss(),
          .freezes = gate_.report().freezes - freezes_before_,
          .end = end};
}

}  // namespace holdfast::inline core
