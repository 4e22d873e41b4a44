#include "core/viewer/failover/diagnosis.h"

#include "core/viewer/alarm.h"
#include "core/viewer/failover/link.h"
#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

using enum Diagnosis;

constexpr Duration kCatchingUp = 1s;
// By then a request would only be granted as the blackout ends, beside the feeder's own frames.
constexpr Duration kLongBlackout = 1s;
// Between two pieces of a key, in a link that a whole building's keys fill.
constexpr Duration kLongestKeyPause = 700ms;

class Examination {
 public:
  Examination(Instant now, const Symptoms& symptoms)
      : now_(now), symptoms_(symptoms), own_queue_at_(symptoms.own_queue_at) {}

  Finding finding() {
    const Diagnosis found = diagnosis();
    const Step step = step_for(found);
    return {.diagnosis = found, .step = step, .holds_until = alarm_.at(), .own_queue_at = own_queue_at_};
  }

 private:
  Diagnosis diagnosis() {
    if (symptoms_.need == Need::kNothing) return kWell;
    if (is_before(symptoms_.refusal.retry_at)) return kRefused;
    if (!symptoms_.feeder) return kUnseated;
    if (makes_do()) return kNoRoomElsewhere;
    const bool wants_speed = feeder().has_stream && !feeder().is_giving_up;
    if (wants_speed && is_own_link_late()) return kOwnQueue;
    if (wants_speed && awaits_key()) return kAwaitedKey;
    if (is_long_blackout()) return kBlackout;
    if (!feeder().has_stream) return kStarvedRelay;
    if (wants_speed && may_be_hiccup()) return kHiccup;
    if (is_served()) return wants_speed ? kSlowRelay : kMove;
    return wants_speed && may_be_queued() ? kQueuedRelay : kLostRelay;
  }

  Step step_for(Diagnosis found) {
    switch (found) {
      case kWell:
      case kNoRoomElsewhere:
        return {Ask::kNobody, false};
      case kRefused:
        return {symptoms_.refusal.knows_of_seat ? Ask::kAnySpare : Ask::kNobody,
                symptoms_.refusal.has_lost_place};
      case kOwnQueue:
      case kAwaitedKey:
        return {Ask::kOwnRelay, is_told_where_to_move()};
      case kUnseated:
      case kStarvedRelay:
        return {Ask::kAnySpare, true};
      case kBlackout:
      case kHiccup:
        return {Ask::kOwnRelay, has_turn_to_dial()};
      case kMove:
        return {has_turn() ? Ask::kAnySpare : Ask::kOwnRelay, has_turn_to_dial()};
      case kSlowRelay:
        return {has_turn() ? Ask::kProvenSpare : Ask::kOwnRelay, has_turn_to_dial()};
      case kQueuedRelay:
        return {Ask::kPromptSpare, has_turn_to_dial()};
      case kLostRelay:
        // Its search for spares in a full fleet may have used up its turns.
        return {Ask::kAnySpare, symptoms_.is_sent_on || has_turn_to_dial()};
    }
    return {};
  }

  bool makes_do() {
    return feeder().has_stream && is_before(feeder().full_until) &&
           is_before(std::min(feeder().heard_at + Link::kSilence, feeder().served_at + Link::kPatience));
  }

  // Every spare is as late as the feeder, or was so a moment ago, and the feeder has yet to catch up.
  bool is_own_link_late() {
    if (!is_served() && !may_be_queued()) return false;
    if (symptoms_.are_spares_late) own_queue_at_ = now_;
    return is_before(own_queue_at_ + kCatchingUp);
  }

  // It has no gap left to end, and a second relay would send the same key into the same link.
  bool awaits_key() {
    return symptoms_.crowding != Crowding::kFew && symptoms_.has_watched &&
           now_ - symptoms_.displayed_at > wire::kAlwaysReplayed &&
           is_before(feeder().key_piece_at + kLongestKeyPause);
  }

  [[nodiscard]] bool is_long_blackout() const {
    return symptoms_.crowding != Crowding::kFew && now_ - symptoms_.heard_at > kLongBlackout &&
           is_blackout(now_, symptoms_.heard_at, feeder().round_trip);
  }

  // A tight fleet outwaits it, for as long as a spare could still end the gap before it is a freeze.
  bool may_be_hiccup() {
    const Duration patience = std::min<Duration>(150ms, 270ms - 2 * symptoms_.spare_round_trip);
    return symptoms_.crowding == Crowding::kTight && symptoms_.has_watched &&
           is_before(feeder().stalled_at + patience);
  }

  bool is_served() {
    return is_before(std::min(feeder().heard_at + Link::kStall, feeder().served_at + 2 * Link::kStall));
  }

  // Behind a long queue, the feeder may be silent for as long while it is well.
  bool may_be_queued() {
    const Instant served_at = feeder().served_at;
    const Duration lag = served_at - std::max(feeder().answered_at, served_at - Link::kPatience);
    return lag > Link::kSilence && is_before(served_at + lag);
  }

  [[nodiscard]] bool is_told_where_to_move() const {
    return symptoms_.need == Need::kMove && symptoms_.is_sent_on;
  }

  bool has_turn() { return !is_before(symptoms_.next_try_at); }

  // A feeder that stutters is waited for, but not one whose answers had brought no picture either.
  bool has_turn_to_dial() {
    // The request that brought the offer has paid for this dial, or requests would use up every turn.
    if (is_told_where_to_move()) return true;
    const Instant served_at = feeder().served_at;
    const Instant given_up_at = std::clamp(symptoms_.displayed_at + Link::kPatience,
                                           served_at + Link::kSilence, served_at + Link::kPatience);
    return !is_before(std::min(symptoms_.next_try_at, given_up_at));
  }

  bool is_before(Instant at) { return !alarm_.reached(now_, at); }
  [[nodiscard]] const Symptoms::Feeder& feeder() const { return symptoms_.feeder.value(); }

  Instant now_;
  const Symptoms& symptoms_;
  Instant own_queue_at_;
  Alarm alarm_{kNever};
};

}  // namespace

Finding diagnose(Instant now, const Symptoms& symptoms) {
  return Examination(now, symptoms).finding();
}

bool is_blackout(Instant at, Instant heard_at, Duration round_trip) {
  return heard_at < at - round_trip - Link::kSilence;
}

}  // namespace holdfast::inline core
