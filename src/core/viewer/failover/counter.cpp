#include "core/viewer/failover/counter.h"

#include <utility>

#include "core/viewer/failover/contact_book.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kLongestAnswer = 1s;
// For a relay to tell its parent that it has let a member go.
constexpr Duration kReportTakes = 150ms;

}  // namespace

bool Counter::Tenure::is_at(const Link& link) const {
  return number != 0 && is_same_relay(contact, link.contact);
}

void Counter::poll(Instant now, std::uint64_t next_report) {
  current_.answered_at = answered_at();
  if (current_.number != 0 && left_.number != 0 && alarm_.reached(now, left_counts_until_)) left_ = {};
  const Link* feeder = links_.feeder();
  // Only while another relay answers is it known that a silence is not the viewer's own link, or a queue on
  // it.
  const bool has_witness =
      feeder != nullptr && feeder->answers(now) && now - feeder->seat.arrivals.answered_at() < kLongestAnswer;
  if (!has_witness || is_able(now)) able_at_ = now;
  if (!has_witness || is_at(*feeder)) return;
  const bool is_draining = has_handover();
  // One that has not begun to send a key has nothing to lose.
  // Nor has one that cannot have counted the viewer, and went by an earlier relay's handover.
  const bool keeps_handover = !is_draining && drained_.number != 0 && current_.is_catching_up;
  const bool is_unearned =
      (keeps_handover || (!is_keyed() && drained_.number == 0)) &&
      !links_.any([&](const Link& link) { return is_at(link) && link.seat.key_piece_at != kLongAgo; });
  const bool is_over = is_draining || is_unearned || alarm_.reached(now, able_at_ + Link::kPatience);
  if (current_.number != 0 && (!is_over || feeder->is_giving_up())) return;
  // A key that came before that relay's loss would not be the one that the loss demands. So the next tenure
  // waits until it has said that it counts the viewer no more, or has had time to notice that the viewer
  // trails.
  if (current_.number != 0 && !is_draining && !is_unearned && !current_.is_catching_up) {
    left_ = {.contact = std::exchange(current_, {}).contact, .number = next_report};
    left_counts_until_ = now + Link::kPatience + kReportTakes;
  }
  if (left_.number != 0 && !left_.is_at(*feeder) && !alarm_.reached(now, left_counts_until_)) return;
  const Tenure former = keeps_handover ? drained_ : current_;
  move_to(now, *feeder, next_report);
  if (!is_draining && !keeps_handover) return;
  // It may go on counting the viewer, and must not begin to, since the new counter could be lost meanwhile.
  drained_ = former;
  drained_.is_catching_up = true;
}

// One that is being asked for a seat does not say how it stands.
bool Counter::is_able(Instant now) {
  return links_.any([&](const Link& link) {
    // Its silence does not begin anew when the viewer gives up its seat there.
    const Instant silent_from =
        std::min(link.silent_from(), link.heard_at + link.round_trip + Link::kSilence);
    return is_at(link) && link.state != Link::State::kDialing && !alarm_.reached(now, silent_from) &&
           (link.state == Link::State::kAsking || !current_.standing.cut_off);
  });
}

bool Counter::has_handover() const {
  return current_.standing.handover.proof != 0 && (is_keyed() || current_.has_key);
}

Instant Counter::answered_at() const {
  Instant last = current_.answered_at;
  for (const Link& link : links_.all()) {
    if (!is_at(link)) continue;
    const bool is_seated = link.state == Link::State::kSeated;
    last = std::max(last, is_seated ? link.seat.arrivals.answered_at() : link.replied_at);
  }
  return last;
}

void Counter::move_to(Instant now, const Link& link, std::uint64_t number) {
  current_ = {.contact = link.contact, .number = number};
  drained_ = left_ = {};
  able_at_ = now;
}

void Counter::on_key_piece(Instant now, const Link& link, std::uint64_t next_report) {
  if (is_at(link)) return;
  // The key must not be whole before the old relay has let go, or its loss could demand another.
  Tenure left = std::exchange(left_, {});
  if (!current_.is_catching_up) {
    left = {.contact = current_.contact, .number = next_report};
    held_until_ = left_counts_until_ = answered_at() + Link::kPatience + kReportTakes;
  }
  move_to(now, link, next_report);
  if (left.is_at(link)) {
    held_until_ = kLongAgo;
  } else {
    left_ = left;
  }
}

void Counter::on_let_go(Instant now) {
  left_counts_until_ = std::min(left_counts_until_, now + kReportTakes);
  held_until_ = std::min(held_until_, left_counts_until_);
}

void Counter::on_live() {
  const bool has_earned_it = current_.number != 0 && (current_.has_key || is_keyed());
  if (has_earned_it && std::exchange(current_.is_catching_up, false)) current_.standing.handover = {};
}

void Counter::on_notice(Instant now, const Link& link, const wire::Notice& notice) {
  if (left_.is_at(link) && !notice.keyed) on_let_go(now);
  if (!is_at(link)) return;
  current_.standing = {.handover = current_.is_catching_up ? notice.handover : wire::Handover{},
                       .cut_off = notice.cut_off,
                       .keyed = notice.keyed,
                       .member = notice.member};
  if (notice.member) drained_ = {};
}

void Counter::on_wait_ack(Instant now, const Link& link, const wire::WaitAck& ack) {
  if (left_.is_at(link) && ack.hello >= left_.number && !ack.member) on_let_go(now);
  if (drained_.is_at(link) && ack.handover.at > drained_.standing.handover.at)
    drained_.standing.handover = ack.handover;
  if (!is_at(link) || links_.is_at_seat(link) || ack.hello < current_.number) return;
  // One that is back from a silence has as long again to get through to the encoder.
  if (!current_.standing.cut_off) able_at_ = now;
  current_.standing = ack;
  current_.standing.padding = {};
  if (ack.member) drained_ = {};
  // Only a relay that feeds the viewer can send it a key.
  if (!ack.keyed) current_ = {};
}

void Counter::describe(Instant now, const Link& link, wire::ViewerReport& report) const {
  report.tenure = is_at(link) ? current_.number : drained_.is_at(link) ? drained_.number : 0;
  // Its counter may have restarted, and forgotten the key.
  const bool shows_own = link.state == Link::State::kAsking && current_.is_catching_up && has_handover();
  if (is_at(link)) report.handover = (shows_own ? current_ : drained_).standing.handover;
  report.catching_up = report.tenure != 0 && (is_at(link) ? current_ : drained_).is_catching_up;
  report.member = is_member();
  report.is_held = now < held_until(link);
}

}  // namespace holdfast::inline core
