#include "service/access/holder_seats.h"

#include <gmock/gmock.h>

#include "core/base/fleet_datagram.h"
#include "core/wire/server_messages.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr HolderTag kAda{1};
constexpr std::uint32_t kLimit = 8;

class HolderFleet : public testing::Test {
 protected:
  struct Node {
    HolderRoll roll;
    HolderRoll::Seated seated;
    bool is_cut_off = false;
  };

  void seat(std::size_t relay, int count, HolderTag holder = kAda) {
    while (count-- > 0) relays[relay].seated[holder].push_back(ConnectionId{++connections});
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

TEST_F(HolderFleet, ALinkKeepsItsFirstSeatsAndNoMoreHoweverManyRelaysThereAre) {
  seat(39, 2);
  run(2s);
  for (std::size_t relay = 0; relay < 39; ++relay) seat(relay, 8);
  run(2s);
  EXPECT_EQ(connections - ended.size(), kLimit);
  EXPECT_THAT(relays[39].seated[kAda], ElementsAre(ConnectionId{1}, ConnectionId{2}));
}

TEST_F(HolderFleet, ARelayBarsALinkForAsLongAsItIsFull) {
  seat(0, 8);
  seat(1, 1);
  run(60s);
  EXPECT_THAT(relays[0].roll.barred(now), IsEmpty());
  EXPECT_THAT(relays[1].roll.barred(now), ElementsAre(kAda));
  relays[0].seated[kAda].pop_back();
  run(5s);
  EXPECT_THAT(relays[1].roll.barred(now), IsEmpty());
}

TEST_F(HolderFleet, TwoDevicesThatMoveEverySecondLoseNothing) {
  for (std::size_t step = 0; step < 38; ++step) {
    seat(step + 1, 2);
    run(500ms);
    relays[step].seated.clear();
    run(500ms);
  }
  EXPECT_THAT(ended, IsEmpty());
}

TEST_F(HolderFleet, TheSeatsOfARelayThatIsLostLapse) {
  seat(0, 8);
  run(2s);
  relays[0].is_cut_off = true;
  run(4s);
  seat(1, 8);
  run(2s);
  EXPECT_THAT(ended, IsEmpty());
}

TEST_F(HolderFleet, ACrowdedRelayTellsOfEveryHolderBeforeItsSeatsLapse) {
  for (std::uint64_t holder = 1; holder <= 1500; ++holder) seat(0, 8, HolderTag{holder});
  run(70s);
  EXPECT_THAT(ended, IsEmpty());
  seat(1, 1);
  run(2s);
  EXPECT_THAT(ended, ElementsAre(connections));
}

}  // namespace
}  // namespace holdfast
