// Playlists, cameras and live streams over HTTP.
#include <gmock/gmock.h>

#include <cmath>
#include <csignal>
#include <fstream>
#include <thread>

#include "media/input/demuxer.h"
#include "tools.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

class WebInput : public InputTest {
 protected:
  void make_segment(const std::string& name, const std::string& size, const std::string& options = "") {
    make(name, flashes_and_beeps(size, 1) + "-c:v libx264 -c:a aac " + options);
  }

  void list(const std::vector<std::string>& segments, const std::string& ending = "#EXT-X-ENDLIST\n") {
    std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n";
    for (const std::string& name : segments) text += "#EXT-X-DISCONTINUITY\n#EXTINF:1,\n" + name + "\n";
    std::ofstream(path("next")) << text << ending;
    std::filesystem::rename(path("next"), path("list.m3u8"));
  }

  void play(const std::string& name = "list.m3u8") {
    ASSERT_EQ(driver.open({.url = server.url + name}), "");
    ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  }

  SourceState state_after_a_drop() {
    EXPECT_TRUE(driver.run_until([&] { return driver.state() != SourceState::kLive; }));
    EXPECT_TRUE(driver.run_until(
        [&] { return driver.state() == SourceState::kLive || driver.state() == SourceState::kEnded; }));
    return driver.state();
  }

  WebServer server{path("")};
};

TEST_F(WebInput, ASegmentThatFailsOnceIsFetchedAgain) {
  for (const char* name : {"a.ts", "b.ts", "c.ts"}) make_segment(name, "64x64");
  list({"a.ts", "b.ts", "c.ts"});
  std::ofstream(path("b.ts.refuse")) << 503;
  play();
  EXPECT_GE(driver.audio.size(), 135);
}

TEST_F(WebInput, ASegmentThatIsMissingIsNamedInTheLog) {
  make_segment("a.ts", "64x64");
  list({"a.ts", "b.ts", "a.ts"});
  play();
  EXPECT_THAT(driver.notices(), HasSubstr("cannot fetch one of its parts"));
}

TEST_F(WebInput, ALivePlaylistThatFailsIsOpenedAgainAndEndsOnlyWhenItSaysSo) {
  make("a.ts", flashes_and_beeps("64x64", 8) + "-c:v libx264 -c:a aac");
  make_segment("b.ts", "96x64");
  list({"a.ts"}, "");
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  std::filesystem::remove(path("list.m3u8"));
  ASSERT_TRUE(driver.run_until(
      [&] { return driver.state() == SourceState::kEnded || driver.state() == SourceState::kDisconnected; }));
  list({"b.ts"});
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
}

// The list's numbers begin at 0 again.
TEST_F(WebInput, APresenterWhoStartsAfreshIsShownSoonAndFromTheStart) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64");
  list({"a.ts", "a.ts", "a.ts"}, "");
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  list({"b.ts"}, "");
  EXPECT_TRUE(driver.run_until([&] { return shown().size() == PictureSize{96, 64}; }, 20s));
}

TEST_F(WebInput, ALivePlaylistThatStandsOrWhoseServerHasGoneIsNotLive) {
  make_segment("a.ts", "64x64");
  list({"a.ts"}, "");
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
  const auto has_changed = [&] { return driver.state() != SourceState::kDisconnected; };
  EXPECT_FALSE(driver.run_until(has_changed, 5s));
  server.process.signal(SIGKILL);
  EXPECT_FALSE(driver.run_until(has_changed, 5s));
  EXPECT_THAT(driver.notices(), HasSubstr("Connection refused"));
}

// Six segments of a second each, of which the third and the fourth are played before the list fails.
class DroppedPlaylist : public WebInput {
 protected:
  void SetUp() override {
    make("all.m3u8", flashes_and_beeps("64x64", 6) +
                         "-c:v libx264 -force_key_frames 'expr:gte(t,n_forced)' -c:a aac -hls_time 1");
    list({"all2.ts", "all3.ts"}, "");
    ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
    std::filesystem::remove(path("list.m3u8"));
    ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
    heard_ = driver.audio.size();
  }

  long seconds_until_the_end() {
    EXPECT_TRUE(driver.run_until(SourceState::kEnded));
    return std::lround(static_cast<double>(driver.audio.size() - heard_) / 50);
  }

 private:
  std::size_t heard_ = 0;
};

TEST_F(DroppedPlaylist, GoesOnAfterWhatWasPlayed) {
  list({"all2.ts", "all3.ts", "all4.ts"}, "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  list({"all2.ts", "all3.ts", "all4.ts", "all5.ts"});
  EXPECT_EQ(seconds_until_the_end(), 2);
}

TEST_F(DroppedPlaylist, SkipsNothingThatCameMeanwhile) {
  const std::vector<std::string> all{"all1.ts", "all2.ts", "all3.ts", "all4.ts",
                                     "all5.ts", "all0.ts", "all1.ts"};
  list(all, "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  list(all);
  EXPECT_EQ(seconds_until_the_end(), 4);
}

TEST_F(DroppedPlaylist, SkipsNothingIfWhatWasPlayedIsNoLongerListed) {
  const std::vector<std::string> all{"all4.ts", "all5.ts", "all0.ts", "all1.ts"};
  list(all, "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  list(all);
  EXPECT_EQ(seconds_until_the_end(), 4);
}

TEST_F(DroppedPlaylist, PlaysOnlyItsRestIfItWasClosedMeanwhile) {
  list({"all0.ts", "all1.ts", "all2.ts", "all3.ts", "all4.ts", "all5.ts"});
  EXPECT_EQ(seconds_until_the_end(), 2);
  EXPECT_THAT(driver.notices(), testing::Not(HasSubstr("has ended:")));
}

TEST_F(DroppedPlaylist, EndsIfItWasClosedWithNothingNew) {
  list({"all0.ts", "all1.ts", "all2.ts", "all3.ts"});
  EXPECT_EQ(seconds_until_the_end(), 0);
}

TEST_F(WebInput, TheLargestRenditionIsStreamed) {
  make_segment("small.m3u8", "64x64");
  make_segment("large.m3u8", "128x96");
  std::ofstream(path("all.m3u8")) << "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nsmall.m3u8\n"
                                  << "#EXT-X-STREAM-INF:BANDWIDTH=2000\nlarge.m3u8\n";
  play("all.m3u8");
  EXPECT_EQ(shown().size(), (PictureSize{128, 96}));
  EXPECT_GE(driver.audio.size(), 45);
}

TEST_F(WebInput, APlaylistGoesOnWhenItsSegmentsHaveOtherPids) {
  make("a.ts", flashes_and_beeps("64x64", 8) + "-c:v libx264 -c:a aac");
  make_segment("b.ts", "96x64", "-mpegts_start_pid 0x200");
  list({"a.ts", "b.ts"});
  play();
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
  EXPECT_GE(driver.audio.size(), 430);
}

TEST_F(WebInput, APlaylistGoesOnWhenItsSegmentsHaveOtherCodecs) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64", "-c:v mpeg2video");
  list({"a.ts", "b.ts"});
  play();
  ASSERT_NE(shown().size(), (PictureSize{64, 64})) << "the first codec's picture stays";
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
}

TEST_F(WebInput, APlaylistIsPlayedWholeWhenItsCodecsChangeAndChangeBack) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64", "-c:v mpeg2video -c:a mp2");
  list({"a.ts", "a.ts", "b.ts", "a.ts"});
  play();
  EXPECT_THAT(flash_times(), testing::SizeIs(4));
  EXPECT_NEAR(static_cast<double>(driver.audio.size()), 200, 15);
}

TEST_F(WebInput, APlaylistWhoseUrlsAreSignedAnewIsPlayedOnceWhenItsCodecChanges) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64", "-c:v mpeg2video");
  list({"a.ts?key=TOKEN", "a.ts?key=TOKEN", "b.ts?key=TOKEN"});
  play();
  EXPECT_THAT(flash_times(), testing::SizeIs(3));
}

TEST_F(WebInput, ALivePlaylistGoesOnWhenItsSegmentsHaveOtherCodecs) {
  make("a.ts", flashes_and_beeps("64x64", 8) + "-c:v libx264 -c:a aac");
  make_segment("b.ts", "96x64", "-c:v mpeg2video");
  list({"a.ts"}, "");
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  list({"a.ts", "b.ts"}, "");
  EXPECT_TRUE(driver.run_until([&] { return shown().size() == PictureSize{96, 64}; }, 25s));
}

TEST_F(WebInput, ARenditionGoesOnWhenItsSegmentsHaveOtherCodecs) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64", "-c:v mpeg2video");
  make_segment("small.m3u8", "32x32");
  list({"a.ts", "b.ts"});
  std::ofstream(path("all.m3u8")) << "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=500\nsmall.m3u8\n"
                                  << "#EXT-X-STREAM-INF:BANDWIDTH=1000\r\nlist.m3u8\r\n";
  play("all.m3u8?from=a/b");
  EXPECT_EQ(shown().size(), (PictureSize{96, 64})) << "the first codec's picture stays";
  EXPECT_THAT(flash_times(), testing::SizeIs(2));
}

TEST_F(WebInput, ARenditionWithItsSoundApartGoesOnWhenItsSegmentsHaveOtherCodecs) {
  make_segment("a.ts", "64x64", "-an");
  make_segment("b.ts", "96x64", "-an -c:v mpeg2video");
  make("sound.m3u8", "-f lavfi -i sine=d=2");
  list({"a.ts", "b.ts"});
  std::ofstream(path("all.m3u8"))
      << "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"sound.m3u8\"\n"
      << "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nlist.m3u8\n";
  play("all.m3u8");
  EXPECT_NE(shown().size(), (PictureSize{64, 64})) << "the first codec's picture stays";
}

// Three parts of 4, 3 and 2 seconds, each of which begins at time 0.
class SoundApart : public WebInput {
 protected:
  void SetUp() override {
    for (const auto& [name, size, seconds] :
         {std::tuple("a", "64x64", 4), {"b", "80x64", 3}, {"c", "96x64", 2}}) {
      make(std::string("v") + name + ".ts", flashes_and_beeps(size, seconds) + "-an -c:v libx264");
      make(std::string("s") + name + ".ts", flashes_and_beeps(size, seconds) + "-vn -c:a aac");
    }
    std::ofstream(path("all.m3u8"))
        << "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"s.m3u8\"\n"
        << "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nv.m3u8\n";
  }

  void list_parts(int parts, const std::string& ending = "",
                  const std::vector<std::string>& tracks = {"s", "v"}) {
    for (const std::string& track : tracks) {
      std::ofstream text(path("next"));
      text << "#EXTM3U\n#EXT-X-TARGETDURATION:1\n";
      for (int part = 0; part < parts; ++part) {
        text << "#EXT-X-DISCONTINUITY\n#EXTINF:" << stated_length.value_or(4 - part) << ",\n"
             << track << "abc"[part] << ".ts\n";
      }
      text << ending << std::flush;
      std::filesystem::rename(path("next"), path(track + ".m3u8"));
    }
  }

  void expect_in_step(std::size_t seconds) {
    EXPECT_THAT(flash_times(), testing::SizeIs(seconds));
    const std::vector<Duration> delays = beep_delays();
    EXPECT_GE(delays.size(), seconds - 1);
    for (const Duration delay : delays) EXPECT_LT(std::chrono::abs(delay), 250ms);
  }

  void play_with_late_sound() {
    // The sound outlasts the pictures, so these come to each joint first.
    make("long_a.ts", "-f lavfi -i sine=d=4.4 -c:a aac");
    make("long_b.ts", "-f lavfi -i sine=d=3.4 -c:a aac");
    std::filesystem::rename(path("long_a.ts"), path("sa.ts"));
    std::filesystem::rename(path("long_b.ts"), path("sb.ts"));
    list_parts(1);
    ASSERT_EQ(driver.open({.url = server.url + "all.m3u8"}), "");
    for (const int parts : {2, 3}) {
      const std::string ending = parts == 3 ? "#EXT-X-ENDLIST\n" : "";
      list_parts(parts, ending, {"v"});
      const Instant late = monotonic_now() + 1s;
      ASSERT_TRUE(driver.run_until([&] { return monotonic_now() > late; }));
      list_parts(parts, ending, {"s"});
      if (parts == 2) {
        ASSERT_TRUE(run_until_size({80, 64}));
      }
    }
    ASSERT_TRUE(driver.run_until(SourceState::kEnded));
    EXPECT_THAT(driver.notices(), testing::Not(HasSubstr("has dropped")));
    EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
    EXPECT_LT(driver.audio.size(), 540) << "a part's sound was played twice";
  }

  std::optional<int> stated_length;  // of each part
};

TEST_F(SoundApart, StaysWithItsPicturesWhenARecordingsTimestampsStartAgain) {
  list_parts(3, "#EXT-X-ENDLIST\n");
  play("all.m3u8");
  expect_in_step(9);
}

TEST_F(SoundApart, StaysWithItsPicturesWhenALiveListsTimestampsStartAgain) {
  list_parts(1);
  ASSERT_EQ(driver.open({.url = server.url + "all.m3u8"}), "");
  list_parts(2, "#EXT-X-ENDLIST\n");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  expect_in_step(7);
}

TEST_F(SoundApart, IsWaitedForWhenItsListIsLateWithEachJoint) {
  play_with_late_sound();
}

// A list that has run dry makes up for its pause by skipping, so only here is all of it played.
TEST_F(SoundApart, LosesNothingWhenItsListIsLateWithEachJointButAheadOfTheClass) {
  stated_length = 1;
  play_with_late_sound();
  EXPECT_THAT(flash_times(), testing::SizeIs(9));
  EXPECT_GT(driver.audio.size(), 470);
}

class ClipWithOtherPids : public WebInput {
 protected:
  void SetUp() override {
    make("a.ts", flashes_and_beeps("64x64", 8) + "-c:v libx264 -c:a aac");
    make("clip.ts", flashes_and_beeps("80x64", 2) + "-c:v libx264 -c:a aac -mpegts_start_pid 0x200");
    make("b.ts", flashes_and_beeps("96x64", 2) + "-c:v libx264 -c:a aac");
  }

  void expect_all() {
    ASSERT_TRUE(driver.run_until(SourceState::kEnded));
    EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
    EXPECT_THAT(flash_times(), testing::SizeIs(12));
    EXPECT_NEAR(static_cast<double>(driver.audio.size()), 600, 25);
  }
};

TEST_F(ClipWithOtherPids, IsFollowedByTheRestOfARecording) {
  list({"a.ts", "clip.ts", "b.ts"});
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  expect_all();
}

TEST_F(ClipWithOtherPids, IsFollowedByTheRestOfALiveListThatHadNoDiscontinuity) {
  std::ofstream(path("list.m3u8")) << "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\na.ts\n";
  ASSERT_EQ(driver.open({.url = server.url + "list.m3u8"}), "");
  list({"a.ts", "clip.ts", "b.ts"});
  expect_all();
}

TEST_F(WebInput, ANewCodecIsSeenThoughASegmentsFirstBytesComeAlone) {
  make_segment("a.ts", "64x64");
  make_segment("b.ts", "96x64", "-c:v mpeg2video");
  list({"a.ts?split=500", "b.ts?split=500"});
  play();
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
}

// Each part has two segments of a second, and begins at time 0.
TEST_F(WebInput, APlaylistOfMp4IsPlayedWholeThroughNewTimesAndNewHeaders) {
  const std::string coding =
      "-c:v libx264 -g 30 -sc_threshold 0 -c:a aac -hls_time 1 -hls_segment_type fmp4 ";
  make("a.m3u8", flashes_and_beeps("64x64", 2) + coding + "-hls_fmp4_init_filename a.mp4");
  make("b.m3u8", flashes_and_beeps("96x64", 2) + coding + "-hls_fmp4_init_filename b.mp4");
  std::ofstream text(path("list.m3u8"));
  text << "#EXTM3U\n#EXT-X-TARGETDURATION:1\n";
  for (const char part : {'a', 'a', 'b'}) {
    text << "#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"" << part << ".mp4\"\n";
    for (const int number : {0, 1}) text << "#EXTINF:1,\n" << part << number << ".m4s?key=TOKEN\n";
  }
  text << "#EXT-X-ENDLIST\n" << std::flush;
  play();
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
  EXPECT_THAT(flash_times(), testing::SizeIs(6));
  EXPECT_NEAR(static_cast<double>(driver.audio.size()), 300, 20);
}

TEST_F(WebInput, APlaylistOfRangesOfOneMp4IsPlayedThoughItHasADiscontinuity) {
  make("list.m3u8", flashes_and_beeps("64x64", 2) +
                        "-c:v libx264 -g 30 -c:a aac -hls_time 1 -hls_segment_type fmp4 "
                        "-hls_flags single_file+discont_start");
  play();
  EXPECT_THAT(flash_times(), testing::SizeIs(2));
}

// Frame threads would keep the last three pictures of a sender that has no more for now.
TEST_F(WebInput, ALiveStreamsPictureDoesNotWaitForLaterOnes) {
  make("live.ts", flashes_and_beeps("64x64", 12) +
                      "-c:v libx264 -tune zerolatency -c:a aac -muxdelay 0 "
                      "-vf \"trim=0:12,select='lt(n,5)+between(n,15,17)'\" -fps_mode passthrough");
  ASSERT_EQ(driver.open({.url = "live:" + server.url + "live.ts?endless"}), "");
  EXPECT_TRUE(driver.run_until([&] { return !flash_times().empty() && brightness.back() < 128; }, 25s));
}

// A format, and how its answer ends.
class NoLength : public WebInput, public testing::WithParamInterface<std::tuple<std::string, std::string>> {
 protected:
  void SetUp() override {
    make("talk", flashes_and_beeps("64x64", 3) + "-c:v libx264 -tune zerolatency -g 30 -c:a aac -f " +
                     std::get<0>(GetParam()));
  }

  const std::string url = server.url + "talk?live=3" + std::get<1>(GetParam());
};
INSTANTIATE_TEST_SUITE_P(
    Of, NoLength,
    testing::Combine(testing::Values("mpegts", "flv -flvflags no_duration_filesize",
                                     "mp4 -movflags frag_keyframe+empty_moov", "mp4 -movflags frag_keyframe"),
                     testing::Values("", "&close", "&close&chunks=cut", "&close&chunks=whole")));

TEST_P(NoLength, IsRefusedUntilItIsSaidToBeRecordedAndIsThenPlayedOnce) {
  EXPECT_THAT(driver.open({.url = url}), HasSubstr("give it as live:URL or as recorded:URL"));
  ASSERT_EQ(driver.open({.url = "recorded:" + url}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_THAT(flash_times(), testing::SizeIs(3));
}

TEST_P(NoLength, ThatIsSaidToBeLiveIsAskedForAgainThoughItIsTheSame) {
  ASSERT_EQ(driver.open({.url = "live:" + url}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_EQ(state_after_a_drop(), SourceState::kLive) << driver.notices();
}

TEST_F(WebInput, ALiveInputIsWaitedForWhileItsServerHasNone) {
  ASSERT_EQ(driver.open({.url = "live:" + server.url + "list.m3u8"}), "");
  EXPECT_EQ(driver.state(), SourceState::kNotStarted);
  make_segment("a.ts", "64x64");
  list({"a.ts"}, "");
  EXPECT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_THAT(driver.notices(), HasSubstr("nobody is publishing there"));
}

TEST_F(WebInput, ADownloadThatStallsIsNotLive) {
  const std::string file =
      make("talk.ts", flashes_and_beeps("64x64", 6) + "-c:v libx264 -c:a aac -muxrate 400k");
  ASSERT_EQ(driver.open({.url = server.url + "talk.ts?whole&stall=8&cut=" +
                                std::to_string(std::filesystem::file_size(file) / 2)}),
            "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_EQ(state_after_a_drop(), SourceState::kLive);
}

TEST_F(WebInput, ByteRangesAreEachPlayedWhenTheirFirstBytesComeAlone) {
  std::ofstream all(path("all.ts"));
  std::ofstream text(path("list.m3u8"));
  text << "#EXTM3U\n#EXT-X-TARGETDURATION:1\n";
  for (const char* size : {"64x64", "96x64"}) {
    make_segment(std::string(size) + ".ts", size);
    const std::string part = path(std::string(size) + ".ts");
    text << "#EXT-X-DISCONTINUITY\n#EXTINF:1,\n#EXT-X-BYTERANGE:" << std::filesystem::file_size(part) << '@'
         << all.tellp() << "\nall.ts?split\n";
    all << std::ifstream(part).rdbuf() << std::flush;
  }
  text << "#EXT-X-ENDLIST\n" << std::flush;
  play();
  EXPECT_EQ(shown().size(), (PictureSize{96, 64}));
}

TEST_F(WebInput, ARecordedPlaylistsSegmentIsTriedAgainWhileSomethingIsInHand) {
  make("all.m3u8", flashes_and_beeps("64x64", 20) + "-c:v libx264 -g 30 -c:a aac -hls_list_size 0");
  std::ofstream(path("all8.ts.refuse")) << 404;
  const auto demuxer = Demuxer::open(parse_input(server.url + "all.m3u8", "").value(), {}).value();
  int pictures = 0;
  while (const auto packet = demuxer->read(60s, 30s).value()) pictures += packet->stream_index == 0 ? 1 : 0;
  EXPECT_EQ(pictures, 600);
}

// FFmpeg would play these 1,500 pictures at 25 a second.
TEST_F(WebInput, ACamerasPicturesAreShownAsTheyCome) {
  make("camera.mjpg",
       "-f lavfi -i \"color=s=64x64,drawbox=c=white:t=fill:enable='gt(n,1490)'\" -frames:v 1500 -f mpjpeg");
  ASSERT_EQ(driver.open({.url = server.url + "camera.mjpg?endless"}), "");
  EXPECT_TRUE(driver.run_until([&] { return !flash_times().empty(); }, 30s));
  EXPECT_NE(driver.state(), SourceState::kEnded);
}

TEST_F(WebInput, ACamerasLastPictureIsShownThoughItsPartStatesNoLength) {
  std::ofstream parts(path("camera.mjpg"));
  for (const std::string shade : {"black", "white"}) {
    parts << "--frame\r\nContent-Type: image/jpeg\r\n\r\n"
          << std::ifstream(make(shade + ".jpg", "-f lavfi -i color=" + shade + ",noise=c0s=12 -frames:v 1"))
                 .rdbuf()
          << "\r\n"
          << std::flush;
  }
  ASSERT_EQ(driver.open({.url = server.url + "camera.mjpg?endless"}), "");
  EXPECT_TRUE(driver.run_until([&] { return !flash_times().empty(); }, 20s));
}

TEST_F(WebInput, ACameraWithFewPicturesStaysLive) {
  make("camera.mjpg", "-f lavfi -i testsrc=s=320x180 -frames:v 3 -f mpjpeg");
  ASSERT_EQ(driver.open({.url = server.url + "camera.mjpg?endless"}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_FALSE(driver.run_until([&] { return driver.state() != SourceState::kLive; }, 5s));
  EXPECT_THAT(driver.notices(), testing::Not(HasSubstr("has dropped")));
}

}  // namespace
}  // namespace holdfast
