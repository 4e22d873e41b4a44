#include "transport/srt/call_copies.h"

#include <algorithm>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline transport {
namespace {

// Until a call is this old, one encoder's refusal ends it. Later it is the lecture, which the other carries.
constexpr Duration kNewCall = 3s;
// Time for the encoders that a call has started to answer.
constexpr Duration kLongestOpening = 4s;
constexpr Duration kQueueIsGoneAfter = 30s;

}  // namespace

CallCopies::CallCopies(CopiedCall call) : call_(std::move(call)), called_at_(monotonic_now()) {
  start_anew();
  place_.presenter = call_.lecture + (call_.kind.is_page() ? std::to_string(call_.kind.page_run)
                                                           : format_ip(call_.presenter));
  const auto [kept, is_recalled] =
      call_.places == nullptr ? CallPlaces::Claim{} : call_.places->claim(place_.started, place_.presenter);
  if (kept == 0 || kept > place_.started) return;
  started_at_ -= Duration(place_.started - kept);
  place_.started = kept;
  // After any other break, this may be the next lecture's presenter at the same desk.
  if (is_recalled) first_called_at_ = started_at_;
}

CallCopies::~CallCopies() {
  const Instant now = monotonic_now();
  notice_own_stall(now);
  keep_place(now);
  if (call_.places != nullptr && !may_be_broken(now)) call_.places->give_up(place_);
  if (has_hung_up_.value_or(false)) std::ranges::for_each(copies_, &EncoderCopy::end_with_goodbye);
}

Duration CallCopies::silence(Instant now) const {
  return now - std::max({heard_at_, called_at_, woken_at_});
}

// A goodbye comes just after the last bytes. So does the end of a call that gave up during a stall.
bool CallCopies::may_be_broken(Instant now) const {
  if (has_hung_up_) return !*has_hung_up_;
  return call_.kind.is_page() || heard_at_ < now - kSilenceOfABreak || woken_at_ > now - kLongSilence;
}

void CallCopies::notice_own_stall(Instant now) {
  const Duration stall = now - std::exchange(awake_at_, now);
  if (stall > kSilenceOfABreak) woken_at_ = now;
  if (stall > kPlaceIsKept) start_anew();
}

void CallCopies::keep_place(Instant now) {
  if (has_lapsed()) {
    if (!call_.kind.is_page() || silence(now) >= kPlaceIsKept) start_anew();
  } else if (call_.places != nullptr) {
    if (const std::uint64_t old = std::exchange(noted_start_, place_.started); old != place_.started)
      call_.places->give_up({place_.presenter, old});
    call_.places->note(wall_us_now(), place_, may_be_broken(now));
  }
}

void CallCopies::start_anew() {
  const std::scoped_lock lock(mutex_);
  place_.started = wall_us_now();
  started_at_ = monotonic_now();
}

CallStart CallCopies::start() {
  const std::scoped_lock lock(mutex_);
  // In whole seconds, since an encoder of 0.6.0 knows a call that it has turned away only by the whole name.
  const auto age = [now = monotonic_now()](Instant then) {
    return std::chrono::floor<std::chrono::seconds>(now - then);
  };
  CallStart start{place_.started, age(started_at_), age(first_called_at_), call_.latency};
  // A call that has outlasted this host's restart may have begun anew with a queue.
  const Instant now = monotonic_now();
  if (const auto backlog = backlog_.backlog(now);
      backlog && (first_called_at_ == called_at_ || called_at_ < now - kQueueIsGoneAfter))
    start.backlog = *backlog + EncoderCopy::kLongestWait;
  return start;
}

bool CallCopies::has_lapsed() const {
  return !is_taken() && silence(monotonic_now()) >= kLongSilence;
}

void CallCopies::aim_at(std::span<const EncoderInlet> inlets) {
  const Instant now = monotonic_now();
  notice_own_stall(now);
  keep_place(now);
  for (EncoderCopy& copy : copies_) {
    if (std::ranges::none_of(inlets,
                             [&](const EncoderInlet& inlet) { return copy.is_aimed_at(inlet.address); }))
      copy.aim_at(std::nullopt);
  }
  for (const EncoderInlet& inlet : inlets) {
    if (std::ranges::any_of(copies_,
                            [&](const EncoderCopy& copy) { return copy.is_aimed_at(inlet.address); }))
      continue;
    auto idle = std::ranges::find_if(copies_, &EncoderCopy::is_idle);
    // With no room for its thread, the next call tries again.
    const auto add = [&] { idle = copies_.emplace(idle, call_, [this] { return start(); }); };
    if (idle != copies_.end() || try_to_start(add))
      idle->aim_at(inlet, /*is_late=*/call_.has_begun || heard_at_ != kLongAgo);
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
  {
    const std::scoped_lock lock(mutex_);
    backlog_.put(now, bytes, is_opening);
  }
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
