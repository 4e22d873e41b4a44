// Files as phones, cameras and screen recorders write them.
#include <gmock/gmock.h>

#include <fstream>

#include "tools.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

// Black, with a white quarter at the top left.
const std::string kCorner = "-f lavfi -i color=black:s=320x180,drawbox=w=160:h=90:c=white:t=fill -t 1 ";
constexpr int kBlack = 16;
constexpr int kWhite = 235;

class RealFile : public InputTest {
 protected:
  const Picture& last_picture_of(const std::string& file) {
    const std::string error = driver.open({.url = file});
    EXPECT_TRUE(error.empty() && driver.run_until(SourceState::kEnded)) << error;
    return shown();
  }
};

class Turned : public RealFile, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Degrees, Turned, testing::Values(90, 180, 270), testing::PrintToStringParamName());

TEST_P(Turned, AFilmIsShownAsFfmpegsOwnPlayerTurnsIt) {
  const std::string file =
      make("phone.mov", "-i " + make("plain.mov", kCorner) +
                            " -c copy -metadata:s:v rotate=" + std::to_string(GetParam()));
  Picture upright(GetParam() == 180 ? PictureSize{320, 180} : PictureSize{180, 320});
  std::ifstream(make("upright.yuv", "-i " + file + " -frames:v 1"))
      .read(reinterpret_cast<char*>(upright.row(0, 0)), std::ssize(upright.bytes()));
  ASSERT_EQ(*upright.row(0, 0), kBlack);
  ASSERT_EQ(last_picture_of(file).size(), upright.size());
  EXPECT_GT(compare(upright, shown()).worst_block, 30);
}

TEST_F(RealFile, TheContainerMaySayThatPixelsAreWide) {
  const std::string narrow = make("narrow.mkv", "-f lavfi -i color=s=240x180 -t 1");
  EXPECT_EQ(last_picture_of(make("wide.mkv", "-i " + narrow + " -c copy -aspect 16:9")).size(),
            (PictureSize{320, 180}));
}

struct Coding {
  const char* name;
  const char* arguments;
  int tolerance;
};

void PrintTo(const Coding& coding, std::ostream* out) {
  *out << coding.name;
}

class Coded : public RealFile, public testing::WithParamInterface<Coding> {};
INSTANTIATE_TEST_SUITE_P(
    As, Coded,
    testing::Values(
        Coding{"TenBit444", "p=709:t=709:m=709,format=yuv444p10le -colorspace bt709", 2},
        Coding{"FullRange", "p=709:t=709:m=709:r=pc,format=yuv420p -colorspace bt709 -color_range pc", 2},
        Coding{"Bt601", "p=709:t=709:m=170m,format=yuv420p -colorspace smpte170m", 3},
        Coding{"DisplayP3",
               "p=smpte432:t=709:m=709,format=yuv420p10le -colorspace bt709 -color_primaries smpte432 "
               "-color_trc bt709",
               2},
        Coding{"DisplayP3WithNoOtherTag", "p=smpte432:t=709:m=709,format=yuv420p -color_primaries smpte432",
               2},
        Coding{"DisplayP3AsRgb", "p=smpte432:t=709,format=gbrp -c:v ffv1 -color_primaries smpte432", 2},
        Coding{"Bt2020FullRange",
               "p=2020:t=709:m=2020_ncl:r=pc,format=yuv420p10le -colorspace bt2020nc -color_primaries bt2020 "
               "-color_trc bt2020-10 -color_range pc",
               2},
        Coding{"PqInP3",
               "m=2020_ncl:p=smpte432:t=smpte2084:npl=203,format=yuv420p10le -colorspace bt2020nc "
               "-color_primaries smpte432 -color_trc smpte2084",
               8},
        Coding{"Hlg",
               "m=2020_ncl:p=2020:t=arib-std-b67:npl=203,format=yuv420p10le -colorspace bt2020nc "
               "-color_trc arib-std-b67",
               8},
        Coding{"Pq",
               "m=2020_ncl:p=2020:t=smpte2084:npl=203,format=yuv420p10le -colorspace bt2020nc "
               "-color_trc smpte2084",
               8}),
    testing::PrintToStringParamName());

TEST_P(Coded, AColourComesOutAsItWentIn) {
  const Picture& picture = last_picture_of(make(
      "film.mkv",
      std::string("-f lavfi -i color=0xB43C28:s=320x180,format=gbrp -t 1 -qp 1 -vf zscale=tin=709:pin=709:") +
          GetParam().arguments));
  EXPECT_NEAR(*picture.row(0, 0), 88, GetParam().tolerance);
  EXPECT_NEAR(*picture.row(1, 0), 107, GetParam().tolerance);
  EXPECT_NEAR(*picture.row(2, 0), 182, GetParam().tolerance);
}

TEST_F(RealFile, APalettesColoursAreBt709s) {
  ASSERT_EQ(driver.open({.url = make("green.png",
                                     "-f lavfi -i color=0x00FF00:s=64x64:d=0.04,format=rgb24 "
                                     "-vf 'split[a][b];[a]palettegen[p];[b][p]paletteuse' -frames:v 1")}),
            "");
  ASSERT_TRUE(run_until_size({64, 64}));
  EXPECT_NEAR(*shown().row(0, 0), 173, 2);
}

TEST_F(RealFile, AGreyImageKeepsItsLightestShades) {
  std::ofstream(path("grey.pgm")) << "P5 640 640 255\n" << std::string(std::size_t{640} * 640, '\xec');
  ASSERT_EQ(driver.open({.url = path("grey.pgm")}), "");
  ASSERT_TRUE(run_until_size({640, 640}));
  EXPECT_NEAR(*shown().row(0, 0), 219, 2);
}

TEST_F(RealFile, InterlacedMotionHasNoCombs) {
  const Picture& picture =
      last_picture_of(make("camcorder.ts",
                           "-f lavfi -i "
                           "\"color=s=320x192:r=50,geq=lum='16+219*mod(N+floor(N/"
                           "2),2)':cb=128:cr=128,interlace=lowpass=0\" -t 1 -c:v libx264 -flags +ildct"));
  EXPECT_NEAR(*picture.row(0, 100), *picture.row(0, 101), (kWhite - kBlack) / 4.0);
}

// The shape that a field states may be that of its frame's pixels, or of its own.
class Fields : public RealFile, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Shaped, Fields, testing::Values("1/1", "1/2"));

TEST_P(Fields, OfHevcHaveTheirFramesHeight) {
  const std::string file =
      make("fields.ts",
           "-f lavfi -i color=s=320x96:r=60,setsar=" + GetParam() +
               " -t 1 -c:v libx265 -preset ultrafast -x265-params log-level=none:interlace=tff:pools=1");
  EXPECT_EQ(last_picture_of(file).size(), (PictureSize{320, 192}));
}

TEST_F(RealFile, TheLastPictureOfAQuickBurstIsTheOneThatStays) {
  const std::string burst =
      "-f lavfi -i "
      "\"color=black:s=64x64:r=100,drawbox=c=white:t=fill:enable='eq(n,2)',select='lt(n,3)+gt(n,290)'\" -t 3 "
      "-fps_mode vfr";
  last_picture_of(make("screen.mkv", burst));
  EXPECT_THAT(brightness, testing::Contains(testing::Gt(128)));
}

// To convert all 12,000 takes minutes, and the film would last as long.
TEST_F(RealFile, PicturesThatNoCaptureWouldTakeDoNotSlowItDown) {
  const std::string moment =
      make("moment.mkv",
           "-f lavfi -i color=s=640x1440:r=1000,setsar=4 -t 0.5 -preset ultrafast -colorspace smpte170m");
  ASSERT_EQ(driver.open({.url = make("fast.mkv", "-stream_loop 23 -i " + moment + " -c copy")}), "");
  EXPECT_TRUE(driver.run_until(SourceState::kEnded));
}

TEST_F(RealFile, AnHourThatIsMissingFromABroadcastIsNotWaitedOut) {
  const std::string late = make("late.ts", flashes_and_beeps("480x360", 1) + "-output_ts_offset 3600");
  EXPECT_EQ(last_picture_of(join({make("early.ts", flashes_and_beeps("320x180", 1)), late})).size(),
            (PictureSize{480, 360}));
}

TEST_F(RealFile, ChannelsWithNoKnownPlacesAreAllHeard) {
  const std::string mixer =
      "-f lavfi -i \"aevalsrc='0|0|0|0|0|0|0|0|0|sin(3000*t)'\" -f lavfi -i color=s=64x64 -t 1 -c:a "
      "pcm_s16le";
  last_picture_of(make("mixer.mkv", mixer));
  EXPECT_GE(driver.audio.size(), 45);
}

class Wired : public RealFile, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(As, Wired,
                         testing::Values("stereo|c0=c0|c1=-1*c0", "stereo|c0=-0.8*c0|c1=c0",
                                         "quad|c0=c0|c1=-1*c0|c2=c0|c3=-1*c0", "mono|c0=c0"));

TEST_P(Wired, SoundIsHeardEvenIfItsChannelsOpposeEachOther) {
  last_picture_of(make("talk.mkv", flashes_and_beeps("64x64", 4) + "-c:a flac -af 'pan=" + GetParam() + "'"));
  EXPECT_EQ(beep_delays().size(), 3);
}

TEST_F(RealFile, APercentSignInAnImagesNameIsOnlyItsName) {
  std::filesystem::rename(make("slide.jpg", kCorner + "-frames:v 1"), path("Übung 1: my%20deck.jpg"));
  ASSERT_EQ(driver.open({.url = path("Übung 1: my%20deck.jpg")}), "");
  EXPECT_TRUE(run_until_size({320, 180}));
}

TEST_F(RealFile, AnEncryptedOneSaysSoAndShowsNothing) {
  const std::string key(32, 'a');
  last_picture_of(make("bought.mp4", kCorner + "-encryption_scheme cenc-aes-ctr -encryption_key " + key +
                                         " -encryption_kid " + key));
  EXPECT_THAT(driver.notices(), HasSubstr("it is encrypted"));
  EXPECT_TRUE(driver.frames.empty());
}

TEST_F(RealFile, AnImageThatIsCutShortSaysSo) {
  const std::string image = make("slide.png", kCorner + "-frames:v 1");
  std::filesystem::resize_file(image, 60);
  last_picture_of(image);
  EXPECT_THAT(driver.notices(), HasSubstr("no picture that could be decoded"));
}

}  // namespace
}  // namespace holdfast
