// A stream of 30 frames a second, each from the one before, whose arrivals the test chooses.
#include <gtest/gtest.h>

#include <map>

#include "core/viewer/playout/playout.h"
#include "kits/core_kit/frames.h"

namespace holdfast {
namespace {

constexpr Duration kUsualLateness = 15ms;

class ThePresenter : public testing::Test, protected ViewerHost {
 protected:
  struct Shown {
    Instant at;
    Instant ordered_at;
    std::uint64_t id = 0;
  };

  static Instant captured_at(std::uint64_t id) { return Instant{capture_time(id)}; }

  // `arrival` is kNever for a frame that is lost. The odd ones are on the spine, and the even ones are
  // leaves.
  void play(std::uint64_t frames, const std::function<Instant(std::uint64_t)>& arrival) {
    std::multimap<Instant, Frame> arrivals;
    Frame spine = shared_key(1);
    arrivals.emplace(arrival(1), spine);
    for (std::uint64_t id = 2; id <= frames; ++id) {
      const Frame frame =
          id % 2 == 0 ? predicted(id, FrameKind::kInner, spine) : predicted(id, FrameKind::kSpine, spine, 0);
      if (id % 2 != 0) spine = frame;
      arrivals.emplace(arrival(id), frame);
    }
    play(frames, std::move(arrivals));
  }

  void play(std::uint64_t frames, std::multimap<Instant, Frame> arrivals) {
    Playout playout(ViewerId{}, *this, recorder, decode_time);
    playout.set_asked_at(asked_at, holds_refusal);
    for (now = captured_at(1); now < captured_at(frames) + 100ms; now += 1ms) {
      if (now >= asleep.first && now < asleep.second) continue;
      if (now - asleep.second < 1ms && now >= asleep.second) playout.on_woken();
      playout.on_notice(now,
                        {.epoch = kEpoch,
                         .source_now = now.time_since_epoch(),
                         .playout = budget,
                         .round_trip = round_trip},
                        Carrier::kWebTransport);
      playout.on_served(now);
      for (; !arrivals.empty() && arrivals.begin()->first <= now; arrivals.erase(arrivals.begin()))
        playout.accept(now, arrivals.begin()->second, RelayId{});
      playout.poll(now);
    }
  }

  // The frames from capture 60 on stop coming for that long, and then come at once.
  void play_with_hole(Duration hole) {
    play(150, [&](std::uint64_t id) {
      return std::max(captured_at(id), id < 60 ? Instant{} : captured_at(60) + hole) + kUsualLateness;
    });
  }

  [[nodiscard]] Duration longest_gap() const {
    Duration longest{};
    for (std::size_t at = 1; at < shown.size(); ++at)
      longest = std::max(longest, shown[at].at - shown[at - 1].at);
    return longest;
  }
  [[nodiscard]] bool was_shown(std::uint64_t id) const {
    return std::ranges::count(shown, id, &Shown::id) > 0;
  }
  // The viewer's clock is behind by half a round trip.
  [[nodiscard]] double last_delay_ms() const {
    return 1000 * to_seconds(shown.back().at - captured_at(shown.back().id) + round_trip / 2);
  }

  Duration budget = 240ms;
  Duration round_trip = 20ms;
  Instant asked_at = kLongAgo;
  bool holds_refusal = false;
  Duration decode_time{};
  std::pair<Instant, Instant> asleep{kLongAgo, kLongAgo};
  std::vector<Shown> shown;
  Instant now;
  NullRecorder recorder;

 private:
  void connect(ConnectionId /*connection*/, std::string_view /*contact*/, Carrier /*carrier*/) override {}
  void send(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void play(const SoundOrder& /*order*/) override {}
  bool decoder_ready() override { return true; }
  void decode(const DecodeOrder& order) override {
    if (order.display) shown.push_back({order.show_at, now, raw(order.frame)});
  }
};

TEST_F(ThePresenter, HoldsNoFirstPicturePastThePromiseThoughTheSeatIsNew) {
  asked_at = captured_at(1) - 2450ms;
  play(30, [](std::uint64_t id) { return captured_at(id) + (id == 1 ? kUsualLateness : 500ms); });
  EXPECT_LE(shown.front().at, asked_at + 2500ms + 3 * round_trip);
}

TEST_F(ThePresenter, ShowsAStaleFrameAtTheDeadlineUnlessItHoldsARefusal) {
  for (const bool each : {false, true}) {
    holds_refusal = each;
    shown.clear();
    play(300, [](std::uint64_t id) {
      return id > 31 ? kNever : captured_at(id) + (id == 31 ? 3s : kUsualLateness);
    });
    EXPECT_NE(was_shown(31), holds_refusal);
  }
}

TEST_F(ThePresenter, ShowsEachFrameTheBudgetAfterItsCapture) {
  for (const Duration each : {64ms, 240ms, 500ms}) {
    budget = each;
    shown.clear();
    play_with_hole({});
    EXPECT_NEAR(last_delay_ms(), 1000 * to_seconds(each), 2);
  }
}

TEST_F(ThePresenter, GivesAFarViewerTheTimeThatTheGateTakes) {
  round_trip = 140ms;
  play_with_hole({});
  EXPECT_NEAR(last_delay_ms(), 410, 2);
}

TEST_F(ThePresenter, MovesBackForALinkOnWhichFramesAreOftenLater) {
  play(600, [](std::uint64_t id) { return captured_at(id) + 400ms; });
  EXPECT_GE(last_delay_ms(), 400);
  EXPECT_LT(shown.back().at - shown[shown.size() - 2].at, 40ms);
}

TEST_F(ThePresenter, ComesBackToTheBudgetWhenTheLinkRecovers) {
  play(1800, [](std::uint64_t id) {
    return std::max(captured_at(id), id < 600 ? captured_at(id) + 400ms : captured_at(613));
  });
  EXPECT_NEAR(last_delay_ms(), 240, 2);
}

TEST_F(ThePresenter, ShowsAFrameEarlyRatherThanStayFrozenWithItInHand) {
  Playout playout(ViewerId{}, *this, recorder);
  const Frame key = shared_key(1);
  now = captured_at(1);
  playout.on_notice(now, {.epoch = kEpoch, .source_now = capture_time(1)}, Carrier::kWebTransport);
  for (const Frame& frame :
       {key, predicted(30, FrameKind::kSpine, key, 1), predicted(31, FrameKind::kInner, key)})
    playout.accept(now, frame, RelayId{});
  for (; now < captured_at(1) + 340ms; now += 1ms) playout.poll(now);
  EXPECT_TRUE(was_shown(30));
}

TEST_F(ThePresenter, ShowsOldPicturesAtOnceAfterAShortSleep) {
  asleep = {captured_at(60), captured_at(100)};
  play(200, [&](std::uint64_t id) {
    return id < 60 ? captured_at(id) : std::max(captured_at(id), asleep.second + (id < 64 ? 0ms : 500ms));
  });
  EXPECT_TRUE(was_shown(63));
}

TEST_F(ThePresenter, HidesAHoleThatTheFramesInHandCover) {
  play_with_hole(140ms);
  EXPECT_LE(longest_gap(), 35ms);
}

TEST_F(ThePresenter, SlowsDownOverALongerHoleAndThenCatchesUp) {
  play_with_hole(330ms);
  EXPECT_LE(longest_gap(), 96ms);
  for (std::uint64_t id = 50; id < 100; ++id) EXPECT_TRUE(was_shown(id)) << id;
  EXPECT_NEAR(last_delay_ms(), 240, 2);
}

TEST_F(ThePresenter, PassesOverALongBacklog) {
  play_with_hole(2s);
  EXPECT_FALSE(was_shown(80));
  EXPECT_NEAR(last_delay_ms(), 240, 2);
}

TEST_F(ThePresenter, KeepsAReserveOfABacklog) {
  for (const Duration each : {20ms, 140ms}) {
    round_trip = each;
    shown.clear();
    play(150, [](std::uint64_t id) {
      return id < 60 ? captured_at(id) : id < 72 ? captured_at(120) : kNever;
    });
    for (std::uint64_t id = 68; id < 72; ++id) EXPECT_TRUE(was_shown(id)) << id;
  }
}

TEST_F(ThePresenter, WaitsBrieflyForAMissingFrame) {
  play(100, [](std::uint64_t id) { return captured_at(id) + (id == 60 ? 280ms : kUsualLateness); });
  EXPECT_TRUE(was_shown(60));
}

TEST_F(ThePresenter, HoldsAFirstPictureUntilTheNextCanFollowIt) {
  play(100, [](std::uint64_t id) {
    return id == 1 ? captured_at(20) : std::max(captured_at(id), captured_at(26));
  });
  EXPECT_LE(longest_gap(), 96ms);
}

TEST_F(ThePresenter, ResumesNearTheLiveEdgeAfterALongSleep) {
  asleep = {captured_at(60), captured_at(360)};
  play(450, [&](std::uint64_t id) {
    return id < 60 ? captured_at(id)
                   : std::max(captured_at(id), asleep.second + static_cast<int>(id - 60) * 2ms);
  });
  for (std::uint64_t id = 60; id < 265; ++id) EXPECT_FALSE(was_shown(id)) << id;
  EXPECT_TRUE(was_shown(440));
}

// After 5 s with nothing, a replay brings two frames in the time of one.
TEST_F(ThePresenter, ShowsNoStalePictureUntilItsDeadline) {
  asleep = {captured_at(60), captured_at(210)};
  play(400, [&](std::uint64_t id) {
    return id < 60 ? captured_at(id)
                   : std::max(captured_at(id), asleep.second + static_cast<int>(id - 60) * 20ms);
  });
  const auto first = std::ranges::find_if(shown, [&](const Shown& each) { return each.at >= asleep.second; });
  ASSERT_NE(first, shown.end());
  EXPECT_GT(first->at - captured_at(first->id), 2s) << "it has not caught up";
  EXPECT_NEAR(to_seconds(first->at - asleep.second), 2.5, 0.1);
}

TEST_F(ThePresenter, KeepsAnOldKeyForTheDeadlineInCaseNothingFollowsIt) {
  decode_time = 55ms;
  asked_at = captured_at(150);
  play(300, [&](std::uint64_t id) { return id == 1 ? asked_at + 300ms : kNever; });
  ASSERT_EQ(shown.size(), 1U);
  EXPECT_GT(shown[0].at, asked_at + 2400ms);
  EXPECT_LE(shown[0].at, asked_at + 2500ms + 3 * round_trip);
}

TEST_F(ThePresenter, ShowsNoOlderPictureOfAnotherLeadersLine) {
  // That line begins with a key that merges the two, or is played from where they parted.
  for (const bool has_key : {true, false}) {
    std::multimap<Instant, Frame> arrivals;
    Frame spine = shared_key(1);
    arrivals.emplace(captured_at(1), spine);
    const auto add = [&](std::uint64_t id, Instant at) {
      arrivals.emplace(at, spine = predicted(id, FrameKind::kSpine, spine, 0));
    };
    for (std::uint64_t capture = 2; capture < 40; ++capture) add(capture, captured_at(capture));
    const std::uint64_t term = raw(frame_id(Term{1}, 0));
    if (has_key) arrivals.emplace(captured_at(40), spine = shared_key(term + 30));
    for (std::uint64_t capture = has_key ? 40 : 30; capture <= 60; ++capture)
      add(term + capture, std::max(captured_at(40), captured_at(capture)));
    shown.clear();
    play(60, arrivals);
    EXPECT_TRUE(std::ranges::is_sorted(shown, {}, [](const Shown& each) { return captured_at(each.id); }));
    EXPECT_GT(captured_at(shown.back().id), captured_at(50));
  }
}

TEST_F(ThePresenter, OrdersEachDecodeAheadOfItsPicture) {
  decode_time = 55ms;
  play_with_hole({});
  EXPECT_NEAR(1000 * to_seconds(shown.back().at - shown.back().ordered_at), 55, 2);
  EXPECT_NEAR(last_delay_ms(), 240, 2);
}

}  // namespace
}  // namespace holdfast
