#include "core/relay/admission/reservations.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

// How long a vanished viewer's seat is held, if the relay hears some other viewer only that often.
Duration held_for(Duration between_hellos) {
  const Instant vanished_at{100s};
  const wire::StreamStatus stream_status;
  Reservations reservations;
  reservations.review(vanished_at, &stream_status);
  reservations.on_vanished(vanished_at, ViewerId{1}, 1min);
  Duration age{};
  while (reservations.named() > 0 && age < 2min) {
    age += 100ms;
    if (age % between_hellos == Duration{}) reservations.on_viewer_heard(vanished_at + age);
    reservations.review(vanished_at + age, &stream_status);
  }
  return age;
}

TEST(AReservation, OutlastsTheLongestFaultOfItsRelay) {
  EXPECT_GT(held_for(1h), Reservations::kLongestFault);
}

TEST(AReservation, IsNotKeptAliveByANewcomerWhoKeepsAsking) {
  EXPECT_LE(held_for(3s), 9100ms);
}

TEST(AReservation, OutlastsFaultsWithAMomentBetweenThemButNotForEver) {
  EXPECT_GT(held_for(6s), Reservations::kLongestFault);
  EXPECT_LE(held_for(6s), 40100ms);
}

}  // namespace
}  // namespace holdfast
