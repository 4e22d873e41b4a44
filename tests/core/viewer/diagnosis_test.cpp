#include "core/viewer/failover/diagnosis.h"

#include <gtest/gtest.h>

#include <functional>

namespace holdfast {
namespace {

using enum Diagnosis;

constexpr Instant kNow = Instant{} + 100s;

// Its feeder fell silent 100 ms ago, and a spare answers.
Symptoms sudden_silence() {
  return {.need = Need::kFrames,
          .feeder = Symptoms::Feeder{.round_trip = 20ms,
                                     .heard_at = kNow - 100ms,
                                     .answered_at = kNow - 120ms,
                                     .served_at = kNow - 100ms,
                                     .stalled_at = kNow},
          .has_watched = true,
          .displayed_at = kNow - 10ms,
          .heard_at = kNow,
          .spare_round_trip = 20ms};
}

using Change = std::function<void(Symptoms&)>;

Change served_ago(Duration span, Duration lag = 20ms) {
  return [=](Symptoms& symptoms) {
    symptoms.feeder->heard_at = symptoms.feeder->served_at = kNow - span;
    symptoms.feeder->answered_at = kNow - span - lag;
    symptoms.feeder->stalled_at = std::min(kNow, kNow - span + 100ms);
    symptoms.displayed_at = kNow - span;
  };
}

Change among(Crowding crowding) {
  return [=](Symptoms& symptoms) { symptoms.crowding = crowding; };
}

const Change kIsWell = [](Symptoms& each) { each.need = Need::kNothing; };
const Change kHasNoSeat = [](Symptoms& each) { each = {.need = Need::kSeat}; };
const Change kHoldsRefusal = [](Symptoms& each) { each.refusal.retry_at = kNow + 2s; };
const Change kKnowsOfSeat = [](Symptoms& each) { each.refusal.knows_of_seat = true; };
const Change kHasLostPlace = [](Symptoms& each) { each.refusal.has_lost_place = true; };
const Change kOthersAreFull = [](Symptoms& each) { each.feeder->full_until = kNow + 2s; };
const Change kSparesAreLate = [](Symptoms& each) { each.are_spares_late = true; };
const Change kHearsNobody = [](Symptoms& each) { each.heard_at = each.feeder->heard_at; };
const Change kFeederIsStarved = [](Symptoms& each) { each.feeder->has_stream = false; };
const Change kSpareIsFar = [](Symptoms& each) { each.spare_round_trip = 140ms; };
const Change kHasTriedMuch = [](Symptoms& each) { each.next_try_at = kNow + 4s; };
const Change kIsSentOn = [](Symptoms& each) { each.is_sent_on = true; };
const Change kIsAskedToLeave = [](Symptoms& each) {
  each.need = Need::kMove;
  each.feeder->is_giving_up = true;
};
const Change kIsInKey = [](Symptoms& each) { each.feeder->key_piece_at = each.feeder->heard_at; };
const Change kIsLongDark = [](Symptoms& each) { each.displayed_at = kNow - 12s; };
const Change kInCrowd = among(Crowding::kCrowd);
const Change kInTightFleet = among(Crowding::kTight);
const Change kIsServed = served_ago(10ms);

Symptoms with(const std::vector<Change>& changes) {
  Symptoms symptoms = sudden_silence();
  for (const Change& change : changes) change(symptoms);
  return symptoms;
}

struct Row {
  std::vector<Change> changes;
  Diagnosis diagnosis;
  Ask ask;
  bool may_dial;
};

const std::vector<Row> kTable{
    {{kIsWell}, kWell, Ask::kNobody, false},
    {{kHasNoSeat}, kUnseated, Ask::kAnySpare, true},
    {{kHasNoSeat, kHoldsRefusal}, kRefused, Ask::kNobody, false},
    {{kHasNoSeat, kHoldsRefusal, kKnowsOfSeat}, kRefused, Ask::kAnySpare, false},
    {{kHasNoSeat, kHoldsRefusal, kHasLostPlace}, kRefused, Ask::kNobody, true},

    {{}, kLostRelay, Ask::kAnySpare, true},
    {{kInCrowd}, kLostRelay, Ask::kAnySpare, true},
    {{kHasTriedMuch}, kLostRelay, Ask::kAnySpare, false},
    {{kHasTriedMuch, kIsSentOn}, kLostRelay, Ask::kAnySpare, true},
    {{kHasTriedMuch, served_ago(1500ms)}, kLostRelay, Ask::kAnySpare, true},
    {{kSparesAreLate}, kLostRelay, Ask::kAnySpare, true},

    {{kInTightFleet}, kHiccup, Ask::kOwnRelay, true},
    {{kInTightFleet, served_ago(250ms)}, kLostRelay, Ask::kAnySpare, true},
    {{kInTightFleet, kSpareIsFar}, kLostRelay, Ask::kAnySpare, true},
    {{kInTightFleet, kFeederIsStarved}, kStarvedRelay, Ask::kAnySpare, true},

    {{kIsServed}, kSlowRelay, Ask::kProvenSpare, true},
    {{kIsServed, kHasTriedMuch}, kSlowRelay, Ask::kOwnRelay, false},
    {{kIsServed, kHasTriedMuch, kIsSentOn}, kSlowRelay, Ask::kOwnRelay, false},
    {{served_ago(400ms, 800ms)}, kQueuedRelay, Ask::kPromptSpare, true},
    {{served_ago(800ms, 800ms)}, kLostRelay, Ask::kAnySpare, true},

    {{kIsServed, kOthersAreFull}, kNoRoomElsewhere, Ask::kNobody, false},
    {{served_ago(300ms), kOthersAreFull}, kLostRelay, Ask::kAnySpare, true},

    {{kIsServed, kSparesAreLate}, kOwnQueue, Ask::kOwnRelay, false},
    {{served_ago(400ms, 800ms), kSparesAreLate}, kOwnQueue, Ask::kOwnRelay, false},

    {{kInCrowd, kIsLongDark, kIsInKey}, kAwaitedKey, Ask::kOwnRelay, false},
    {{kInCrowd, kIsInKey}, kLostRelay, Ask::kAnySpare, true},
    {{kIsLongDark, kIsInKey}, kLostRelay, Ask::kAnySpare, true},
    {{kInCrowd, served_ago(700ms), kIsLongDark, kIsInKey}, kLostRelay, Ask::kAnySpare, true},

    {{kInCrowd, served_ago(1100ms), kHearsNobody}, kBlackout, Ask::kOwnRelay, true},
    {{kInCrowd, served_ago(900ms), kHearsNobody}, kLostRelay, Ask::kAnySpare, true},
    {{kInCrowd, served_ago(1100ms)}, kLostRelay, Ask::kAnySpare, true},
    {{served_ago(1100ms), kHearsNobody}, kLostRelay, Ask::kAnySpare, true},

    {{kIsServed, kIsAskedToLeave}, kMove, Ask::kAnySpare, true},
    {{kIsServed, kIsAskedToLeave, kInTightFleet, kSparesAreLate}, kMove, Ask::kAnySpare, true},
    {{kIsServed, kIsAskedToLeave, kHasTriedMuch}, kMove, Ask::kOwnRelay, false},
    {{kIsServed, kIsAskedToLeave, kHasTriedMuch, kIsSentOn}, kMove, Ask::kOwnRelay, true},
};

TEST(ADiagnosis, NamesTheOnlyStepAllowed) {
  for (const Row& row : kTable) {
    SCOPED_TRACE(&row - kTable.data());
    const Finding finding = diagnose(kNow, with(row.changes));
    EXPECT_EQ(finding.diagnosis, row.diagnosis);
    EXPECT_EQ(finding.step, (Step{row.ask, row.may_dial}));
  }
}

// A viewer that hears nothing is not woken before then.
TEST(ADiagnosis, HoldsForAsLongAsItSays) {
  for (const Row& row : kTable) {
    const Symptoms symptoms = with(row.changes);
    const Finding first = diagnose(kNow, symptoms);
    ASSERT_GT(first.holds_until, kNow);
    for (Instant at = kNow; at < std::min(first.holds_until, kNow + 5s); at += 1ms) {
      const Step step = diagnose(at, symptoms).step;
      ASSERT_LE(step.ask, first.step.ask) << &row - kTable.data() << " after " << (at - kNow) / 1ms;
      ASSERT_LE(step.may_dial, first.step.may_dial) << &row - kTable.data();
    }
  }
}

TEST(ADiagnosis, NeverKeepsAViewerFromASpareThatAnswersOnceItsFeederHasBeenSilentFor2s) {
  for (const Row& row : kTable) {
    Symptoms symptoms = with(row.changes);
    if (symptoms.need == Need::kNothing) continue;
    symptoms.own_queue_at = diagnose(kNow, symptoms).own_queue_at;
    symptoms.heard_at = kNow + 2s;
    EXPECT_EQ(diagnose(kNow + 2s, symptoms).step, (Step{Ask::kAnySpare, true})) << &row - kTable.data();
  }
}

TEST(AQueueOnTheViewersOwnLink, IsBlamedForASecondAfterTheSparesAreQuickAgain) {
  Symptoms symptoms = with({kIsServed});
  symptoms.own_queue_at = kNow - 999ms;
  EXPECT_EQ(diagnose(kNow, symptoms).diagnosis, kOwnQueue);
  EXPECT_EQ(diagnose(kNow + 1ms, symptoms).diagnosis, kSlowRelay);
  EXPECT_EQ(diagnose(kNow, with({kIsServed, kSparesAreLate})).own_queue_at, kNow);
}

}  // namespace
}  // namespace holdfast
