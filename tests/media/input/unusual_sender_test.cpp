// Recorders and senders whose habits FFmpeg's demuxers do not allow for.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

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

class LiveDash : public InputTest {
 protected:
  // Gives the URL of a broadcast of 12 s that has begun.
  std::string broadcast(const std::string& options) {
    packager_.emplace(kFfmpeg +
                      "-re -f lavfi -i testsrc=s=64x64:r=30:d=12 -f lavfi -i sine=d=12 -c:v libx264 "
                      "-tune zerolatency -g 30 -c:a aac -f dash -seg_duration 2 -hls_playlist 1 " +
                      options + " " + path("live.mpd"));
    const Instant latest = monotonic_now() + 60s;
    while (!std::filesystem::exists(path("chunk-stream0-00002.m4s")) && monotonic_now() < latest)
      std::this_thread::sleep_for(50ms);
    return server.url + "live.mpd";
  }

  const WebServer server{path("")};

 private:
  std::optional<ToolCommand> packager_;
};

class AnyLiveDash : public LiveDash, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(With, AnyLiveDash,
                         testing::Values("", "-window_size 5 -use_timeline 0", "-af atrim=0:8"));

TEST_P(AnyLiveDash, IsRefusedAndItsPlaylistIsReadOnceAndToItsEnd) {
  EXPECT_THAT(driver.open({.url = broadcast(GetParam())}), HasSubstr("it is live DASH"));
  const auto demuxer = open(server.url + "master.m3u8").value();
  int pictures = 0;
  while (const auto packet = demuxer->read(30s).value())
    pictures += demuxer->context().streams[packet->stream_index]->codecpar->width > 0 ? 1 : 0;
  EXPECT_EQ(pictures, 12 * 30);
}

TEST_F(LiveDash, IsPlayedByTheCommandThatItsRefusalNames) {
  const std::string url = broadcast("");
  std::string command = driver.open({.url = url});
  ASSERT_THAT(command, HasSubstr(" | holdfast encoder --input - "));
  command = command.substr(0, command.find(" | ")).substr(command.find("ffmpeg -re"));
  command.replace(command.find("URL"), 3, url);
  ASSERT_EQ(mkfifo(path("pipe").c_str(), S_IRWXU), 0);
  ASSERT_EQ(driver.open({.url = path("pipe")}), "");
  const ToolCommand reader(command + " </dev/null 2>/dev/null >" + path("pipe"));
  EXPECT_TRUE(driver.run_until([&] { return driver.audio.size() > 9 * 50; }));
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

// Phrases of 400 ms, one each second.
TEST_F(MutedSender, IsHeardWholeThoughItSendsSoundOnlyWhileSomeoneSpeaks) {
  make("talk.mkv",
       "-f lavfi -i color=s=64x64:r=30:d=12 -f lavfi -i sine=d=12:r=48000:samples_per_frame=960 "
       "-af \"aselect='lt(mod(t,1),0.399)'\" -c:v libx264 -tune zerolatency -c:a mp2 -b:a 48k");
  const std::string url = "tcp://" + HeldPort(SOCK_STREAM).address;
  ASSERT_EQ(driver.open({.url = url + "?listen=1"}), "");
  const ToolCommand sender(kFfmpeg + "-re -i " + path("talk.mkv") +
                           " -c copy -max_interleave_delta 100000 -f mpegts " + url);
  std::size_t seen = 0;
  int in_time = 0;
  EXPECT_TRUE(driver.run_until([&] {
    for (; seen < driver.audio.size(); ++seen)
      in_time += monotonic_now() - driver.audio[seen].at < 150ms ? 1 : 0;
    return driver.notices().find("has dropped") != std::string::npos;
  }));
  EXPECT_GE(in_time, 12 * 20 * 95 / 100);
}

TEST_F(MutedSender, KeepsItsPictureMovingWhenItsSoundIsBack) {
  EXPECT_LT(longest_step_at_a_mute_of("4"), 2500ms);
}

TEST_F(MutedSender, KeepsItsPictureMovingAfterAShortMuteToo) {
  EXPECT_LT(longest_step_at_a_mute_of("1.1"), 1400ms) << "the picture stood";
}

}  // namespace
}  // namespace holdfast
