#include "transport/srt/call_copies.h"

#include <algorithm>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Until a call is this old, one encoder's refusal ends it. Later it is the lecture, which the other carries.
constexpr Duration kNewCall = 3s;
// Time for the encoders that a call has started to answer.
constexpr Duration kLongestOpening = 4s;

}  // namespace

CallCopies::CallCopies(CopiedCall call) : call_(std::move(call)), called_at_(monotonic_now()) {
  start_anew();
  if (call_.started_wall_us == 0 || call_.started_wall_us > started_wall_us_) return;
  started_at_ -= Duration(started_wall_us_ - call_.started_wall_us);
  started_wall_us_ = call_.started_wall_us;
}

void CallCopies::start_anew() {
  const std::scoped_lock lock(mutex_);
  started_wall_us_ = wall_us_now();
  started_at_ = monotonic_now();
}

CallStart CallCopies::start() {
  const std::scoped_lock lock(mutex_);
  // In whole seconds, since an encoder of 0.6.0 knows a call that it has turned away only by the whole name.
  const auto age = [now = monotonic_now()](Instant then) {
    return std::chrono::floor<std::chrono::seconds>(now - then);
  };
  return {started_wall_us_, age(started_at_), age(called_at_), call_.latency};
}

bool CallCopies::has_lapsed() const {
  return !is_taken() && monotonic_now() - std::max(heard_at_, called_at_) >= kLongSilence;
}

void CallCopies::aim_at(std::span<const EncoderInlet> inlets) {
  if (has_lapsed() &&
      (!call_.kind.is_page() || monotonic_now() - std::max(heard_at_, called_at_) >= kPlaceIsKept))
    start_anew();
  for (EncoderCopy& copy : copies_) {
    if (std::ranges::none_of(inlets,
                             [&](const EncoderInlet& inlet) { return copy.is_aimed_at(inlet.address); }))
      copy.aim_at(std::nullopt);
  }
  for (const EncoderInlet& inlet : inlets) {
    if (std::ranges::any_of(copies_,
                            [&](const EncoderCopy& copy) { return copy.is_aimed_at(inlet.address); }))
      continue;
    const auto idle = std::ranges::find_if(copies_, &EncoderCopy::is_idle);
    (idle == copies_.end() ? copies_.emplace_back(call_, [this] { return start(); }) : *idle)
        .aim_at(inlet, /*is_late=*/heard_at_ != kLongAgo);
  }
}

void CallCopies::put(ByteView bytes) {
  const Instant now = monotonic_now();
  if (std::exchange(heard_at_, now) < now - EncoderCopy::kLongestWait) resumed_at_ = now;
  if (!copies_.empty()) first_copied_at_ = std::min(first_copied_at_, now);
  // An encoder that joined with old bytes would play behind the other. That is worth it only for a hall's
  // first key, since a page makes one when it is asked.
  if (is_taken()) first_taken_at_ = std::min(first_taken_at_, now);
  const Duration opening =
      first_taken_at_ > now - EncoderCopy::kLongestWait ? kLongestOpening : EncoderCopy::kLongestWait;
  const bool is_opening = !call_.kind.is_page() && now - resumed_at_ <= opening;
  for (EncoderCopy& copy : copies_) copy.put(bytes, is_opening ? opening : 0s);
}

std::vector<Bytes> CallCopies::take_replies() {
  std::vector<Bytes> replies;
  for (EncoderCopy& copy : copies_) {
    if (Bytes reply = copy.take_reply(); !reply.empty()) replies.push_back(std::move(reply));
  }
  return replies;
}

bool CallCopies::take_need_of_key() {
  return std::ranges::count_if(copies_, &EncoderCopy::take_gap) > 0;
}

std::vector<EncoderInlet> CallCopies::takers() const {
  std::vector<EncoderInlet> takers;
  for (const EncoderCopy& copy : copies_) {
    const std::optional<EncoderInlet> inlet = copy.inlet();
    if (inlet && copy.state() == EncoderCopy::State::kTaken) takers.push_back(*inlet);
  }
  return takers;
}

bool CallCopies::is_turned_away() const {
  return is_any(EncoderCopy::State::kTurnedAway) &&
         (!is_taken() || monotonic_now() - first_copied_at_ < kNewCall);
}

bool CallCopies::is_any(EncoderCopy::State state) const {
  return std::ranges::find(copies_, state, &EncoderCopy::state) != copies_.end();
}

}  // namespace holdfast::inline transport
