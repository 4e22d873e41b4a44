#include <gtest/gtest.h>

#include "core/base/fleet_datagram.h"
#include "core/base/random.h"
#include "core/fleet/map_link.h"
#include "core/fleet/timing.h"

namespace holdfast {
namespace {

using wire::Drain;
using wire::MapRow;

wire::MapCard card_of(std::uint32_t relay, char pins = 'a') {
  return {RelayId{relay}, 1, std::to_string(relay) + std::string(kMaxContactBytes - 5, pins)};
}

// A hub with a whole fleet below it, and the root. A third of the pages are lost.
class Exchange : public testing::Test {
 protected:
  void grow_to(std::uint32_t relays) {
    for (auto relay = static_cast<std::uint32_t>(branch.size()); relay < relays; ++relay) {
      hub.add(card_of(relay));
      branch.push_back({RelayId{relay}, mark_of(card_of(relay)), 1000, 900});
    }
  }

  void run(Duration span) {
    for (const Instant until = now + span; now < until; now += kReportInterval) {
      const bool is_lost = random.below(3) == 0;
      if (const auto page = up.next(now, SessionId{1}, RelayId{0}, branch, hub)) {
        ++sent_up;
        ASSERT_LE(kFleetIdsBytes + wire::write(*page).view().size(), 256U);
        if (!is_lost) paste(*page, heard);
        if (!is_lost) down.hear(*page, root);
      }
      root.chart(heard);
      const wire::MapPage page = down.write(root.rows(), heard, root, 800);
      if (!is_lost) up.hear(page, hub);
      if (!is_lost) hub.read(now, SessionId{1}, page);
    }
  }

  Instant now{100s};
  FleetMap root;
  FleetMap hub;
  std::vector<MapRow> branch;
  std::vector<MapRow> heard;
  UpwardPages up;
  MapLink down;
  Random random{1};
  int sent_up = 0;
};

TEST_F(Exchange, CarriesAThousandRelaysInSmallMessages) {
  grow_to(1000);
  run(300s);
  EXPECT_TRUE(std::ranges::equal(hub.rows(), branch));
  EXPECT_TRUE(std::ranges::all_of(branch, [&](const MapRow& row) { return root.has_card(row); }));
  EXPECT_LE(sent_up, 300 * 10);
}

TEST_F(Exchange, DropsTheRowOfASilentRelayAndKeepsItsCard) {
  grow_to(3);
  run(2s);
  branch.pop_back();
  run(1s);
  EXPECT_EQ(hub.row(RelayId{2}), nullptr);
  EXPECT_NE(root.find(RelayId{2}), nullptr);
}

TEST_F(Exchange, BringsTheNewPinsOfARelayThatRestarted) {
  grow_to(3);
  run(2s);
  hub.add(card_of(2, 'b'));
  branch[2].card = mark_of(card_of(2, 'b'));
  run(2s);
  EXPECT_EQ(root.find(RelayId{2})->card, card_of(2, 'b'));
  EXPECT_EQ(hub.find(RelayId{2})->card, card_of(2, 'b'));
}

TEST_F(Exchange, IsNearlySilentWhileNothingChanges) {
  grow_to(3);
  run(2s);
  sent_up = 0;
  run(10s);
  EXPECT_LE(sent_up, 20);
  EXPECT_TRUE(hub.is_fresh(now));
  EXPECT_FALSE(hub.is_fresh(now + 1s));
}

TEST(AMapPage, WhoseRowsAreOutOfOrderOrOutsideItsSpanChangesNothing) {
  std::vector<MapRow> rows{{RelayId{1}}, {RelayId{5}}};
  const std::vector<MapRow> before = rows;
  paste({.until = kRoot, .rows = {{RelayId{3}}, {RelayId{2}}}}, rows);
  paste({.until = RelayId{4}, .rows = {{RelayId{4}}}}, rows);
  paste({.from = RelayId{9}, .until = RelayId{2}}, rows);
  EXPECT_EQ(rows, before);
}

TEST(AMap, KeepsItsRowsWhileANewRootGathersThem) {
  FleetMap map;
  const Instant now{100s};
  map.read(now, SessionId{1}, {.until = kRoot, .rows = {{RelayId{1}}, {RelayId{2}}}});
  const wire::MapPage half{.until = kRoot, .rows = {{RelayId{1}}}};
  map.read(now + 5s, SessionId{2}, half);
  EXPECT_EQ(map.rows().size(), 2U);
  map.read(now + 6s, SessionId{2}, half);
  EXPECT_EQ(map.rows().size(), 1U);
}

TEST(TheRoot, PermitsOnlyTheDrainsThatTheOtherRelaysCanSeat) {
  FleetMap map;
  std::vector<MapRow> rows{{.relay = RelayId{1}, .free_seats = 50},
                           {.relay = RelayId{2}, .free_seats = 9, .drain = Drain::kAsked, .seated = 10},
                           {.relay = RelayId{3}, .free_seats = 15}};
  rows[0].is_starved = true;
  map.chart(rows);
  EXPECT_EQ(map.row(RelayId{2})->drain, Drain::kPermitted);
  EXPECT_EQ(map.row(RelayId{2})->free_seats, 0U);
  rows[0] = {.relay = RelayId{1}, .drain = Drain::kAsked, .seated = 10};
  map.chart(rows);
  EXPECT_EQ(map.row(RelayId{1})->drain, Drain::kAsked);
  EXPECT_EQ(map.row(RelayId{2})->drain, Drain::kPermitted);
}

}  // namespace
}  // namespace holdfast
