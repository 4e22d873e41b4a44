#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "media/av1/join_key_coder.h"

namespace holdfast {
namespace {

constexpr PictureSize kSize{1280, 720};

class Bound : public testing::TestWithParam<double> {
 protected:
  Bound() { stream.most_put_off = 3; }

  const CodedStream::Frame& show(const SharedPicture& picture, int captures = 1) {
    for (; captures > 0; --captures) {
      const Instant now = stream.now();
      const auto& frame = stream.add(picture);
      if (!frame.payload.empty() && !is_key(frame.request.kind))
        sent.emplace_back(stream.coder.release(now), frame.payload.size());
    }
    return stream.frames.back();
  }

  // The longest that a link of the cap's rate takes to bring a frame, from when that leaves.
  [[nodiscard]] Duration longest_wait() const {
    Duration longest{};
    Instant free_at = kLongAgo;
    for (const auto& [at, bytes] : sent) {
      free_at = std::max(free_at, at) + from_seconds(static_cast<double>(bytes) * 8e-6 / GetParam());
      longest = std::max(longest, free_at - at);
    }
    return longest;
  }

  [[nodiscard]] int most_put_off() const {
    int most = 0;
    int run = 0;
    for (const auto& frame : stream.frames) most = std::max(most, run = frame.payload.empty() ? run + 1 : 0);
    return most;
  }

  SharedPicture text = small_text({1280, 2200});
  SharedPicture page(int top) { return part_of(*text, 0, top, kSize); }
  CodedStream stream{GetParam()};
  std::vector<std::pair<Instant, std::size_t>> sent;
};

// The first is to this size as 3.2 Mbit/s is to 2560x1440.
INSTANTIATE_TEST_SUITE_P(Mbps, Bound, testing::Values(0.8, 0.2));

TEST_P(Bound, HoldsThroughTurnsScrollsAndNoiseAndThePageEndsSharp) {
  Random random(1);
  show(page(0), 15);
  for (const int top : {1400, 700, 20, 1300}) show(page(top), 1 + static_cast<int>(random.below(9)));
  for (int top = 1300; top > 400; top -= 46) show(page(top));
  for (unsigned step = 0; step < 14; ++step) show(noise(kSize, step, 200));
  const auto& last = show(page(900), static_cast<int>(120 / GetParam()));
  EXPECT_LE(longest_wait(), kDefaultPlayout + 1ms);
  EXPECT_LE(most_put_off(), 3);
  EXPECT_GT(compare(*page(900), last.shown).worst_block, 30);
}

TEST_P(Bound, ADensePageComesFromTheTopAndNothingOfTheOldOneStays) {
  const SharedPicture old_page = part_of(*desktop_at(20s), 100, 200, kSize);
  const SharedPicture new_page = page(0);
  show(old_page, 60);
  const auto band = [](const Picture& picture, int top) { return part_of(picture, 0, top, {1280, 32}); };
  const Picture first = show(new_page).shown;
  ASSERT_NE(stream.coder.next_part_at(), kNever) << "the page fits one frame";
  EXPECT_GT(compare(*band(*new_page, 0), *band(first, 0)).whole, 33);
  // Plain ground is as far from the new page as its letters are, and the old page is white.
  EXPECT_GT(compare(*new_page, first).worst_block, 10);

  double fidelity = compare(*new_page, first).whole;
  int captures = 0;
  for (; stream.coder.next_part_at() != kNever; ++captures) {
    ASSERT_LT(captures, 10 / GetParam() / GetParam());
    const double before = std::exchange(fidelity, compare(*new_page, show(new_page).shown).whole);
    EXPECT_GT(fidelity, before - 0.1) << "a part that was drawn has gone";
  }
  EXPECT_GT(fidelity, 33);
  EXPECT_EQ(most_put_off(), 0);
  EXPECT_LE(longest_wait(), kDefaultPlayout + 1ms);
}

TEST_P(Bound, AJoinerOrAStandbyGoesOnFromAnyPart) {
  show(noise(kSize, 1, 1), 42);
  const CodedStream::Frame first = show(page(0));
  ASSERT_NE(stream.coder.next_part_at(), kNever);
  Dav1dDecoder joiner;
  EXPECT_TRUE(joiner.decode(JoinKeyCoder().encode(first.spine).value()) == first.shown);
  for (int step = 0; step < 20; ++step) {
    const auto& frame = show(page(0));
    EXPECT_TRUE(frame.payload.empty() || joiner.decode(frame.payload) == frame.shown);
  }

  const auto& newest = stream.add_to_spine(page(0));
  EXPECT_TRUE(Dav1dDecoder().decode(JoinKeyCoder().encode(newest.spine).value()) == newest.shown);
  FrameCoder standby(8);
  standby.resume(0, first.spine.decoded.picture);
  standby.encode({}, page(0), {.kind = FrameKind::kSpine, .read_slot = 0, .refresh_slot = 1}).value();
  EXPECT_GT(compare(*page(0), *standby.spine().decoded.picture).worst_block, 25);
}

TEST(ALongerPlayout, BringsADensePageWhole) {
  for (const Duration playout : {kDefaultPlayout, Duration{500ms}}) {
    CodedStream stream(1.1, playout);
    for (int step = 0; step < 42; ++step) stream.add(noise(kSize, 1, 1));
    stream.add(small_text(kSize));
    EXPECT_EQ(stream.coder.next_part_at() == kNever, playout > kDefaultPlayout);
  }
}

}  // namespace
}  // namespace holdfast
