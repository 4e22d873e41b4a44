#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "media/input/opus_packer.h"
#include "media/input/picture_converter.h"
#include "tools.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

class File : public InputTest {};

TEST_F(File, PlaysInRealTimeWithItsSoundInStepAndThenEnds) {
  const std::string file = make("talk: week 1?.mp4", flashes_and_beeps("320x180", 6) + "-pix_fmt yuv420p");
  const Instant start = monotonic_now();
  ASSERT_EQ(driver.open({.url = file}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(monotonic_now() - start, 5900ms);
  EXPECT_GE(driver.audio.size(), 280);
  for (std::size_t index = 1; index < driver.audio.size(); ++index) {
    EXPECT_GE(driver.audio[index].at - driver.audio[index - 1].at, kAudioPacketTime);
  }
  EXPECT_THAT(beep_delays(), testing::Contains(testing::AllOf(testing::Gt(-40ms), testing::Lt(40ms))));

  const std::size_t captures = driver.captures.size();
  EXPECT_FALSE(driver.run_until([&] { return driver.captures.size() > captures; }, 300ms));
}

TEST_F(File, DoesNotLoseItsStartWhileTheEncoderWaitsToMakeItsFirstKey) {
  ASSERT_EQ(driver.open({.url = make("short.mp4", flashes_and_beeps("320x180", 2))}), "");
  std::this_thread::sleep_for(2500ms);
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(driver.audio.size(), 95);
}

TEST_F(File, ASlowOneIsStillCapturedAtTheFrameRate) {
  ASSERT_EQ(driver.open({.url = make("slow.mkv", "-f lavfi -i testsrc=s=320x180:r=0.5 -t 6")}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  const auto& captures = driver.captures;
  EXPECT_GE(captures.size(), 60);
  for (std::size_t index = 1; index < captures.size(); ++index) {
    EXPECT_GT(captures[index].id, captures[index - 1].id);
    EXPECT_GT(captures[index].at, captures[index - 1].at);
  }
  EXPECT_GE(raw(captures.back().id), 110);
}

TEST_F(File, AnImageStaysUpInItsOwnColoursAtAnEvenSize) {
  ASSERT_EQ(driver.open({.url = make("red.png", "-f lavfi -i color=red:s=321x181,format=rgb24 -frames:v 1")}),
            "");
  ASSERT_TRUE(run_for_frames(40));
  EXPECT_EQ(driver.state(), SourceState::kLive);
  EXPECT_TRUE(driver.is_still_image());
  ASSERT_EQ(shown().size(), (PictureSize{320, 180}));
  EXPECT_NEAR(*shown().row(0, 179), 63, 2) << "pure red in BT.709";
  EXPECT_NEAR(*shown().row(1, 0), 102, 2);
  EXPECT_NEAR(*shown().row(2, 0), 240, 2);
}

TEST_F(File, AChangeOfSizeAsksForOneKeyAndTimestampsMayStartAgain) {
  std::ofstream(path("joined.ts"))
      << std::ifstream(make("a.ts", "-f lavfi -i testsrc=s=320x180 -t 2 -c:v libx264")).rdbuf()
      << std::ifstream(make("b.ts", "-f lavfi -i testsrc=s=480x360 -t 2 -c:v libx264")).rdbuf();
  const Instant start = monotonic_now();
  ASSERT_EQ(driver.open({.url = path("joined.ts")}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(monotonic_now() - start, 3900ms);
  EXPECT_EQ(shown().size(), (PictureSize{480, 360}));
  EXPECT_EQ(std::ranges::count_if(driver.frames, [](const auto& frame) { return frame.capture.needs_key; }),
            2);
}

TEST_F(File, OneWithNoTimestampsOrCutShortPlaysWhatItHas) {
  const std::string file = make("bare.h264", "-f lavfi -i testsrc2=s=320x180:r=25 -t 4");
  std::filesystem::resize_file(file, std::filesystem::file_size(file) * 3 / 4);
  const Instant start = monotonic_now();
  ASSERT_EQ(driver.open({.url = file}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(monotonic_now() - start, 2s);
  EXPECT_EQ(shown().size(), (PictureSize{320, 180}));
}

TEST_F(File, APipeIsWaitedForAndASilentOneDoesNotHoldUpClosing) {
  ASSERT_EQ(mkfifo(path("pipe").c_str(), S_IRWXU), 0);
  ASSERT_EQ(driver.open({.url = path("pipe")}), "");
  driver.close();
  ASSERT_EQ(driver.open({.url = path("pipe")}), "");
  EXPECT_EQ(driver.state(), SourceState::kNotStarted);
  const std::ofstream never_closed(path("pipe"));
  make("pipe", "-f lavfi -i color=s=64x64 -t 3 -f matroska");
  EXPECT_TRUE(run_until_size({64, 64}));
  driver.close();
}

TEST(StreamedSize, IsTheInputsOwnUnlessThatIsTooLargeOrTooSmall) {
  EXPECT_EQ(streamed_size({2560, 1600}), (PictureSize{2560, 1600}));
  EXPECT_EQ(streamed_size({1441, 2561}), (PictureSize{1440, 2560}));
  EXPECT_EQ(streamed_size({3840, 2160}), (PictureSize{2560, 1440}));
  EXPECT_EQ(streamed_size({8192, 2}), (PictureSize{4096, 16}));
}

TEST_F(File, SoundMayComeFromAnotherInputWhoseEndIsNotTheLectures) {
  ASSERT_EQ(
      driver.open({.url = "lavfi:color=s=64x64", .audio_url = make("voice.wav", "-f lavfi -i sine -t 1")}),
      "");
  ASSERT_TRUE(driver.run_until([&] { return driver.notices().find("has ended") != std::string::npos; }));
  ASSERT_TRUE(run_for_frames(20));
  EXPECT_GE(driver.audio.size(), 45);
  EXPECT_EQ(driver.state(), SourceState::kLive);
}

TEST_F(File, TheSavedStreamHasEveryFrameUnderItsId) {
  ASSERT_EQ(driver.open({.url = "lavfi:testsrc2=s=320x180", .save_stream = path("saved.ivf")}), "");
  ASSERT_TRUE(run_for_frames(20));
  driver.close();
  const std::string options = "-c:v libdav1d -copyts -i " + path("saved.ivf") + " -fps_mode passthrough ";
  std::ifstream last(make("last.yuv", options + "-vf 'select=eq(pts\\," +
                                          std::to_string(raw(driver.frames.back().request.id)) + ")'"));
  EXPECT_TRUE(std::ranges::equal(Bytes(std::istreambuf_iterator<char>(last), {}), shown().bytes()));
}

TEST_F(File, ARestartedEncoderKeepsWhatItSavedBefore) {
  std::ofstream(path("saved-2.ivf")) << "notes";
  std::ofstream(path("saved.ivf")) << "an earlier part";
  ASSERT_EQ(driver.open({.url = "lavfi:testsrc2=s=320x180", .save_stream = path("saved.ivf")}), "");
  ASSERT_TRUE(run_for_frames(5));
  driver.close();
  EXPECT_EQ(std::filesystem::file_size(path("saved.ivf")), 15);
  EXPECT_EQ(std::filesystem::file_size(path("saved-2.ivf")), 5);
  EXPECT_THAT(driver.notices(), HasSubstr("saved to " + path("saved-3.ivf")));
  make("first.yuv", "-i " + path("saved-3.ivf") + " -frames:v 1");
}

TEST_F(File, ThatCannotBeOpenedGetsOneLineWithTheCause) {
  std::ofstream(path("notes.mp4")) << "not a film";
  const std::string voice = make("voice.wav", "-f lavfi -i sine -t 1");
  const std::vector<std::pair<InputOptions, std::string>> cases = {
      {{.url = path("absent.mp4")}, "absent.mp4: No such file"},
      {{.url = path(std::string(64, 'a'))}, "/(not shown, since it may be a secret): No such file"},
      {{.url = "absent: week 1.mp4"}, "week 1.mp4: No such file"},
      {{.url = make("huge.jpg", "-f lavfi -i color=s=8200x8200 -frames:v 1")}, "more pixels than 8192x8192"},
      {{.url = path("")}, "Is a directory"},
      {{.url = path("notes.mp4")}, "notes.mp4: "},
      {{.url = voice}, "it has no video"},
      {{.url = voice, .save_stream = voice}, "over its own input"},
      {{.url = "lavfi:color", .audio_url = voice, .save_stream = voice}, "over its own input"},
      {{.url = "lavfi:color", .audio_url = "lavfi:color"}, "it has no sound"},
      {{.url = "lavfi:nonesuch"}, "No such filter"},
      {{.url = "v4l2:" + path("camera")}, "No such file"},
      {{.url = "nonesuch://127.0.0.1:1"}, "Protocol not found"},
      {{.url = ""}, "empty"},
      {{.url = "lavfi:color", .save_stream = path("absent/saved.ivf")}, "saved.ivf: No such file"},
  };
  for (const auto& [options, cause] : cases) {
    EXPECT_THAT(driver.open(options), testing::AllOf(HasSubstr(cause), testing::Not(HasSubstr("\n"))));
  }
}

class Demo : public InputTest {};

TEST_F(Demo, HasPicturesAndSoundAndCanBeJoinedWhileItRuns) {
  ASSERT_EQ(driver.open({.url = std::string(kDemoInput)}), "");
  ASSERT_TRUE(run_for_frames(10));
  driver.ask_for_join_key();
  ASSERT_TRUE(driver.run_until([&] { return !driver.join_keys.empty(); }));
  ASSERT_TRUE(run_for_frames(10));
  EXPECT_EQ(shown().size(), (PictureSize{2560, 1440}));
  EXPECT_FALSE(driver.audio.empty());

  Dav1dDecoder joiner;
  std::optional<Picture> joined = joiner.decode(driver.join_keys[0].payload);
  for (const auto& frame : driver.frames) {
    if (frame.request.id > driver.join_keys[0].request.id) joined = joiner.decode(frame.payload);
  }
  EXPECT_TRUE(joined == shown());
}

}  // namespace
}  // namespace holdfast
