#include "core/relay/admission/lending.h"

#include <algorithm>

namespace holdfast::inline core {
namespace {

// A frame that is missing for so many others will not come in time to matter.
constexpr std::size_t kMostWaiting = 30;

}  // namespace

double Lending::speed() const {
  if (at_ < held_back_until_) return 1;
  const std::int64_t unbooked = room_ - total_.held;
  const std::int64_t busy = std::max<std::int64_t>(std::max<std::int64_t>(unbooked, 0) + busy_lendable_, 1);
  return std::max(1.0, static_cast<double>(unbooked + total_.lendable) / static_cast<double>(busy));
}

void Lending::advance(Instant now) {
  for (double left = to_seconds(now - at_); left > 0 && !busy_.empty();) {
    const auto [done, line] = *busy_.begin();
    const double pace = speed();
    const double needed = (done - served_) / pace;
    served_ = needed > left ? served_ + left * pace : done;
    if (needed <= left) line->leave_busy();
    left -= needed;
  }
  at_ = std::max(at_, now);
}

Lending::Line::~Line() {
  post(link_.at_, {});
  leave_busy();
}

void Lending::Line::leave_busy() {
  if (!busy_) return;
  link_.busy_.erase(*busy_);
  link_.busy_lendable_ -= stake_.lendable;
  busy_.reset();
}

void Lending::Line::post(Instant now, Stake stake) {
  link_.advance(now);
  link_.total_.held += stake.held - stake_.held;
  link_.total_.lendable += stake.lendable - stake_.lendable;
  if (busy_) link_.busy_lendable_ += stake.lendable - stake_.lendable;
  stake_ = stake;
}

void Lending::Line::on_frame(Instant now, const FrameHeader& header, Duration takes) {
  link_.advance(now);
  const double done = (busy_ ? (*busy_)->first : link_.served_) + to_seconds(takes);
  leave_busy();
  busy_ = link_.busy_.emplace(done, this);
  link_.busy_lendable_ += stake_.lendable;
  // Each run of an encoder has its own count.
  if (header.epoch != epoch_ || term_of(header.id) > term_) {
    epoch_ = header.epoch;
    term_ = term_of(header.id);
    next_serial_ = header.serial;
    waiting_.clear();
    carried_ = {};
  }
  if (term_of(header.id) == term_ && header.serial >= next_serial_)
    waiting_[header.serial] = {header.id, done};
  if (waiting_.size() > kMostWaiting) {
    waiting_.erase(waiting_.begin());
    next_serial_ = waiting_.begin()->first;
  }
}

// A frame that has yet to arrive will take its time too, so nothing after it counts.
FrameId Lending::Line::carried(Instant now, Duration ahead) {
  link_.advance(now);
  const double served = link_.served_ + to_seconds(ahead);
  for (auto next = waiting_.begin();
       next != waiting_.end() && next->first == next_serial_ && next->second.done <= served;
       next = waiting_.erase(next), ++next_serial_)
    carried_ = next->second.id;
  return carried_;
}

}  // namespace holdfast::inline core
