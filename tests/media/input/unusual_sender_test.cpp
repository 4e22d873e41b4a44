// Recorders and senders whose habits FFmpeg's demuxers do not allow for.
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "kits/known_kit/known_issue.h"
#include "media/input/demuxer.h"
#include "tools.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

const std::string kNoise =
    "-f lavfi -i color=s=320x180:r=30:d=4,noise=alls=100:allf=t -c:v libx264 -preset ultrafast -g 15 ";

auto open(const std::string& input) {
  return Demuxer::open(parse_input(input, "").value(), {});
}

using Mp4 = InputTest;

class GrowingMp4 : public InputTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(With, GrowingMp4, testing::Values("frag_keyframe+empty_moov", "frag_keyframe"));

TEST_P(GrowingMp4, IsReadBeyondWhatItHadWhenItWasOpened) {
  const std::string whole = make("whole.mp4", kNoise + "-movflags " + GetParam());
  const auto half = static_cast<std::streamoff>(std::filesystem::file_size(whole) / 2);
  std::filesystem::copy_file(whole, path("talk.mp4"));
  std::filesystem::resize_file(path("talk.mp4"), static_cast<std::uintmax_t>(half));
  const auto demuxer = open(path("talk.mp4")).value();
  std::ofstream(path("talk.mp4"), std::ios::app) << std::ifstream(whole).seekg(half).rdbuf();
  EXPECT_LE(demuxer->context().duration, 0) << "its length is not known yet";
  int pictures = 0;
  while (demuxer->read(10s).value() != nullptr) ++pictures;
  EXPECT_EQ(pictures, 120);
}

TEST_F(Mp4, WithItsIndexAtItsEndIsRefusedOnlyIfItsServerTakesNoRanges) {
  make("talk.mp4", kNoise);
  const WebServer server(path(""));
  EXPECT_TRUE(open(server.url + "talk.mp4").has_value());
  const auto refused = open(server.url + "talk.mp4?whole");
  ASSERT_FALSE(refused.has_value());
  EXPECT_THAT(refused.error(), HasSubstr("its index is at its end"));
}

using LiveDash = InputTest;

TEST_F(LiveDash, IsReadOnceAndToItsEnd) {
  const WebServer server(path(""));
  const ToolCommand packager(kFfmpeg +
                             "-re -f lavfi -i testsrc=s=64x64:r=30:d=8 -f lavfi -i sine=d=8 -c:v libx264 "
                             "-tune zerolatency -g 30 -c:a aac -f dash -seg_duration 1 " +
                             path("live.mpd"));
  const Instant latest = monotonic_now() + 60s;
  while (!std::filesystem::exists(path("chunk-stream0-00003.m4s")) && monotonic_now() < latest)
    std::this_thread::sleep_for(50ms);
  const auto demuxer = open(server.url + "live.mpd").value();
  std::int64_t last = INT64_MIN;
  auto packet = demuxer->read(20s);
  for (; packet && *packet != nullptr; packet = demuxer->read(20s)) {
    if ((*packet)->stream_index != 0) continue;
    ASSERT_GT((*packet)->dts, std::exchange(last, std::max(last, (*packet)->dts))) << "a picture came again";
  }
  EXPECT_TRUE(packet.has_value()) << "it does not end";
  EXPECT_GT(static_cast<double>(last) * av_q2d(demuxer->context().streams[0]->time_base), 7.5);
}

class OddLiveDash : public InputTest {
 protected:
  // How far the pictures of a broadcast of 12 s are read.
  double last_picture_s(const std::string& options) {
    const WebServer server(path(""));
    const ToolCommand packager(kFfmpeg +
                               "-re -f lavfi -i testsrc=s=64x64:r=30:d=12 -f lavfi -i sine=d=12 -c:v libx264 "
                               "-tune zerolatency -g 30 -c:a aac -f dash -seg_duration 2 " +
                               options + " " + path("live.mpd"));
    const Instant latest = monotonic_now() + 60s;
    while (!std::filesystem::exists(path("chunk-stream0-00003.m4s")) && monotonic_now() < latest)
      std::this_thread::sleep_for(50ms);
    const auto demuxer = open(server.url + "live.mpd").value();
    std::int64_t last = 0;
    for (auto packet = demuxer->read(7s); packet && *packet != nullptr; packet = demuxer->read(7s)) {
      if ((*packet)->stream_index == 0) last = std::max(last, (*packet)->dts);
    }
    return static_cast<double>(last) * av_q2d(demuxer->context().streams[0]->time_base);
  }
};

TEST_F(OddLiveDash, IsReadToItsEndWithNoTimeline) {
  const KnownIssue issue("odd-live-dash", "the pictures stop early", KnownIssue::kSometimes);
  EXPECT_GT(last_picture_s("-window_size 5 -use_timeline 0"), 11.5) << "the pictures stop early";
}

TEST_F(OddLiveDash, IsReadToItsEndThoughItsSoundEndsFirst) {
  const KnownIssue issue("odd-live-dash", "the pictures stop early", KnownIssue::kSometimes);
  EXPECT_GT(last_picture_s("-af atrim=0:8"), 11.5) << "the pictures stop early";
}

TEST(DashManifest, HasALengthOnlyOnceItIsClosed) {
  EXPECT_EQ(length_of_closed_manifest(R"(<MPD type="static" mediaPresentationDuration="PT1H2M3.5S">)"),
            3723.5);
  EXPECT_FALSE(length_of_closed_manifest(R"(<MPD type="dynamic" mediaPresentationDuration="PT9S">)"));
  EXPECT_FALSE(length_of_closed_manifest(R"(<MPD type="static" mediaPresentationDuration="PT9)"));
}

// FFmpeg's muxer keeps its last bunch of sound until the next comes.
class MutedSender : public InputTest {
 protected:
  // The longest time between two flashes, which are sent a second apart.
  Duration longest_step_at_a_mute_of(const std::string& seconds) {
    make("talk.mkv", flashes_and_beeps("64x64", 9) + "-c:v libx264 -tune zerolatency -c:a aac " +
                         "-af \"aselect='not(between(t,2.7,2.7+" + seconds + "))'\"");
    const std::string url = "tcp://" + HeldPort(SOCK_STREAM).address;
    EXPECT_EQ(driver.open({.url = url + "?listen=1"}), "");
    const ToolCommand sender(kFfmpeg + "-re -i " + path("talk.mkv") +
                             " -c copy -max_interleave_delta 100000 -f mpegts " + url);
    EXPECT_TRUE(driver.run_until([&] { return driver.notices().find("has dropped") != std::string::npos; }));
    const std::vector<Instant> flashes = flash_times();
    EXPECT_GE(flashes.size(), 4);
    Duration longest{};
    for (std::size_t index = 2; index < flashes.size(); ++index)
      longest = std::max(longest, flashes[index] - flashes[index - 1]);
    return longest;
  }
};

TEST_F(MutedSender, KeepsItsPictureMovingWhenItsSoundIsBack) {
  EXPECT_LT(longest_step_at_a_mute_of("4"), 2500ms);
}

TEST_F(MutedSender, KeepsItsPictureMovingAfterAShortMuteToo) {
  EXPECT_LT(longest_step_at_a_mute_of("1.1"), 1400ms) << "the picture stood";
}

}  // namespace
}  // namespace holdfast
