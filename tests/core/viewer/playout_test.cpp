#include "core/viewer/playout/playout.h"

#include "kits/core_kit/frames.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

struct Screen : ViewerHost {
  Screen() { tell_time(capture_time(1)); }

  void tell_time(SourceTime time) {
    playout.on_notice(now, {.epoch = kEpoch, .source_now = time, .round_trip = 20ms}, Carrier::kWebTransport);
  }

  bool accept(const Frame& frame) { return playout.accept(now, frame, RelayId{}); }

  void wait(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) playout.poll(now);
  }

  void connect(ConnectionId /*connection*/, std::string_view /*contact*/, Carrier /*carrier*/) override {}
  void send(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void play(const SoundOrder& /*order*/) override {}
  bool decoder_ready() override { return is_ready; }
  void decode(const DecodeOrder& order) override {
    decoded.push_back(order.frame);
    if (order.display) displayed.push_back(order.frame);
  }

  Instant now{10s};
  NullRecorder recorder;
  Playout playout{ViewerId{}, *this, recorder};
  bool is_ready = true;
  std::vector<FrameId> decoded;
  std::vector<FrameId> displayed;
};

class ThePlayout : public testing::Test, protected Screen {
 protected:
  ThePlayout() { accept(key); }

  Frame key = shared_key(1);
  Frame leaf = predicted(2, FrameKind::kInner, key);
  Frame inner = predicted(3, FrameKind::kInner, key, 5);
  Frame child = predicted(4, FrameKind::kInner, inner);
  Frame spine = predicted(5, FrameKind::kSpine, key, 1);
  Frame after = predicted(6, FrameKind::kInner, spine);
};

TEST_F(ThePlayout, ShowsFramesInTheirOwnOrderNotThatOfArrival) {
  for (const Frame& frame : {spine, inner, after, child, leaf}) EXPECT_TRUE(accept(frame));
  wait(1s);
  EXPECT_EQ(displayed, ids(1, 2, 3, 4, 5, 6));
}

TEST_F(ThePlayout, ConfirmsNoFrameWhoseReferenceItLacksOrHoldsFromAnotherEncoder) {
  EXPECT_FALSE(accept(child));
  EXPECT_FALSE(accept(predicted(2, FrameKind::kInner, shared_key(1, kEpoch, Bytes{1}))));
}

TEST_F(ThePlayout, DecodesNoFrameTwiceOrAfterANewerOne) {
  accept(inner);
  EXPECT_FALSE(accept(inner));
  wait(1s);
  EXPECT_FALSE(accept(inner));
  EXPECT_FALSE(accept(leaf));
  wait(1s);
  EXPECT_EQ(decoded, ids(1, 3));
}

TEST_F(ThePlayout, ConfirmsAKeyThatItHasPassedWithoutResettingTheDecoder) {
  accept(spine);
  wait(300ms);
  EXPECT_TRUE(accept(join_key(spine)));
  EXPECT_TRUE(accept(key));
  EXPECT_TRUE(accept(after));
  wait(1s);
  EXPECT_EQ(decoded, ids(1, 5, 6));
  EXPECT_EQ(playout.counts().keys, 3U);
}

TEST_F(ThePlayout, AfterAWithdrawalNeedsAKeyAndDoesNotGoBackInTime) {
  accept(spine);
  wait(300ms);
  playout.withdraw();
  EXPECT_FALSE(accept(after));
  for (const Frame& frame : {key, spine, after}) EXPECT_TRUE(accept(frame));
  wait(1s);
  EXPECT_EQ(displayed, ids(1, 5, 6));
}

TEST_F(ThePlayout, TakesAnotherEpochOnlyFromARunThatBeganAfterItsOwn) {
  wait(10s);
  const Term least = playout.least_term(now, Epoch{8}, 60s);
  EXPECT_GT(least, term_at(50s)) << "its own began 10 s ago";
  EXPECT_LE(least, term_at(51s));
  EXPECT_EQ(playout.least_term(now, Epoch{8}, 5s), Term{});
}

TEST_F(ThePlayout, TakesNoFrameOfAnEpochThatItHasLeft) {
  EXPECT_TRUE(accept(shared_key(1, Epoch{8})));
  EXPECT_FALSE(accept(leaf));
}

TEST_F(ThePlayout, TakesNoFrameOfATermThatItHasLeft) {
  const Frame continued = predicted(raw(frame_id(Term{1}, 6)), FrameKind::kSpine, key, 2);
  for (const Frame& frame : {inner, continued}) EXPECT_TRUE(accept(frame));
  for (const Frame& frame : {inner, leaf, spine}) {
    EXPECT_FALSE(playout.wants(cut(frame)->tag()));
    EXPECT_FALSE(accept(frame));
  }
  wait(1s);
  EXPECT_EQ(decoded, ids(1, 3, raw(continued.header().id)));
}

TEST_F(ThePlayout, WithdrawsWhenALaterTermBeginsFromAPictureThatItHasOverwritten) {
  accept(spine);
  accept(predicted(9, FrameKind::kSpine, spine, 1));
  EXPECT_FALSE(accept(predicted(raw(frame_id(Term{1}, 10)), FrameKind::kSpine, spine, 2)));
  EXPECT_EQ(playout.withdrawals(), 1U);
}

TEST_F(ThePlayout, WhileHiddenDecodesWhatLaterFramesNeedAndShowsNothing) {
  playout.set_visible(false);
  for (const Frame& frame : {leaf, spine, after}) accept(frame);
  wait(1s);
  EXPECT_EQ(decoded, ids(1, 5));
  EXPECT_TRUE(displayed.empty());
}

TEST_F(ThePlayout, ShowsWhatComesThroughAJammedLinkByItsDeadline) {
  wait(2500ms);
  accept(spine);
  playout.on_served(now);
  while (playout.absence().state(now) == Absence::State::kDark) {
    EXPECT_EQ(displayed, ids(1));
    ASSERT_LT(now, Instant{15100ms});
    playout.on_served(now);
    wait(10ms);
  }
  wait(20ms);
  EXPECT_EQ(displayed, ids(1, 5));
}

TEST_F(ThePlayout, WithdrawsRatherThanQueueWithoutEndForAStuckDecoder) {
  is_ready = false;
  for (std::uint64_t id = 2; id < 200; ++id) accept(predicted(id, FrameKind::kInner, key));
  wait(1ms);
  EXPECT_EQ(playout.withdrawals(), 1U);
  EXPECT_TRUE(decoded.empty());
}

TEST(AnyArrivals, AreDecodedInOrderAndEachAfterItsReference) {
  std::vector<Frame> frames{shared_key(1)};
  for (std::uint64_t id = 2; id <= 40; ++id) {
    // Steps of 4 captures. Both slots are overwritten at every step.
    const std::uint64_t place = (id - 1) % 4;
    const Frame& reference = frames[frames.size() - (place == 0 ? 4 : place == 2 ? 2 : 1)];
    frames.push_back(predicted(id, place == 0 ? FrameKind::kSpine : FrameKind::kInner, reference,
                               place == 0   ? 0
                               : place == 2 ? 5
                                            : kNoSlot));
  }
  expect_always([&] {
    Screen screen;
    screen.accept(frames[0]);
    for (std::size_t count = 0; count < 4 * frames.size(); ++count) {
      screen.accept(frames[std::min(count / 4 + any_between(0, 5), frames.size() - 1)]);
      screen.is_ready = any_between(0, 3) != 0;
      screen.wait(any_between(0, 20) * 1ms);
    }
    RC_ASSERT(screen.playout.counts().broken_chains == 0U);
    RC_ASSERT(std::ranges::adjacent_find(screen.decoded, std::greater_equal()) == screen.decoded.end());
    RC_ASSERT(screen.decoded.front() == FrameId{1});
    for (const FrameId id : screen.decoded) {
      const FrameId reference = frames[raw(id) - 1].header().reference;
      RC_ASSERT(reference == FrameId{} || std::ranges::binary_search(screen.decoded, reference));
    }
  });
}

}  // namespace
}  // namespace holdfast
