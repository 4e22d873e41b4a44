#include <gtest/gtest.h>

#include <set>

#include "kits/known_kit/known_issue.h"
#include "media/input/outlet.h"
#include "media/input/page_joiner.h"
#include "media/input/playback.h"
#include "media/input/timeline.h"
#include "transport/net/clock.h"
#include "transport/srt/contender.h"
#include "transport/srt/copy_name.h"

namespace holdfast {
namespace {

constexpr Instant kStart{1h};

class PagesPieces : public testing::Test {
 protected:
  void put(PagePiece piece, char letter) {
    const auto byte = static_cast<std::uint8_t>(letter);
    piece.bytes = {&byte, 1};
    piece.count = std::max<std::uint16_t>(piece.count, 1);
    joiner.put(wire::write(piece).view());
  }

  // Its packets, with a space after each.
  std::string taken() {
    std::string text;
    while (const auto packet = joiner.take())
      text += std::string(packet->bytes.begin(), packet->bytes.end()) + ' ';
    return text;
  }

  PageJoiner joiner;
};

TEST_F(PagesPieces, GiveEachPictureOnceAndInOrderWhicheverPathIsFirst) {
  put({.is_key = true, .number = 1, .index = 1, .count = 2}, 'b');
  put({.number = 3}, 'd');
  put({.is_key = true, .number = 1, .index = 1, .count = 2}, 'b');
  EXPECT_EQ(taken(), "");
  put({.is_key = true, .number = 1, .count = 2}, 'a');
  put({.number = 2}, 'c');
  put({.number = 2}, 'c');
  EXPECT_EQ(taken(), "ab c d ");
}

TEST_F(PagesPieces, GiveSoundButNoPictureFromAHoleUntilAKey) {
  put({.number = 1}, 'x');
  put({.is_sound = true, .number = 1}, '1');
  put({.is_sound = true, .number = 2}, '2');
  put({.is_key = true, .number = 2}, 'a');
  put({.number = 4}, 'x');
  put({.is_sound = true, .number = 3}, '3');
  put({.is_sound = true, .number = 3}, '3');
  EXPECT_EQ(joiner.picture(), 2U);
  put({.is_key = true, .number = 5}, 'b');
  put({.number = 3}, 'x');
  EXPECT_EQ(taken(), "2 a 3 b ");
}

TEST_F(PagesPieces, GiveOnlySoundFromAFailureUntilALaterKey) {
  put({.is_key = true, .number = 1}, 'a');
  joiner.await_key();
  put({.is_key = true, .number = 1}, 'x');
  put({.number = 2}, 'x');
  put({.is_sound = true, .number = 1}, '1');
  EXPECT_EQ(joiner.picture(), 0U);
  put({.is_key = true, .number = 3}, 'b');
  put({.number = 4}, 'c');
  EXPECT_EQ(taken(), "a 1 b c ");
}

TEST_F(PagesPieces, TellOfAPauseAsTheNewestSoundDoes) {
  put({.is_sound = true, .is_paused = true, .number = 2}, '2');
  put({.is_sound = true, .number = 1}, '1');
  put({.is_key = true, .number = 1}, 'a');
  EXPECT_TRUE(joiner.is_paused());
  put({.is_sound = true, .number = 3}, '3');
  put({.is_sound = true, .is_paused = true, .number = 2}, '2');
  EXPECT_FALSE(joiner.is_paused());
}

TEST_F(PagesPieces, AreForgottenOldestFirstWhenTooManyWait) {
  put({.is_key = true, .number = 1}, 'a');
  for (std::uint32_t more = 0; more < PageJoiner::kMostWaitingPieces; ++more) put({.number = 3 + more}, 'x');
  put({.number = 2}, 'b');
  EXPECT_EQ(taken(), "a b ");
}

// Plays a page whose key is whole, and no AV1. It hangs up once a key is asked for in place of that one.
class PageWithABadKey final : public ByteFeed {
 public:
  explicit PageWithABadKey(bool& is_asked) : is_asked_(is_asked) {}

  int read(std::span<std::uint8_t> into) override {
    if (is_asked_ || ++sent_ > 1000) return AVERROR_EOF;
    std::this_thread::sleep_for(20ms);
    const Bytes junk(100, 0xff);
    const auto piece = wire::write(PagePiece{.is_sound = sent_ > 1,
                                             .is_key = true,
                                             .number = sent_,
                                             .count = 1,
                                             .stamp_ms = 20 * sent_,
                                             .bytes = junk});
    std::ranges::copy(piece.view(), into.begin());
    return static_cast<int>(piece.view().size());
  }
  [[nodiscard]] bool is_from_page() const override { return true; }
  void reply(ByteView message) override {
    wire::dispatch<PageReceipt>(message, [&](const PageReceipt& receipt) {
      is_asked_ =
          is_asked_ || (encoders_.insert(receipt.encoder).second && sent_ > 0 && receipt.picture == 0);
    });
  }

 private:
  bool& is_asked_;
  std::uint32_t sent_ = 0;
  std::set<std::uint32_t> encoders_;
};

TEST(APage, IsAskedForAKeyWhenItsPictureCannotBeDecoded) {
  const InputPlace place = parse_input("srt://127.0.0.1:9000?mode=listener", "").value();
  Av1Source source(8, [] {}, 240ms);
  Outlet outlet(source);
  bool is_asked = false;
  Playback playback(Demuxer::open(place, {}, {}, std::make_unique<PageWithABadKey>(is_asked)).value(),
                    nullptr, place, {}, outlet, [](const std::string& /*line*/) {});
  EXPECT_FALSE(playback.run({}));
  EXPECT_TRUE(is_asked);
}

class CopyOfAnOldCall final : public ByteFeed {
 public:
  CopyOfAnOldCall(const CallStart& start, Instant now)
      : caller_({}, with_start(draw_copy_name({}), start), now) {}

  int read(std::span<std::uint8_t> /*into*/) override { return AVERROR_EOF; }
  [[nodiscard]] bool is_from_page() const override { return true; }
  [[nodiscard]] bool is_copy() const override { return true; }
  [[nodiscard]] std::optional<Instant> called_at() const override { return caller_.called_at; }
  [[nodiscard]] Instant backlog_since() const override { return caller_.backlog_since; }

 private:
  Contender caller_;
};

Duration first_picture_is_dated_back_by(std::optional<Duration> backlog) {
  const InputPlace place = parse_input("srt://127.0.0.1:9000?mode=listener", "").value();
  Av1Source source(8, [] {}, 240ms);
  Outlet outlet(source);
  const Instant now = monotonic_now();
  auto copy = std::make_unique<CopyOfAnOldCall>(CallStart{.age_of_call = 1min, .backlog = backlog}, now);
  const Playback playback(Demuxer::open(place, {}, {}, std::move(copy)).value(), nullptr, place, {}, outlet,
                          [](const std::string& /*line*/) {});
  outlet.sender_clock().on_read(now, 0s);
  return now - outlet.sender_clock().made(now, 0s, now).value().earliest;
}

// Recorders drop what may have been made in a pause.
TEST(ARestartedEncodersFirstPicture, IsNotDatedBackIntoAPause) {
  EXPECT_LT(first_picture_is_dated_back_by(600ms), 8s) << "recording was turned on 8 s ago";
}

TEST(ARestartedEncodersFirstPicture, IsNotDatedBackIntoAPauseThatHasJustEnded) {
  const Duration dated_back = first_picture_is_dated_back_by(600ms);
  const KnownIssue issue("restart-after-a-pause", "dated_back");
  EXPECT_LT(dated_back, 2s) << "recording was turned on 2 s ago";
}

TEST(ARestartedEncodersFirstPicture, IsDatedBackIfItsSenderHasStalledOrItsCopierCannotTell) {
  EXPECT_GE(first_picture_is_dated_back_by(20s), 20s);
  EXPECT_EQ(first_picture_is_dated_back_by(std::nullopt), 30s);
}

TEST(APagesLatePicture, AddsNothingToTheDelayOfItsSound) {
  Timeline timeline(InputKind::kNetwork, {}, /*puts_sound_first=*/true);
  timeline.on_sound_read(0s, kStart, /*was_held=*/false);
  const Instant late = kStart + 1500ms;
  timeline.on_read(0s, 0s, late, /*was_held=*/false);
  timeline.on_sound_read(1500ms, late, /*was_held=*/false);
  EXPECT_EQ(timeline.picture_due(0s, late, late), late);
  EXPECT_EQ(timeline.sound_due(1500ms, 20ms, late, late), late);
}

TEST(APausedEncoder, KeepsTheDelayThatTheOtherHas) {
  Timeline timeline(InputKind::kNetwork);
  timeline.on_read(0s, 0s, kStart, /*was_held=*/false);
  const Instant awake = kStart + 1s;
  timeline.on_paused(awake);
  for (Duration stamp = 20ms; stamp <= 1s; stamp += 20ms) {
    timeline.on_read(stamp, stamp, awake, /*was_held=*/false);
    timeline.sound_due(stamp, 20ms, awake, awake);
  }
  EXPECT_EQ(timeline.picture_due(1s, awake, awake), awake);
  EXPECT_EQ(timeline.sound_due(1020ms, 20ms, awake, awake), awake + 20ms);
}

TEST(AStandby, KeepsTheLeadersDelayThoughOnePacketWasLate) {
  Timeline leader(InputKind::kNetwork);
  Timeline standby(InputKind::kNetwork);
  for (Duration stamp{}; stamp <= 10s; stamp += 200ms) {
    leader.on_read(stamp, stamp, kStart + stamp, /*was_held=*/false);
    standby.on_read(stamp, stamp, kStart + stamp + (stamp == 1s ? 180ms : 0ms), /*was_held=*/false);
  }
  const Instant now = kStart + 10s;
  standby.keep_up(leader.picture_due(0s, kStart, now), now);
  const Duration behind = standby.picture_due(10s, now, now) - leader.picture_due(10s, now, now);
  EXPECT_LE(behind, 40ms) << "a takeover plays them again";
}

TEST(AStandby, KeepsItsDelayIfItsPacketsWouldMissTheLeaders) {
  Timeline standby(InputKind::kNetwork);
  const Instant now = kStart + 300ms;
  standby.on_read(0s, 0s, now, /*was_held=*/false);
  standby.keep_up(kStart, now);
  EXPECT_EQ(standby.picture_due(0s, now, now), now);
}

TEST(ACopysOpening, IsPlayedWholeOnlyIfItHasNotWaitedLong) {
  for (const Duration backlog : {400ms, 2000ms}) {
    Timeline timeline(InputKind::kNetwork);
    timeline.expect_backlog(kStart);
    for (Duration stamp{}; stamp <= backlog; stamp += 50ms)
      timeline.on_read(stamp, stamp, kStart, /*was_held=*/false);
    EXPECT_EQ(timeline.picture_due(backlog, kStart, kStart), kStart + (backlog < 1s ? backlog : 0s));
  }
}

TEST(TwoOutputs, AreInStepAgainAsSoonAsTheIdleOnesStallIsOver) {
  Timeline timeline(InputKind::kNetwork);
  timeline.on_read(0s, 0s, kStart, /*was_held=*/false);
  Instant now = kStart + 1300ms;
  timeline.on_unseen_stall(now);
  for (Duration stamp = 20ms; stamp <= 1400ms; stamp += 20ms) {
    now = std::max(now + 1ms, kStart + stamp);
    timeline.on_read(stamp, stamp, now, /*was_held=*/false);
    timeline.sound_due(stamp, 20ms, now, now);
  }
  EXPECT_EQ(timeline.picture_due(1400ms, now, now), kStart + 1400ms);
}

TEST(TwoOutputs, ChangePlacesOnlyWhenTheOneOnTheAirFallsSilent) {
  const std::array pictures{std::make_shared<Picture>(PictureSize{16, 16}),
                            std::make_shared<Picture>(PictureSize{16, 16})};
  SenderStamps stamps;
  OutputSwitch outputs(stamps);
  EXPECT_TRUE(outputs.offer(kStart, 0, pictures[0]).is_on_air);
  EXPECT_FALSE(outputs.offer(kStart + 1s, 1, nullptr).is_on_air) << "it has no picture yet";
  EXPECT_TRUE(outputs.offer(kStart + 1s, 0, nullptr).is_on_air);
  EXPECT_FALSE(outputs.offer(kStart + 1099ms, 1, pictures[1]).is_on_air);
  EXPECT_EQ(outputs.offer(kStart + 1100ms, 1, nullptr).picture, pictures[1]) << "its screen may be still";
  EXPECT_FALSE(outputs.offer(kStart + 1101ms, 0, pictures[0]).is_on_air);
  EXPECT_FALSE(outputs.lose(1));
  EXPECT_TRUE(outputs.offer(kStart + 1102ms, 0, nullptr).is_on_air);
  EXPECT_TRUE(outputs.lose(0));
}

// Each output counts from an origin of its own.
SenderStamp stamp_of(std::size_t output, Duration made, bool is_coded_apart = false) {
  return {.line = static_cast<std::uint16_t>(output + 1),
          .print = static_cast<std::uint32_t>(1 + made / 1ms + (is_coded_apart ? output << 20 : 0)),
          .time = made + static_cast<int>(output) * 700ms};
}

TEST(TwoOutputs, ShowNoPictureAgainWhenTheSpareHasStalled) {
  const auto picture = std::make_shared<Picture>(PictureSize{16, 16});
  SenderStamps stamps;
  OutputSwitch outputs(stamps);
  const auto is_shown = [&](Duration at, std::size_t output, Duration made) {
    stamps.note(kStart + at, stamp_of(output, made));
    return outputs.offer(kStart + at, output, picture, {}, stamp_of(output, made)).picture != nullptr;
  };
  for (Duration made{}; made < 1s; made += 40ms) ASSERT_TRUE(is_shown(made, 0, made));
  int repeated = 0;
  for (Duration made{}; made < 1s; made += 40ms) repeated += is_shown(made + 1100ms, 1, made) ? 1 : 0;
  ASSERT_TRUE(is_shown(2100ms, 1, 1s));
  ASSERT_FALSE(is_shown(2101ms, 0, 1s));
  EXPECT_EQ(repeated, 0);
}

TEST(TwoOutputs, ShowNoPictureAgainWhenTheQuickerRunsOut) {
  constexpr Duration kPeriod = 40ms;
  constexpr int kPictures = 25;
  constexpr int kLag = 6;
  const auto picture = std::make_shared<Picture>(PictureSize{16, 16});
  SenderStamps stamps;
  OutputSwitch outputs(stamps);
  std::multiset<int> shown;
  for (int tick = 0; tick < kPictures + kLag; ++tick) {
    for (const int output : {0, 1}) {
      const int number = tick - output * kLag;
      if (number < 0 || number >= kPictures) continue;
      const SenderStamp stamp = stamp_of(output, number * kPeriod);
      stamps.note(kStart + tick * kPeriod, stamp);
      if (outputs.offer(kStart + tick * kPeriod, output, picture, {}, stamp).picture) shown.insert(number);
    }
  }
  ASSERT_EQ(std::set(shown.begin(), shown.end()).size(), kPictures);
  const auto repeated = std::ssize(shown) - kPictures;
  ASSERT_LE(repeated, 4);
  EXPECT_EQ(repeated, 0);
}

TEST(TwoOutputs, PlayNoSoundAgainAndNoOldStillThoughTheyAreCodedApart) {
  const auto picture = std::make_shared<Picture>(PictureSize{16, 16});
  SenderStamps stamps;
  OutputSwitch outputs(stamps);
  const auto offer = [&](Duration at, std::size_t output, Duration made, const SharedPicture& shown) {
    const SenderStamp stamp = stamp_of(output, made, /*is_coded_apart=*/true);
    if (shown) stamps.note(kStart + at, stamp);
    return outputs.offer(kStart + at, output, shown, {}, stamp);
  };
  for (const std::size_t output : {0, 1}) offer(0s, output, 0s, picture);
  ASSERT_TRUE(offer(1s, 0, 1s, picture).is_on_air);
  ASSERT_TRUE(offer(1s, 0, 1s, nullptr).is_on_air);
  const OutputSwitch::Turn turn = offer(1200ms, 1, 20ms, nullptr);
  EXPECT_FALSE(turn.is_on_air);
  EXPECT_EQ(turn.picture, nullptr);
  EXPECT_TRUE(offer(1220ms, 1, 1020ms, nullptr).is_on_air);
  EXPECT_EQ(offer(1240ms, 1, 1040ms, picture).picture, picture);
}

TEST(TwoOutputs, ChangePlacesWhenOnlyTheOneOnTheAirIsDamaged) {
  const auto picture = std::make_shared<Picture>(PictureSize{16, 16});
  SenderStamps stamps;
  OutputSwitch outputs(stamps);
  const auto on_air_at = [&](Duration time) {
    for (const std::size_t output : {outputs.is_on_air(1), outputs.is_on_air(0)})
      outputs.offer(kStart + time, output, picture);
    return outputs.is_on_air(1) ? 1 : 0;
  };
  EXPECT_EQ(on_air_at(0s), 0);
  outputs.note_damage(kStart + 1s, 0);
  EXPECT_EQ(on_air_at(1s), 1);
  outputs.note_damage(kStart + 2s, 1);
  EXPECT_EQ(on_air_at(2s), 1) << "the other is no better";
  EXPECT_EQ(on_air_at(60s), 1) << "both have healed";
}

}  // namespace
}  // namespace holdfast
