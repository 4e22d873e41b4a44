#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "media/input/track.h"
#include "tools.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast {
namespace {

// A live sender, each of whose pictures shows its number as a shade, and a standby's track.
class RestingTrack : public InputTest, public testing::WithParamInterface<const char*> {
 protected:
  // The class is so many pictures behind the sender.
  static constexpr int kUnsent = 8;
  // And a decoder may keep so many back.
  static constexpr int kHeldBack = 3;

  void SetUp() override {
    const std::string file = make(
        "numbers.ts", "-f lavfi -i color=s=128x64:r=30:d=2,geq=lum=20+3*N:cb=128:cr=128 -colorspace bt709 " +
                          std::string(GetParam()));
    AVFormatContext* opened = nullptr;
    ASSERT_EQ(avformat_open_input(&opened, file.c_str(), nullptr, nullptr), 0);
    input.reset(opened);
    origin = monotonic_now();
    send_until(kHeldBack);
    while (numbers.empty()) take_captures();
  }

  [[nodiscard]] Instant due(int number) const { return origin + (number * kCapturePeriod); }

  void send_until(int last, bool is_resting = false) {
    for (; sent <= last; ++sent) {
      Owned<AVPacket> packet(av_packet_alloc());
      ASSERT_EQ(av_read_frame(input.get(), packet.get()), 0);
      av_packet_rescale_ts(packet.get(), input->streams[0]->time_base, {1, AV_TIME_BASE});
      if (sent == 0) first_stamp = Duration{packet->pts};
      std::this_thread::sleep_until(to_steady(due(sent)));
      const Duration decoded{packet->dts};
      timeline.on_read(decoded, Duration{packet->pts}, origin + decoded - first_stamp, /*was_held=*/false);
      if (is_resting) source.rest(due(sent - kUnsent));
      track.push({}, std::move(packet),
                 sent == 0 ? Track::open_decoder(*input->streams[0], /*may_be_live=*/true).value() : nullptr);
    }
  }

  // Gives the newest picture that was captured before the rest began.
  int rest_until(int last) {
    send_until(last, /*is_resting=*/true);
    take_captures();
    const int newest = numbers.back();
    numbers.clear();
    return newest;
  }

  void take_captures() {
    std::this_thread::sleep_for(1ms);
    while (const std::optional<Capture> capture = source.take_capture(monotonic_now())) {
      source.encode(monotonic_now(), {.id = capture->id, .kind = FrameKind::kSharedKey});
      std::optional<Encoded> key;
      while (!(key = source.take_encoded(monotonic_now()))) std::this_thread::sleep_for(100us);
      const Picture picture = Dav1dDecoder().decode(key->payload).value();
      const auto [darkest, lightest] = std::ranges::minmax(picture.bytes().first(128 * 64));
      EXPECT_LE(lightest - darkest, 2) << "it is not one picture";
      numbers.push_back((picture.row(0, 32)[64] - 19) / 3);
    }
  }

  bool captures(int number) {
    const Instant limit = monotonic_now() + 60s;
    while ((numbers.empty() || numbers.back() < number) && monotonic_now() < limit) take_captures();
    return !numbers.empty() && numbers.back() >= number;
  }

  Owned<AVFormatContext> input;
  Instant origin;
  Duration first_stamp{};
  int sent = 0;
  std::vector<int> numbers;
  Av1Source source{kDefaultMaxMbps, [] {}};
  Timeline timeline{InputKind::kNetwork};
  Outlet outlet{source};
  Track track{AVMEDIA_TYPE_VIDEO, InputKind::kNetwork, timeline, outlet};
};

TEST_P(RestingTrack, ShowsNothingUntilItIsWokenAndThenAllThatTheClassHasNotHad) {
  constexpr int kLast = 50;
  EXPECT_LE(rest_until(kLast), kHeldBack + 1);
  EXPECT_EQ(source.state(), SourceState::kLive);
  source.wake();
  ASSERT_TRUE(captures(kLast - kHeldBack));
  const Instant done = monotonic_now();

  std::erase_if(numbers, [](int number) { return number <= kHeldBack + 1; });  // if the process was stalled
  EXPECT_TRUE(std::ranges::is_sorted(numbers));
  EXPECT_GE(numbers.front(), kLast - kUnsent - 1);
  for (int number = kLast - kUnsent + 1; number <= kLast - kHeldBack; ++number) {
    const bool is_of_use = due(number) > done - 400ms;
    EXPECT_TRUE(!is_of_use || std::ranges::count(numbers, number) > 0) << number;
  }
}

TEST_P(RestingTrack, BringsNoSilentSenderBackToLife) {
  rest_until(25);
  track.note_silence();
  outlet.disconnect();
  source.wake();
  while (track.has_queued()) take_captures();
  std::this_thread::sleep_for(100ms);  // for the last packet, which could only make it fail
  EXPECT_EQ(source.state(), SourceState::kDisconnected);
}

TEST_P(RestingTrack, ShowsTheNewestPictureOfASenderThatIsBackWithAStillScreen) {
  constexpr int kLast = 25;
  rest_until(kLast);
  track.note_silence();
  outlet.disconnect();
  track.show_again();
  ASSERT_TRUE(captures(kLast - kHeldBack));
  EXPECT_EQ(source.state(), SourceState::kLive);
  EXPECT_GE(numbers.front(), kLast - kHeldBack);
}

TEST_P(RestingTrack, ThatIsOffTheAirTakesItWithItsNewestPicture) {
  constexpr int kLast = 40;
  Outlet other = outlet.for_backup();
  const auto white = std::make_shared<Picture>(PictureSize{128, 64});
  std::fill_n(white->row(0, 0), 128 * 64, 235);
  constexpr int kWhite = 72;
  while (sent <= kLast || numbers.back() != kWhite) {
    outlet.note_damage();
    other.show(white, monotonic_now());
    send_until(std::min(sent, kLast));
    take_captures();
  }
  numbers = {kWhite};
  other.disconnect();
  outlet.play({.at = monotonic_now(), .opus = Bytes(20)});
  const Instant limit = monotonic_now() + 60s;
  while (numbers.back() == kWhite && monotonic_now() < limit) take_captures();
  std::erase(numbers, kWhite);
  ASSERT_FALSE(numbers.empty());
  EXPECT_GE(numbers.front(), kLast - kHeldBack);
}

constexpr std::array kNames{"Keys", "Reordered", "GradualRefresh"};

INSTANTIATE_TEST_SUITE_P(Senders, RestingTrack,
                         testing::Values("-c:v libx264 -qp 1 -g 15 -tune zerolatency",
                                         "-c:v libx264 -qp 1 -g 15 -bf 2 -b_strategy 0",
                                         "-c:v libx264 -qp 1 -g 15 -tune zerolatency -intra-refresh 1"),
                         [](const auto& info) { return kNames.at(info.index); });

}  // namespace
}  // namespace holdfast
