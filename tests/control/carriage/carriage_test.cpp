#include "control/carriage/carriage.h"

#include <gtest/gtest.h>

#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

TEST(Carriage, EndsALectureLongAfterItsTimeThoughThePresenterOnlyHungUp) {
  const KnownIssue issue("no-end-without-control", "its class still waits");
  const sys_seconds until(500'000h);
  Carriage carriage(RelayId{1});
  carriage.follow({.booking = {.until = until}}, {});
  EXPECT_TRUE(carriage.has_run_out(until, SourceState::kEnded, 1h));
  EXPECT_FALSE(carriage.has_run_out(until + 10s, SourceState::kDisconnected, 1h));
  EXPECT_TRUE(carriage.has_run_out(until + 1h, SourceState::kDisconnected, 2h)) << "its class still waits";
}

}  // namespace
}  // namespace holdfast
