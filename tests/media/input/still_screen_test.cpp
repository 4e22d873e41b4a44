// Senders that send nothing while the screen is still, and have no sound.
#include <gmock/gmock.h>

#include "kits/known_kit/known_issue.h"
#include "media/input/reader.h"
#include "media/input/ts_gate.h"
#include "tools.h"
#include "ts_sender.h"

namespace holdfast {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kLive = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p ";
// Black, and white after 6 s.
const std::string kSlides =
    "-f lavfi -i \"color=s=64x64:d=7,drawbox=c=white:t=fill:enable='gt(t,1)',select='lt(n,5)+eq(n,150)'\" "
    "-fps_mode passthrough -muxdelay 0 " +
    kLive;

class StillScreen : public InputTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Over, StillScreen, testing::Values("tcp", "udp"));

// The second slide is predicted from the first, so it is lost with the connection.
TEST_P(StillScreen, ShowsItsNextSlideHoweverLate) {
  const std::string file = make("slides.ts", kSlides);
  const std::string url =
      GetParam() + "://" + HeldPort(GetParam() == "tcp" ? SOCK_STREAM : SOCK_DGRAM).address;
  ASSERT_EQ(driver.open({.url = url + "?listen=1"}), "");
  const std::jthread sender = send_transport_stream({file, url});
  EXPECT_TRUE(driver.run_until([&] { return !flash_times().empty(); }));
  EXPECT_THAT(driver.notices(), Not(HasSubstr("nothing came")));
}

class UdpPort : public InputTest {
 protected:
  // The decoder still holds the last of the first sender's pictures, which has B-frames.
  void expect_only_the_next_sender(const std::string& next_flags) {
    const std::string codec = ":s=64x64:r=5:d=2 -c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p";
    const std::string white = make("white.ts", "-f lavfi -i color=white" + codec);
    const std::string black = make("black.ts", "-f lavfi -i color=black" + codec + next_flags);
    const std::string url = "udp://" + HeldPort().address;
    ASSERT_EQ(driver.open({.url = url}), "");
    const std::jthread first = send_transport_stream({white, url});
    ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
    const std::jthread second = send_transport_stream({black, url});
    ASSERT_TRUE(driver.run_until([&] { return driver.live_since() != kNever; }));
    const Instant live_since = driver.live_since();
    ASSERT_TRUE(driver.run_until([&] { return *shown().row(0, 0) < 128; }));
    for (std::size_t frame = 0; frame < brightness.size(); ++frame) {
      if (driver.frames[frame].capture.at >= live_since)
        ASSERT_LT(brightness[frame], 128) << "an old picture";
    }
  }
};

TEST_F(UdpPort, ShowsNothingOfTheSenderBeforeWhenTheNextOneComes) {
  expect_only_the_next_sender("");
}

TEST_F(UdpPort, ShowsNothingOfTheSenderBeforeWhenTheNextOnesTimestampsRunOn) {
  const KnownIssue issue("udp-sender-runs-on", "an old picture", KnownIssue::kSometimes);
  expect_only_the_next_sender(" -output_ts_offset 5");
}

class Rtsp : public InputTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Over, Rtsp, testing::Values("tcp 0", "tcp 1", "udp 0", "udp 1"));

TEST_P(Rtsp, TheLastPictureIsShownWholeWithoutWaitingForTheNext) {
  const std::string file =
      make("screen.h264",
           "-f lavfi -i \"color=s=128x128,geq=lum='if(eq(N,2),200+20*random(1),16)':cb=128:cr=128\" "
           "-frames:v 3 -qp 10 " +
               kLive);
  ToolCommand camera("python3 " INPUT_TESTS "/rtsp_camera.py " + file + " " + GetParam());
  ASSERT_EQ(driver.open({.url = camera.read_line(60s).value()}), "");
  ASSERT_TRUE(driver.run_until([&] { return !flash_times().empty(); }));
  EXPECT_GT(*shown().row(0, 127), 128);
}

class BareRtspCamera : public InputTest {};

// Its reports, which keep sound and picture in step, come the same way as its goodbye.
TEST_F(BareRtspCamera, IsHeardOverRtcp) {
  const KnownIssue issue("rtsp-without-ports", "its goodbye is not heard");
  const std::string file = make("screen.h264", "-f lavfi -i color=s=64x64 -frames:v 3 " + kLive);
  ToolCommand camera("python3 " INPUT_TESTS "/rtsp_camera.py " + file + " bare 0");
  ASSERT_EQ(driver.open({.url = camera.read_line(60s).value()}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_TRUE(driver.run_until([&] { return driver.notices().find("has dropped") != std::string::npos; }, 4s))
      << "its goodbye is not heard";
}

class StillScreenOverRtp : public InputTest {};

TEST_F(StillScreenOverRtp, KeepsItsSoundWhenItMovesAgain) {
  const std::string file =
      make("talk.nut", flashes_and_beeps("64x64", 9) + kLive +
                           "-vf \"select='not(between(t,1,5))'\" -fps_mode passthrough -c:a aac");
  const std::string url = "rtp://" + HeldPort().address;
  ASSERT_EQ(driver.open({.url = url}), "");
  const ToolCommand sender(kFfmpeg + "-re -i " + file + " -c copy -max_interleave_delta 1 -f rtp_mpegts " +
                           url);
  ASSERT_TRUE(driver.run_until([&] { return driver.audio.size() > 300; }));
  EXPECT_LT(longest_silence(), 2s);
}

class FarStillScreen : public InputTest {};

TEST_F(FarStillScreen, IsNotHungUpOn) {
  const KnownIssue issue("far-still-screen", "nothing came in time");
  const std::string file = make("slides.ts", kSlides);
  const std::string url = "tcp://" + HeldPort(SOCK_STREAM).address;
  // The place of a far host, which is then served on loopback.
  InputPlace place = parse_input("tcp://192.0.2.1:9000", "").value();
  place.listens = true;
  place.url = url + "?listen=1";
  std::promise<std::string> dropped;
  Av1Source source(kDefaultMaxMbps, [] {});
  std::once_flag once;
  Reader reader(place, {}, source, [&](const std::string& news) {
    if (news.find("has dropped") != std::string::npos) std::call_once(once, [&] { dropped.set_value(news); });
  });
  ASSERT_TRUE(reader.wait_until_open().has_value());
  const std::jthread sender = send_transport_stream({file, url});
  EXPECT_THAT(dropped.get_future().get(), Not(HasSubstr("nothing came in time")));
}

TEST(ExactFit, APictureThatFillsItsLastPacketIsPassedOn) {
  const KnownIssue issue("exact-fit-picture", "kStill");
  TsGate gate;
  Bytes passed(1 << 16);
  for (int count = 0; count < 8; ++count) {
    Bytes packet = count == 0 ? Bytes{0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0} : Bytes{0x47, 1, 0, 0x10};
    packet.resize(188, 1);
    gate.put(packet, {});
  }
  gate.take(passed);
  gate.put({}, 60s);
  gate.take(passed);
  EXPECT_EQ(gate.stop(), TsGate::Stop::kStill);
}

}  // namespace
}  // namespace holdfast
