// A recording plays whole, once and in step, and an image never stops.
#include <gmock/gmock.h>

#include <fstream>

#include "media/input/demuxer.h"
#include "media/input/splicer.h"
#include "tools.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

std::string bytes_of(const std::string& file) {
  std::ifstream stream(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

class WholeRecording : public InputTest {
 protected:
  void play(const std::string& url) {
    ASSERT_EQ(driver.open({.url = url}), "");
    ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  }

  std::string talk(const std::string& name, int seconds) {
    return make(name, flashes_and_beeps("64x64", seconds) + "-pix_fmt yuv420p -c:a aac -movflags +faststart");
  }

  [[nodiscard]] Duration sound_heard() const { return std::ssize(driver.audio) * kAudioPacketTime; }
  [[nodiscard]] Duration time_shown() const { return driver.captures.back().at - driver.captures.front().at; }
};

class Download : public WholeRecording, public testing::WithParamInterface<std::string> {
 protected:
  void play_with_a_break(const std::string& options) {
    const std::string file = talk("talk." + GetParam(), 8);
    WebServer server(path(""));
    play(server.url + "talk." + GetParam() +
         "?cut=" + std::to_string(std::filesystem::file_size(file) * 9 / 10) + options);
  }
};
INSTANTIATE_TEST_SUITE_P(Of, Download, testing::Values("mp4", "ts"));

TEST_P(Download, ThatBreaksGoesOnWhereItBroke) {
  play_with_a_break("");
  EXPECT_GE(sound_heard(), 7700ms);
}

TEST_P(Download, ThatBreaksForGoodPlaysWhatCameAndSaysSo) {
  play_with_a_break("&whole");
  EXPECT_GE(sound_heard(), 6s);
  EXPECT_THAT(driver.notices(), HasSubstr("has ended: "));
}

class Copy : public WholeRecording, public testing::WithParamInterface<std::string> {
 protected:
  // Returns the rest.
  std::string open_a_part(int fifths) {
    const std::string whole = bytes_of(talk("whole." + GetParam(), 10));
    std::ofstream(path("part")) << whole.substr(0, whole.size() * fifths / 5);
    EXPECT_EQ(driver.open({.url = path("part")}), "");
    return whole.substr(whole.size() * fifths / 5);
  }
};
INSTANTIATE_TEST_SUITE_P(Of, Copy, testing::Values("mp4", "mkv", "ts"));

TEST_P(Copy, ThatIsFinishedWhileItPlaysIsPlayedWhole) {
  const std::string rest = open_a_part(4);
  ASSERT_TRUE(driver.run_until([&] { return !driver.audio.empty(); }));
  std::ofstream(path("part"), std::ios::app) << rest;
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(sound_heard(), 9700ms);
  EXPECT_THAT(driver.notices(), Not(HasSubstr("has ended: ")));
}

TEST_F(WholeRecording, ThatIsCutShortSaysWhere) {
  const std::string file = talk("talk.mkv", 10);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) / 4);
  play(file);
  EXPECT_THAT(driver.notices(), testing::ContainsRegex("has ended: it is cut short at [12] s of 10"));
}

TEST_F(WholeRecording, ThatIsCutBetweenTwoPacketsOfAPictureSaysSo) {
  const std::string file = make("talk.ts", "-f lavfi -i testsrc2=s=320x180 -t 1 -c:v libx264 -g 1");
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - (3 * 188));
  play(file);
  EXPECT_THAT(driver.notices(), HasSubstr("has ended: it is cut short"));
}

TEST_F(WholeRecording, WhoseHeadWasTrimmedStartsAtTheCut) {
  const std::string whole = make("whole.mp4", flashes_and_beeps("64x64", 22) + "-g 900 -sc_threshold 0");
  play(make("trimmed.mp4", "-ss 20 -i " + whole + " -c copy"));
  EXPECT_THAT(flash_times(), SizeIs(2));
  EXPECT_LT(time_shown(), 15s);
}

TEST_F(WholeRecording, WhoseMiddleWasCutOutRunsOnInStep) {
  std::string film = bytes_of(make("whole.mp4", flashes_and_beeps("64x64", 23) + "-g 900 -sc_threshold 0"));
  const auto number_at = [&](std::size_t place) {
    std::uint32_t number = 0;
    for (const char byte : film.substr(place, 4)) number = (number << 8) | static_cast<std::uint8_t>(byte);
    return number;
  };
  const auto as_bytes = [](std::size_t number) {
    const std::uint32_t swapped = htonl(number);
    return std::string(reinterpret_cast<const char*>(&swapped), sizeof swapped);
  };
  // Each track's one edit becomes two, of seconds 0 to 2 and 20 to 23. The boxes are ISO/IEC 14496-12's.
  const std::size_t moov = film.rfind("moov");
  for (std::size_t trak = film.find("trak", moov); trak != std::string::npos;
       trak = film.find("trak", trak + 1)) {
    const std::size_t list = film.find("elst", trak);
    const std::uint32_t start = number_at(list + 16);
    const std::uint32_t scale = number_at(film.find("mdhd", trak) + 16);
    film.replace(list + 8, 12,
                 as_bytes(2) + as_bytes(2000) + as_bytes(start) + as_bytes(1 << 16) + as_bytes(3000) +
                     as_bytes(start + (20 * scale)));
    for (const std::size_t box : {moov, trak, list - 8, list})
      film.replace(box - 4, 4, as_bytes(number_at(box - 4) + 12));
  }
  std::ofstream(path("cut.mp4")) << film;
  play(path("cut.mp4"));
  EXPECT_THAT(beep_delays(), AllOf(SizeIs(testing::Ge(3)), testing::Contains(testing::Lt(40ms))));
  EXPECT_LT(time_shown(), 18s);
}

class Slides : public WholeRecording, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(In, Slides, testing::Values("mp4", "mkv"));

TEST_P(Slides, TheFirstAndTheLastStayAsLongAsTheOthers) {
  play(make("slides." + GetParam(),
            "-f lavfi -i \"color=black:s=64x64:r=1/3,drawbox=c=white:t=fill:enable='eq(n,1)'\" -t 9 -pix_fmt "
            "yuv420p"));
  const std::vector<Instant> flashes = flash_times();
  ASSERT_THAT(flashes, SizeIs(1));
  EXPECT_LT(flashes[0] - driver.captures.front().at, 8s) << "two slides early, by the time of decoding";
  EXPECT_GE(time_shown(), 8500ms);
}

TEST_F(WholeRecording, OfSlidesWithBFramesInMatroskaKeepsItsTimes) {
  const std::string file = make("slides.mkv", "-f lavfi -i color=s=64x64:r=1/3 -f lavfi -i sine -t 60");
  const auto demuxer = Demuxer::open(parse_input(file, "").value(), {}).value();
  Splicer splicer;
  std::vector<Duration> times;
  while (const Owned<AVPacket> packet = demuxer->read(60s).value()) {
    splicer.restamp(*packet, demuxer->context(), std::nullopt);
    if (packet->stream_index == 0) times.emplace_back(packet->pts);
  }
  std::ranges::sort(times);
  ASSERT_THAT(times, SizeIs(20));
  for (int slide = 0; slide < 20; ++slide) ASSERT_EQ(times[slide] / 1s, 3 * slide);
}

class Image : public InputTest {
 protected:
  void expect_to_stay(const std::string& url) {
    ASSERT_EQ(driver.open({.url = url}), "");
    ASSERT_TRUE(driver.run_until(
        [&] { return driver.state() == SourceState::kEnded || driver.captures.size() > 90; }));
    EXPECT_EQ(driver.state(), SourceState::kLive);
    EXPECT_TRUE(driver.is_still_image());
  }
};

TEST_F(Image, WithBytesAfterItsEndStaysUp) {
  std::ofstream(make("soon.png", "-f lavfi -i color=s=64x64 -frames:v 1"), std::ios::app) << '\n';
  expect_to_stay(path("soon.png"));
}

TEST_F(Image, WithAnotherBehindItShowsOnlyTheFirst) {
  std::ofstream(path("photo.jfif")) << bytes_of(
                                           make("photo.jpg", "-f lavfi -i color=white:s=64x64 -frames:v 1"))
                                    << bytes_of(make("depth.jpg", "-f lavfi -i color=s=64x64 -frames:v 1"));
  expect_to_stay(path("photo.jfif"));
  shown();
  EXPECT_THAT(brightness, testing::Each(testing::Gt(128)));
}

TEST_F(Image, ManyInARowAreAFilm) {
  ASSERT_EQ(driver.open({.url = make("film", flashes_and_beeps("64x64", 2) + "-an -f image2pipe -c:v png")}),
            "");
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_THAT(flash_times(), SizeIs(2));
}

class Animated : public Image, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(As, Animated, testing::Values("gif -loop 0", "apng -plays 0", "gif -loop -1"));

TEST_P(Animated, ItLoopsAsItsHeaderSaysAndStaysUp) {
  expect_to_stay(make("soon", flashes_and_beeps("64x64", 1) + "-an -r 10 -f " + GetParam()));
  const std::size_t flashes = GetParam().ends_with("-1") ? 1 : 3;
  EXPECT_TRUE(driver.run_until([&] { return flash_times().size() >= flashes; }));
}

}  // namespace
}  // namespace holdfast
