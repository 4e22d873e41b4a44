#include <gmock/gmock.h>

#include "control/store/catalogue.h"

namespace holdfast {
namespace {

TEST(RecordingSwitch, IsListedWithItsBookingThoughNobodySteers) {
  constexpr sys_seconds kNoon{1'800'000'000s};
  const HostOffer relay{.id = {HostKind::kRelay, 1}, .max_viewers = 100, .egress_mbps = 1000};
  const HostOffer agent{.id = {HostKind::kAgent, 1}, .encoders = 10, .ports = 100};
  Catalogue catalogue(":memory:");
  const auto book = [&](std::chrono::seconds at, bool record) {
    const BookedLecture booking{.stream = "law", .from = kNoon, .until = kNoon + 1h, .record = record};
    return catalogue.book(kNoon + at, {{relay.id, {{relay}}}, {agent.id, {{agent}}}}, {&booking, 1})
        .at(0)
        .booking;
  };
  const BookedLecture open = book(0s, true);
  ASSERT_TRUE(catalogue.publish(0, {.revision = 1, .lectures = {{open.id, {open}}}}));
  book(10s, false);
  book(20s, true);
  EXPECT_EQ(catalogue.bulletin().pauses[open.id],
            (std::vector<RecordingPause>{{2, kNoon + 10s, kNoon + 21s}}));
}

}  // namespace
}  // namespace holdfast
