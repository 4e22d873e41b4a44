#include "service/access/holder_seats.h"

#include <gmock/gmock.h>

#include "core/base/fleet_datagram.h"
#include "core/wire/server_messages.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr HolderTag kAda{1};
constexpr std::uint32_t kLimit = 2;

class HolderFleet : public testing::Test {
 protected:
  struct Node {
    HolderRoll roll;
    HolderRoll::Seated seated;
    bool is_cut_off = false;
  };

  void seat(std::size_t relay, std::uint16_t device, HolderTag holder = kAda) {
    relays[relay].seated[{holder, DeviceTag{device}}].push_back(ConnectionId{++connections});
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 250ms) {
      for (std::uint32_t id = 0; id < relays.size(); ++id) {
        auto& [roll, seated, is_cut_off] = relays[id];
        const auto list = roll.next_list(now, RelayId{id}, kLimit, seated);
        if (!list || is_cut_off) continue;
        EXPECT_LE(kFleetIdsBytes + wire::write(*list).view().size(), 256);
        for (const ConnectionId surplus : roll.take(now, tally.take(now, *list), seated)) {
          ended.push_back(raw(surplus));
          for (auto& entry : seated) std::erase(entry.second, surplus);
        }
        std::erase_if(seated, [](const auto& entry) { return entry.second.empty(); });
      }
    }
  }

  Instant now{1h};
  std::uint64_t connections = 0;
  HolderTally tally;
  std::vector<Node> relays{40};
  std::vector<std::uint64_t> ended;
};

TEST_F(HolderFleet, ALinkKeepsItsFirstDevicesAndNoMoreHoweverManyRelaysThereAre) {
  seat(39, 100);
  seat(38, 101);
  run(2s);
  for (std::uint16_t relay = 0; relay < 40; ++relay) seat(relay, relay);
  run(2s);
  EXPECT_EQ(ended.size(), 40);
  EXPECT_EQ(std::ranges::min(ended), 3);
}

TEST_F(HolderFleet, ARelayBarsAllButTheSeatedDevicesForAsLongAsTheLinkIsFull) {
  seat(0, 1);
  seat(2, 2);
  run(2s);
  seat(1, 3);
  run(60s);
  EXPECT_THAT(relays[0].roll.barred(now), IsEmpty());
  EXPECT_THAT(relays[1].roll.barred(now), ElementsAre(Pair(kAda, ElementsAre(DeviceTag{1}, DeviceTag{2}))));
  relays[0].seated.clear();
  run(5s);
  EXPECT_THAT(relays[1].roll.barred(now), IsEmpty());
}

TEST_F(HolderFleet, PeopleWhoClaimToBeOneDeviceAreCountedAndGetNoSecondGrace) {
  for (std::size_t relay = 0; relay < 10; ++relay) seat(relay, 1);
  run(18s);
  EXPECT_EQ(connections - ended.size(), kLimit);
  seat(20, 1);
  run(2s);
  EXPECT_EQ(connections - ended.size(), kLimit);
}

TEST_F(HolderFleet, TwoDevicesThatMoveEverySecondLoseNothing) {
  for (std::size_t step = 0; step < 38; ++step) {
    seat(step + 1, 1);
    seat(step + 1, 2);
    run(500ms);
    relays[step].seated.clear();
    run(500ms);
  }
  EXPECT_THAT(ended, IsEmpty());
}

TEST_F(HolderFleet, TheSeatsOfARelayThatIsLostLapse) {
  seat(0, 1);
  seat(0, 2);
  run(2s);
  relays[0].is_cut_off = true;
  run(4s);
  seat(1, 3);
  seat(1, 4);
  run(2s);
  EXPECT_THAT(ended, IsEmpty());
}

class CrowdedRelay : public HolderFleet {
 protected:
  CrowdedRelay() {
    for (std::uint64_t holder = 1; holder <= 750; ++holder) {
      seat(0, 1, HolderTag{holder});
      seat(0, 2, HolderTag{holder});
    }
    run(70s);
  }
};

TEST_F(CrowdedRelay, ItTellsOfEveryDeviceBeforeItsSeatLapses) {
  seat(1, 3);
  run(2s);
  EXPECT_THAT(ended, ElementsAre(connections));
}

TEST_F(CrowdedRelay, AStudentWhoClosesATabMayOpenAnotherAtOnce) {
  relays[0].seated.erase({kAda, DeviceTag{2}});
  run(500ms);
  seat(1, 3);
  run(30s);
  EXPECT_THAT(ended, IsEmpty());
}

TEST_F(CrowdedRelay, TheTabThatCameLastIsClosedWithinSeconds) {
  for (std::uint64_t holder = 1000; holder < 1500; ++holder) seat(0, 1, HolderTag{holder});
  for (std::uint16_t tab = 1; tab <= 3; ++tab) {
    seat(0, tab, HolderTag{0});
    run(2s);
  }
  EXPECT_THAT(ended, ElementsAre(connections));
}

TEST_F(CrowdedRelay, WhenItDiesItsDevicesKeepTheirNextSeats) {
  relays[0].is_cut_off = true;
  seat(1, 1);
  seat(2, 2);
  run(70s);
  EXPECT_THAT(ended, IsEmpty());
}

}  // namespace
}  // namespace holdfast
