#include "relay/seat.h"

#include <tuple>

#include "repair/feedback_timer.h"

namespace holdfast {
namespace {

constexpr Duration kNoticeInterval = 500ms;
constexpr Duration kQuietAfter = 110ms;
constexpr Duration kNewsRepeated = 150ms;  // outlasts a burst of loss
constexpr Duration kOffersInterval = 4s;
// A viewer takes 300 ms of silence for its relay's death.
constexpr Duration kKeepAlive = 60ms;

LinkProfile viewer_link(Carrier carrier, Duration round_trip) {
  return {.rate = {.floor = 0.1e6 / 8, .initial = 20 * 1e6 / 8, .ceiling = 64 * 1e6 / 8},
          .round_trip = std::clamp<Duration>(round_trip, 1ms, 300ms),
          .feedback_delay = FeedbackTimer::kLongestWait,
          .answers_leaves = false,
          .reliable = carrier == Carrier::kWebSocket};
}

auto standing(const wire::Notice& notice) {
  return std::tuple(notice.keyed_in, notice.epoch, notice.source, notice.quiet, notice.cut_off,
                    notice.draining, notice.too_slow);
}

}  // namespace

Seat::Seat(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello, Hall& hall)
    : hall_(hall),
      viewer_(hello.viewer),
      connection_(connection),
      carrier_(carrier),
      admitted_at_(now),
      freezes_before_(hello.report.freezes),
      gate_(hello.viewer, hall.recorder),
      sender_(viewer_link(carrier, hello.round_trip)) {
  feed_.set_keyed(hello.handed_over ||
                  (hello.keyed_in != SessionId{} && hello.keyed_in == hall.stream.session));
  gate_.hear(hello.report);
  // Twice, because the viewer ignores pieces until it has been welcomed.
  notify(now);
  on_hello_again();
  replan(now);
}

void Seat::on_feedback(Instant now, const wire::Feedback& feedback) {
  const std::uint32_t freezes = gate_.report().freezes;
  if (!gate_.hear(feedback.report)) return;
  if (feedback.report.settled) watched_at_ = now;
  if (feedback.report.freezes > freezes) {
    ++hall_.freezes;
    froze_at_ = now;
  }
  sender_.on_arrivals(now, hall_.stream.clock.at(now), feedback.arrivals);
  replan(now);
}

void Seat::send_sound(Instant now, ByteView message) {
  if (now - sender_.reached_at() < 2s) send(message, {});
}

void Seat::serve(Instant now) {
  notify(now);
  sender_.send(now, *this);
}

Instant Seat::deadline() const {
  return std::min({next_notice_at_, sender_.last_sent_at() + kKeepAlive, sender_.deadline()});
}

void Seat::notify(Instant now) {
  const Stream& stream = hall_.stream;
  wire::Notice notice{.relay = hall_.relay,
                      .keyed_in = feed_.is_keyed() ? stream.session : SessionId{},
                      .epoch = stream.cache.epoch(),
                      .source = stream.bulletin.source,
                      .source_now = stream.clock.at(now),
                      .round_trip = path().round_trip(),
                      .quiet = now - stream.heard_at > kQuietAfter || stream.session == SessionId{},
                      .cut_off = stream.is_cut_off(now),
                      .draining = hall_.draining,
                      .too_slow = feed_.is_too_slow(),
                      .member = member_};
  const bool is_news = standing(notice) != standing(told_);
  const bool is_idle = now >= sender_.last_sent_at() + kKeepAlive && sender_.deadline() > now;
  if (!is_news && !is_idle && now < next_notice_at_) return;
  told_ = notice;
  if (is_news) news_until_ = now + kNewsRepeated;
  next_notice_at_ = now + (now < news_until_ ? kKeepAlive : kNoticeInterval);
  if (now >= next_offers_at_ || notice.draining) {
    next_offers_at_ = now + kOffersInterval;
    notice.offers = hall_.directory.pick(3, hall_.relay);
  }
  notice.sequence = sender_.number_message(now);
  notice.echo = sender_.echo();
  send(wire::write(notice).view(), {});
}

void Seat::on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) {
  const FrameHeader& header = frame.header();
  invariant(gate_.is_open_to(header), "a transfer is cancelled when the gate shuts");
  if (is_repair) hall_.repair_bytes += bytes;
  hall_.recorder.record({.kind = EventKind::kSent,
                         .viewer = viewer_,
                         .epoch = header.epoch,
                         .frame = header.id,
                         .frame_kind = header.kind,
                         .bytes = static_cast<std::uint32_t>(bytes)});
}

void Seat::send(ByteView head, ByteView body) {
  hall_.sent_bytes += head.size() + body.size();
  ++hall_.sent_messages;
  hall_.host.send_to_viewer(connection_, head, body);
}

Visit Seat::visit(Instant now, VisitEnd end) const {
  return {.viewer = viewer_,
          .connection = connection_,
          .carrier = carrier_,
          .length = now - admitted_at_,
          .round_trip = path().round_trip(),
          .loss = path().loss(),
          .freezes = gate_.report().freezes - freezes_before_,
          .end = end};
}

}  // namespace holdfast
