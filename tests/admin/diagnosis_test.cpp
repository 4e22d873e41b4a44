#include "admin/diagnosis.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

namespace holdfast {
namespace {

using testing::HasSubstr;

// Four relays of 50 viewers on two sites, healthy for 20 s.
class DiagnosisTest : public testing::Test {
 protected:
  DiagnosisTest() {
    for (std::uint32_t id = 0; id < 4; ++id) {
      status.children.push_back({.relay = RelayId{id},
                                 .site = id < 2 ? "north" : "south",
                                 .load = {.relays = 1, .members = 50, .free_seats = 50},
                                 .counted = true});
    }
    pass(20);
  }

  void pass(int seconds, const std::function<void()>& each_second = [] {}) {
    for (int i = 0; i < seconds; ++i) {
      each_second();
      status.frames += fps;
      status.fleet = {};
      for (const ChildStatus& child : status.children) {
        for (auto field : {&Load::relays, &Load::members, &Load::guests, &Load::free_seats, &Load::lossy}) {
          status.fleet.*field += child.load.*field;
        }
      }
      watch.observe(now += 1s, status);
    }
  }

  void freeze_everyone() {
    for (ChildStatus& child : status.children) child.load.freezes += 50;
  }

  // Every finding that is not good, as "area level: text".
  [[nodiscard]] std::vector<std::string> blamed() const {
    std::vector<std::string> lines;
    for (const Finding& finding : diagnose(watch)) {
      if (finding.level == Level::kGood) continue;
      lines.push_back(finding.area + std::string(finding.level == Level::kBad ? " bad: " : " warning: ") +
                      finding.text);
    }
    return lines;
  }

  static auto only(const std::string& text) { return testing::ElementsAre(HasSubstr(text)); }

  EncoderStatus status{.source = SourceState::kLive};
  std::uint64_t fps = 30;
  Instant now;
  FleetWatch watch;
};

TEST_F(DiagnosisTest, BlamesNothingInAHealthyFleet) {
  status.children[0].load.lossy = 10;
  pass(1, [&] { ++status.children[0].load.freezes; });
  EXPECT_THAT(blamed(), testing::IsEmpty());
}

TEST_F(DiagnosisTest, BlamesOnlyTheSourceThoughEveryoneFreezes) {
  fps = 0;
  status.common_age = 5s;
  pass(5, [&] { freeze_everyone(); });
  EXPECT_THAT(blamed(), only("source bad"));
  fps = 30;
  status.common_age = 300ms;
  pass(4);
  EXPECT_THAT(blamed(), testing::IsEmpty());
}

TEST_F(DiagnosisTest, BlamesAnEncoderThatCannotKeepUp) {
  fps = 12;
  pass(4, [&] { status.skipped_captures += 18; });
  EXPECT_THAT(blamed(), only("source warning: The encoder skips 60%"));
}

TEST_F(DiagnosisTest, BlamesARelayWhoseViewersSufferOnCleanLinks) {
  pass(3, [&] { status.children[2].load.freezes += 30; });
  EXPECT_THAT(blamed(), only("relays warning: Relay 2"));
  std::swap(status.children[2].load.members, status.children[2].load.guests);
  pass(8);
  EXPECT_THAT(blamed(), only("relays bad: Relay 2: Most of its viewers trail"));
}

TEST_F(DiagnosisTest, BlamesTheWiFiWhenTheSameViewersLosePackets) {
  status.children[2].load.lossy = 40;
  pass(3, [&] { status.children[2].load.freezes += 30; });
  EXPECT_THAT(blamed(), only("links bad"));
  EXPECT_THAT(blamed(), only("Most are at south"));
}

TEST_F(DiagnosisTest, TellsOneRelaysLinkFromTheEncoders) {
  status.children[1].loss = 0.2;
  pass(1);
  EXPECT_THAT(blamed(), only("Relay 1: Its link to the encoder loses 20%"));
  for (ChildStatus& child : status.children) child.loss = 0.2;
  pass(1);
  EXPECT_THAT(blamed(), only("the encoder's own link"));
}

TEST_F(DiagnosisTest, RemembersALostRelayForAMinute) {
  status.children.pop_back();
  pass(5);
  EXPECT_THAT(blamed(), only("Relay 3: Gone for 5 s, last seen with 50 viewers"));
  pass(60);
  EXPECT_THAT(blamed(), testing::IsEmpty());
}

TEST_F(DiagnosisTest, BlamesARelayThatCrashedAndIsBackButNotOneThatDrained) {
  const auto move_viewers = [&](int from) {
    status.children[0].load.members += std::exchange(status.children[from].load.members, 0);
  };
  pass(1, [&] { move_viewers(1); });
  pass(8);
  EXPECT_THAT(blamed(), testing::IsEmpty());
  pass(1, [&] { move_viewers(2); });
  pass(1, [&] { status.children[0].load.freezes += 40; });
  pass(5);
  EXPECT_THAT(blamed(), only("Relay 2: It dropped 50 viewers 7 s ago"));
}

TEST_F(DiagnosisTest, BlamesCapacityForRefusals) {
  for (ChildStatus& child : status.children) child.load.free_seats = 0;
  pass(2, [&] { status.children[0].load.refusals += 3; });
  EXPECT_THAT(blamed(), only("capacity bad: 0 free seats. 6 joins refused"));
}

TEST_F(DiagnosisTest, TotalsSurviveARelaysRestart) {
  pass(1, [&] { status.children[0].load.freezes = 9; });
  pass(1, [&] { status.children[0].load.freezes = 0; });
  pass(400, [&] { status.children[0].load.freezes = 2; });
  EXPECT_EQ(watch.freezes(), 11);
  EXPECT_EQ(watch.history().size(), 300);
}

}  // namespace
}  // namespace holdfast
