#include "core/repair/room.h"
#include "core/wire/viewer_messages.h"
#include "spare_fixture.h"

namespace holdfast {
namespace {

// Sorts what the relay sends the viewer by the instant at which it leaves.
class Batches : public Watching {
 protected:
  using Burst = std::vector<Bytes>;

  Batches() {
    edit = [this](Packet& packet) {
      wire::dispatch<wire::Hello>(packet.bytes, [&](wire::Hello hello) {
        hello.longest_batch = declared.value_or(hello.longest_batch);
        const wire::Writer changed = wire::write(hello);
        packet.bytes.assign(changed.view().begin(), changed.view().end());
      });
      if (packet.hop != Hop::kToViewer) return true;
      Burst& burst = bursts[fleet.now()];
      burst.push_back(packet.bytes);
      if (burst.size() <= longest_passed) fleet.send(packet, MiniFleet::kOneWay + queue);
      return false;
    };
  }

  void watch(Duration span) {
    bursts.clear();
    settled_at = fleet.now();
    fleet.run(span);
  }

  std::size_t most_pieces() {
    std::ptrdiff_t most = 0;
    for (const auto& [at, burst] : bursts)
      most = std::max(most, std::ranges::count_if(burst, wire::is_one_of<wire::Piece>));
    return most;
  }

  std::map<Instant, Burst> bursts;
  std::optional<std::uint8_t> declared;
  std::size_t longest_passed = SIZE_MAX;
  Duration queue{};
};

TEST_F(Batches, HoldTwoFramesAndTheNoticesOnALinkWithRoom) {
  start(1);
  watch(4s);
  EXPECT_NEAR(bursts.size(), 60 + 10, 1) << "each of 10 spine frames is too large to go with its leaf";
  EXPECT_NEAR(count(EventKind::kDisplayed), 120, 1);
}

TEST_F(Batches, MostlyHavePacketsOfOneSizeAsTheKernelNeeds) {
  start(1);
  watch(4s);
  const auto is_even = [](const auto& each) {
    const Burst& burst = each.second;
    const auto is_as_first = [&](const Bytes& packet) { return packet.size() == burst.front().size(); };
    return std::all_of(burst.begin(), burst.end() - 1, is_as_first) &&
           burst.back().size() <= burst.front().size();
  };
  EXPECT_GT(most_pieces(), kShortBurst);
  EXPECT_GE(std::ranges::count_if(bursts, is_even), 45);
}

TEST_F(Batches, AreNoLongerThanTheBrowserTakes) {
  declared = kShortBurst;
  start(1);
  watch(4s);
  EXPECT_EQ(most_pieces(), kShortBurst);
  EXPECT_NEAR(count(EventKind::kDisplayed), 120, 1);
}

TEST_F(Batches, AreNotForAPageOfAnEarlierRelease) {
  declared = 0;
  start(1);
  watch(4s);
  EXPECT_EQ(most_pieces(), kShortBurst);
  Instant previous = settled_at;
  for (const auto& [at, burst] : bursts) EXPECT_LE(at - std::exchange(previous, at), 40ms);
}

TEST_F(Batches, EndAtAQueueAndComeBackAfterIt) {
  start(1);
  queue = 25ms;
  fleet.run(600ms);
  watch(2s);
  EXPECT_EQ(most_pieces(), kShortBurst);
  queue = {};
  fleet.run(8s);
  watch(1s);
  EXPECT_GT(most_pieces(), kShortBurst);
}

TEST_F(Batches, ThatAreALittleLateSendNobodyToASpare) {
  start(2);
  suffer(queue, Duration{50ms}, 70ms);
  fleet.run(1s);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
}

TEST_F(Batches, EndWhereABufferCutsThemShort) {
  start(1);
  longest_passed = 14;
  fleet.run(3s);
  watch(5s);
  EXPECT_EQ(most_pieces(), kShortBurst);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Batches, KeepNoLeafBackWhenNoFrameFollowsIt) {
  start(1);
  // The last frame is a leaf in one of the two turns.
  for (const std::uint64_t parity : {0, 1}) {
    const auto newest = [&] { return fleet.events(EventKind::kMade).back().event.frame; };
    while (capture_of(newest()) % 2 != parity) fleet.run(5ms);
    fleet.pause_encoder(400ms);
    const FrameId last = newest();
    fleet.run(100ms);
    EXPECT_EQ(fleet.events(EventKind::kSent).back().event.frame, last);
    fleet.run(3s);
  }
}

}  // namespace
}  // namespace holdfast
