#include "core/viewer/playout/time_shift.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// From here on the gate holds most of a step back for longer than the longest live delay.
constexpr Duration kLongRoundTrip = 270ms;
// From here on the spine falls behind between two keys.
constexpr Duration kOutrunRoundTrip = 340ms;
// Relays keep no older inner frames.
constexpr Duration kLongestForDistance = 4600ms;
// Longer than a key's own queue lasts.
constexpr Duration kTimeToBeFar = 3s;
constexpr std::size_t kSamplesToBeFar = 30;

constexpr double kThinBytesPerSecond = 1.6e6 / 8;
constexpr double kLongestBurstBytes = 32'000;
// Any quick link would have shown itself by so large a frame.
constexpr std::size_t kTellingBytes = 64'000;
// Longer than a dip. TCP is slow on any lossy link, and most viewers soon leave it.
constexpr Duration kTimeToBeThin = 8s;
constexpr Duration kTimeToBeThinOnTcp = 30s;
constexpr Duration kOutOfStep = 1500ms;
// In hand for the next slide.
constexpr Duration kThinReserve = 2500ms;
// A spine step, after which the picture would stand while the sound went on.
constexpr Duration kLeastReserve = 400ms;
constexpr Duration kLeastForSpeed = 4s;
constexpr Duration kLongestForSpeed = 20s;
// Half as fast as sound can be stretched.
constexpr int kTimeToGain = 200;

// The last leaf of a step waits four round trips for its references, and one of those may need a resend.
Duration needed_at(Duration round_trip) {
  if (round_trip < kLongRoundTrip) return {};
  const Duration behind_key = 10 * std::max(round_trip - kOutrunRoundTrip, Duration{});
  return std::min(5 * round_trip - 200ms + behind_key, kLongestForDistance);
}

}  // namespace

TimeShift::TimeShift() : thin_link_(kThinBytesPerSecond, kLongestBurstBytes) {}

void TimeShift::on_handshake(Duration took, Carrier carrier) {
  handshake_trip_ = std::min(handshake_trip_, took / (carrier == Carrier::kWebTransport ? 2 : 3));
}

// A lost packet or a queue can lengthen a handshake or an answer, but hardly both by the same.
bool TimeShift::is_far(Instant now) const {
  if (handshake_trip_ >= kLongRoundTrip && std::chrono::abs(handshake_trip_ - round_trip_) < round_trip_ / 8)
    return true;
  return handshake_trip_ >= kLongRoundTrip * 2 / 3 && samples_ >= kSamplesToBeFar &&
         now >= first_timed_at_ + kTimeToBeFar;
}

void TimeShift::on_round_trip(Instant now, Duration at_most) {
  round_trip_ = std::min(round_trip_, at_most);
  ++samples_;
  first_timed_at_ = std::min(first_timed_at_, now);
  const Duration passed = now - std::exchange(timed_at_, now);
  if (for_distance_ == Duration{} && !is_far(now)) return;
  // A small change is followed slowly, since the sound would skip.
  const Duration needed = needed_at(round_trip_);
  for_distance_ =
      needed < for_distance_ / 2 ? needed : std::max(needed, for_distance_ - passed / kTimeToGain);
}

void TimeShift::on_piece(Instant now, std::size_t bytes, Carrier carrier) {
  if (std::exchange(carrier_, carrier) != carrier || first_piece_at_ == kNever) {
    first_piece_at_ = now;
    has_had_large_frame_ = false;
  }
  is_quick_ = is_quick_ || !thin_link_.try_spend(now, static_cast<double>(bytes));
}

void TimeShift::on_step(Instant now, std::size_t bytes, Duration lateness) {
  has_had_large_frame_ = has_had_large_frame_ || bytes >= kTellingBytes;
  const Duration patience = carrier_ == Carrier::kWebSocket ? kTimeToBeThinOnTcp : kTimeToBeThin;
  const bool is_thin = has_had_large_frame_ && now - patience >= first_piece_at_ && lateness > kOutOfStep;
  if (is_quick_ || (for_speed_ == Duration{} && !is_thin)) return;
  earliness_.add(now, -lateness);
  const Duration enough = std::clamp(kThinReserve - earliness_.value(), kLeastForSpeed, kLongestForSpeed);
  const Duration passed = now - std::exchange(stepped_at_, now);
  if (for_speed_ < lateness + kLeastReserve) {
    for_speed_ = enough;
  } else if (for_speed_ > enough) {
    for_speed_ = std::max(enough, for_speed_ - passed / kTimeToGain);
  }
}

}  // namespace holdfast::inline core
