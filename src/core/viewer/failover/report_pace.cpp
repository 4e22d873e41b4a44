#include "core/viewer/failover/report_pace.h"

#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kFirstRepeat = 4ms;
constexpr Duration kProbeSpacing = 10ms;
constexpr Duration kFirstDoubt = 30ms;
constexpr std::ptrdiff_t kManyInFlight = 9;

}  // namespace

void ReportPace::on_needless_piece(Instant now) {
  if (now - sent_at_ > kProbeSpacing) request(now + kProbeSpacing);
}

void ReportPace::on_leaf(Instant now) {
  if (repeats_ > 0) return;
  timer_.on_sent();
  request(std::max(sent_at_ + wire::kIdleReport, now + kProbeSpacing));
}

void ReportPace::on_end_of_pause(Instant now) {
  urgent_at_ = now;
  announce(now, 1);
}

void ReportPace::announce(Instant now, int repeats) {
  request(now);
  repeats_ = repeats;
  repeat_wait_ = kFirstRepeat;
}

void ReportPace::on_sent(Instant now) {
  timer_.on_sent();
  sent_at_ = sent_[sent_count_++ % sent_.size()] = now;
  if (repeats_ == 0) return request(now + wire::kIdleReport);
  --repeats_;
  request(now + repeat_wait_);
  repeat_wait_ *= 3;
}

// Some 22 unanswered messages shut a browser's congestion window until long after an outage has ended. So the
// longer the relay has not answered, the less often it is told, at a pace that lasts for 1.4 s.
// A far viewer may have half of them in flight before anything is late, and so slows down sooner and further.
Instant ReportPace::due(const Hearing& hearing) const {
  const Duration overdue = sent_at_ - std::max(hearing.answer_due_at, hearing.woken_at);
  if (overdue < kFirstDoubt || sent_at_ < urgent_at_ + kProbeSpacing) return timer_.due();
  if (overdue > 1500ms) return sent_at_ + 300ms;
  const auto in_flight = std::ranges::count_if(sent_, [&](Instant at) {
    return at > hearing.answered_at && at <= hearing.answer_due_at + kFirstDoubt;
  });
  if (in_flight >= kManyInFlight && hearing.has_window)
    return sent_at_ + std::min<Duration>((overdue + hearing.round_trip) * 2 / 5, 250ms);
  if (overdue < 80ms) return timer_.due();
  return sent_at_ + std::min<Duration>((overdue + hearing.round_trip) / 4, 150ms);
}

}  // namespace holdfast::inline core
