#include "media/av1/frame_coder.h"

#include <gtest/gtest.h>

#include <vector>

#include "core/base/random.h"
#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "media/av1/change_guess.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/obu.h"
#include "media/av1/self_test.h"
#include "media/input/picture_converter.h"

namespace holdfast {

namespace {

// Decodes a frame only if its reference is in its slot, as the viewer core does.
struct Watcher {
  bool see(const CodedStream::Frame& frame) {
    const EncodeRequest& request = frame.request;
    if (frame.payload.empty()) return true;
    if (is_key(request.kind)) {
      held.fill(request.id);
    } else if (held[request.read_slot] != request.reference) {
      return false;
    } else if (request.refresh_slot != kNoSlot) {
      held[request.refresh_slot] = request.id;
    }
    EXPECT_TRUE(decoder.decode(frame.payload) == frame.shown) << "frame " << raw(request.id);
    return true;
  }

  Dav1dDecoder decoder;
  std::array<FrameId, kSlotCount> held{};
};

class OfSize : public testing::TestWithParam<PictureSize> {};
INSTANTIATE_TEST_SUITE_P(Av1, OfSize,
                         testing::Values(PictureSize{640, 360}, PictureSize{1030, 194}, PictureSize{16, 16}),
                         [](const auto& each) { return std::to_string(each.param.width); });

TEST_P(OfSize, AnySlotsDecodeExactlyThroughRandomLoss) {
  CodedStream stream;
  Random random(1);
  std::array<FrameId, kSlotCount> held{};
  for (const SharedPicture& picture : varied_pictures(GetParam())) {
    const FrameId id = stream.next_id();
    if (raw(id) % 50 == 1) {
      held.fill(id);
      stream.add(picture, {.id = id, .kind = FrameKind::kSharedKey});
      continue;
    }
    const auto read = static_cast<std::uint8_t>(random.below(kSlotCount));
    const auto refresh = random.below(4) == 0 ? read : static_cast<std::uint8_t>(random.below(kSlotCount));
    const auto kind = static_cast<FrameKind>(random.below(3));
    const bool kept = kind != FrameKind::kInner || random.below(2) == 0;
    const auto& frame = stream.add(picture, {id, kind, held[read], read, kept ? refresh : kNoSlot});
    if (kept) held[refresh] = id;
    EXPECT_TRUE(kind == FrameKind::kInner || *frame.spine.decoded.picture == frame.shown)
        << "the encoder drifted";
  }

  std::size_t decoded = 0;
  for (int viewer = 0; viewer < 8; ++viewer) {
    Watcher watcher;
    for (const auto& frame : stream.frames) {
      if (is_key(frame.request.kind) || random.unit() > 0.15) decoded += watcher.see(frame) ? 1 : 0;
    }
  }
  EXPECT_GT(decoded, 2 * stream.frames.size());
}

TEST_P(OfSize, AJoinKeyOfAnySpineFrameLeadsOnExactly) {
  CodedStream stream(1);
  stream.most_put_off = 3;
  for (const SharedPicture& picture : varied_pictures(GetParam())) stream.add(picture);
  JoinKeyCoder join_keys;
  for (std::size_t spine = 0; spine < stream.frames.size(); ++spine) {
    const auto& keyed = stream.frames[spine];
    if (keyed.request.kind == FrameKind::kInner || keyed.payload.empty()) continue;
    const Bytes key = join_keys.encode(keyed.spine).value();
    // A temporal delimiter, then the sequence header and its length. A browser restarts if it differs.
    EXPECT_TRUE(std::equal(key.begin(), key.begin() + 4 + key[3], stream.frames[0].payload.begin()));
    Watcher joiner;
    joiner.see({{.id = keyed.request.id, .kind = FrameKind::kJoinKey}, key, keyed.shown});
    for (std::size_t later = spine + 1; later < stream.frames.size(); ++later) {
      EXPECT_TRUE(joiner.see(stream.frames[later]));
    }
  }
}

TEST(Av1, AnAnchorRescuesAViewerThatMissedAllSinceItsReference) {
  CodedStream stream;
  const auto pictures = varied_pictures({640, 360});
  Watcher watcher;
  EXPECT_TRUE(watcher.see(stream.add(pictures[0])));
  stream.planning.confirm(FrameId{1});
  std::size_t index = 1;
  while (stream.add_planned(pictures[index], {}, index >= 36).request.kind != FrameKind::kAnchor ||
         index < 36)
    ASSERT_LT(++index, 56);
  EXPECT_TRUE(watcher.see(stream.frames.back()));
  EXPECT_GT(compare(*pictures[index], stream.frames.back().shown).worst_block, 28) << "it left a block stale";
  while (++index < 70) EXPECT_TRUE(watcher.see(stream.add(pictures[index]))) << index;
}

TEST(Av1, AFullSizeDesktopStaysLegibleAndCanBeJoined) {
  CodedStream stream;
  for (const Duration start : {9700ms, 19700ms}) {
    for (int step = 0; step < 17; ++step) {
      const SharedPicture picture = desktop_at(start + (step * kCapturePeriod));
      const Fidelity fidelity = compare(*picture, stream.add(picture).shown);
      EXPECT_GT(fidelity.whole, 42);
      EXPECT_GT(fidelity.worst_block, 26);
    }
  }
  std::size_t spine = 24;
  while (stream.frames[spine].request.kind == FrameKind::kInner) --spine;
  const auto& keyed = stream.frames[spine];
  Watcher joiner;
  joiner.see(
      {{keyed.request.id, FrameKind::kJoinKey}, JoinKeyCoder().encode(keyed.spine).value(), keyed.shown});
  for (std::size_t later = spine + 1; later < stream.frames.size(); ++later)
    EXPECT_TRUE(joiner.see(stream.frames[later]));
}

TEST(Av1, AJoinKeyIsExactAndSmallerThanALosslessKeyWhileAPageStays) {
  constexpr PictureSize kSize{1280, 720};
  // Debian 12's libaom mostly fails to make an exact correction, so there only the pictures are judged.
  const bool is_old = is_old_libaom();
  const SharedPicture code = small_text({1280, 1400});
  const std::array pages{part_of(*desktop_at(20s), 100, 200, kSize), part_of(*code, 0, 0, kSize)};
  CodedStream stream;
  JoinKeyCoder join_keys;
  const auto join = [&] {
    const auto& frame = stream.frames.back();
    const Bytes key = join_keys.encode(frame.spine).value();
    EXPECT_TRUE(Dav1dDecoder().decode(key) == frame.shown);
    return std::pair(key, JoinKeyCoder().encode({frame.spine.decoded}).value().size());
  };
  for (const SharedPicture& page : {pages[0], pages[1], pages[0]}) {
    stream.add_to_spine(page);
    for (unsigned step = 0; step < 5; ++step) {
      const auto [key, lossless] = join();
      EXPECT_TRUE(is_old || key.size() < lossless * 3 / 4) << "frame " << stream.frames.size();
      Dav1dDecoder joiner;
      for (const ByteView unit : temporal_units(key)) EXPECT_TRUE(joiner.decode(unit));
      auto typed = std::make_shared<Picture>(*page);
      for (int y = 700; y < 712; ++y) std::fill_n(typed->row(0, y), 8 * step, 128);
      do {
        const auto& next = stream.add(typed);
        EXPECT_TRUE(joiner.decode(next.payload) == next.shown);
      } while (stream.frames.back().request.kind == FrameKind::kInner);
    }
  }
  // A scroll leaves nothing of the page, and a jump down it is a large change that needs the picture before.
  stream.add_to_spine(pages[1]);
  for (const int stride : {6, 30}) {
    for (int step = 1; step <= 8; ++step) stream.add(part_of(*code, 0, step * stride, kSize));
    stream.add_to_spine(stream.last);
    const auto [key, lossless] = join();
    EXPECT_TRUE(is_old || key.size() <= lossless);
  }
  // Nor does sharpening what a scroll brought make it the page that came before.
  stream.add_planned(pages[1], {.needs_key = true});
  for (int step = 1; step <= 88; ++step)
    stream.add(part_of(*code, 0, std::min(step, 60) * 11 / 2 * 2, kSize));
  stream.add_to_spine(stream.last);
  const auto [key, lossless] = join();
  EXPECT_LE(key.size(), lossless);
}

TEST(Av1, TheJoinKeyOfTheLargestNoisiestPictureFitsAFrame) {
  EXPECT_LT(JoinKeyCoder().encode({{0, noise(streamed_size({2560, 1600}), 1, 256)}}).value().size(),
            kMaxFrameBytes);
}

TEST(Av1, ABusyPictureIsHeldUnderTheCap) {
  const SharedPicture grain = noise({1280, 720}, 1, 40);
  Random random(2);
  CodedStream capped(2);
  CodedStream lavish(1000);
  for (int step = 0; step < 90; ++step) {
    const auto jump = [&] { return static_cast<int>(random.below(180)) * 2; };
    const SharedPicture picture = part_of(*grain, jump(), jump(), {640, 360});
    capped.add(picture);
    if (step < 30) lavish.add(picture);
  }
  constexpr std::size_t kCap = 2'000'000 / 8;
  ASSERT_GT(lavish.bytes(0, 30), 2 * kCap);
  for (std::size_t from = 15; from <= 60; ++from) EXPECT_LT(capped.bytes(from, 30), kCap) << from;
}

TEST(Av1, AStillPictureSharpensAndThenCostsNextToNothing) {
  const SharedPicture handout = desktop_at(20s);
  CodedStream stream;
  stream.add(noise({640, 360}, 1, 1));
  const SharedPicture page = part_of(*handout, 100, 200, {640, 360});
  const double at_first = compare(*page, stream.add_to_spine(page).shown).whole;
  for (int step = 0; step < 90; ++step) stream.add(page);
  EXPECT_GT(compare(*page, stream.frames.back().shown).whole, at_first + 3);
  EXPECT_LT(stream.bytes(stream.frames.size() - 30, 30), 30 * 100);
}

TEST(Av1, SmallTextThatCameAtTheCoarsestQuantizerEndsNearlyAsSharpAsAny) {
  constexpr PictureSize kSize{1280, 720};
  constexpr PictureSize kText{1280, 128};
  const SharedPicture text = small_text(kText);
  // A page that comes alone is never coarse, so this one comes with a film, which then ends.
  const auto page = [&](unsigned step, unsigned grain) {
    auto picture = std::make_shared<Picture>(*noise(kSize, step, grain));
    for (int plane = 0; plane < Picture::kPlanes; ++plane)
      std::copy_n(text->row(plane, 0), text->width(plane) * text->height(plane), picture->row(plane, 0));
    return picture;
  };
  const auto flip = [&](int busy_frames) {
    const unsigned grain = busy_frames > 0 ? 120 : 1;
    const auto fidelity = [&](const CodedStream::Frame& frame) {
      return compare(*text, *part_of(frame.shown, 0, 0, kText)).whole;
    };
    CodedStream stream(2);
    stream.most_put_off = 3;
    for (int step = 0; step < 8; ++step) stream.add(noise(kSize, step, step < busy_frames ? 120 : 1));
    const double at_first = fidelity(stream.add_to_spine(page(9, grain)));
    for (int step = 0; step < 120; ++step) stream.add(page(9, 1));
    return std::pair(at_first, fidelity(stream.frames.back()));
  };
  const auto [easy_first, easy_last] = flip(0);
  const auto [coarse_first, coarse_last] = flip(8);
  ASSERT_LT(coarse_first, easy_first - 8);
  EXPECT_GT(coarse_last, easy_last - 1.5);
}

TEST(Av1, TextSharpensWhileAFilmPlaysBesideIt) {
  const SharedPicture page = small_text({1280, 720});
  const auto text_of = [](const Picture& picture) { return part_of(picture, 0, 128, {1280, 592}); };
  CodedStream stream;
  for (unsigned step = 0; step < 40; ++step) {
    auto picture = std::make_shared<Picture>(*page);
    const SharedPicture film = noise({256, 96}, step, 60);
    for (int y = 0; y < film->height(0); ++y)
      std::copy_n(film->row(0, y), film->width(0), picture->row(0, y));
    stream.add(picture);
  }
  const auto fidelity = [&](const CodedStream::Frame& frame) {
    return compare(*text_of(*page), *text_of(frame.shown)).whole;
  };
  EXPECT_GT(fidelity(stream.frames.back()), fidelity(stream.frames[8]) + 2);
}

TEST(Av1, TheFirstScrollAfterTheFirstKeyIsFollowed) {
  const SharedPicture page = small_text({2560, 1500});
  CodedStream stream;
  for (const int top : {0, 24}) stream.add(part_of(*page, 0, top, {2560, 1440}));
  EXPECT_LT(stream.bytes(1, 1), stream.bytes(0, 1) / 4);
}

TEST(Av1, ATakeoverInMidScrollCostsAboutWhatTheLeaderWouldHavePaid) {
  const auto pictures = varied_pictures({1280, 720});
  CodedStream stream;
  std::size_t index = 0;
  while (stream.add(pictures.at(index)).request.kind == FrameKind::kInner || index < 16) ++index;
  const auto& own = stream.frames.back();
  FrameCoder standby(8);
  standby.resume(own.request.read_slot, stream.frames[raw(own.request.reference) - 1].spine.decoded.picture);
  EXPECT_LT(standby.encode({}, pictures[index], own.request).value().size(), own.payload.size() * 3 / 2);
}

TEST(Av1, TheInstalledLibrariesPassTheSelfTest) {
  EXPECT_TRUE(encoder_and_decoder_agree());
}

TEST(Av1, AKeyMayChangeTheSize) {
  CodedStream stream;
  Watcher watcher;
  for (const PictureSize size : {PictureSize{320, 180}, PictureSize{642, 482}, PictureSize{64, 64}}) {
    watcher.see(stream.add(noise(size, 1, 20)));
    EXPECT_EQ(stream.add(noise(size, 2, 20)).shown.size(), size);
    EXPECT_TRUE(watcher.see(stream.frames.back()));
  }
}

TEST(ChangeGuess, TellsANewPageFromAScroll) {
  const SharedPicture page = desktop_at(20s);
  EXPECT_EQ(guess_change(*page, Picture(*page)).bytes, 0);
  const std::uint32_t scroll = guess_change(*page, *desktop_at(20100ms)).bytes;
  EXPECT_GT(scroll, 0);
  EXPECT_GT(guess_change(*desktop_at(0s), *page).bytes, 8 * scroll);
}

TEST(FrameCoder, FollowsAPatchThatGrowsLighterByOneShadeAtATime) {
  constexpr int kSide = 32;
  CodedStream stream;
  for (int shade = 40; shade < 70; ++shade) {
    const auto picture = std::make_shared<Picture>(PictureSize{640, 360});
    for (int y = 0; y < kSide; ++y) std::fill_n(picture->row(0, y), kSide, shade);
    EXPECT_NEAR(stream.add_to_spine(picture).shown.row(0, 8)[8], shade, 6);
  }
}

}  // namespace
}  // namespace holdfast
