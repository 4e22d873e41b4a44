// Senders that send nothing while the screen is still, and have no sound.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include "tools.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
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
  expect_only_the_next_sender(" -output_ts_offset 5");
}

TEST_F(UdpPort, ShowsNothingOfTheSenderBeforeWhenTheNextOneHasOtherPids) {
  expect_only_the_next_sender(" -mpegts_start_pid 0x200");
}

class Rtsp : public InputTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Over, Rtsp,
                         testing::Values("tcp 0", "tcp 1", "udp 0", "udp 1", "tcp 0 equal", "tcp 1 equal",
                                         "udp 0 equal", "tcp 0 unmarked", "tcp 1 unmarked", "udp 0 unmarked",
                                         "udp 1 unmarked"));

TEST_P(Rtsp, TheLastPictureIsShownWholeWithoutWaitingForTheNext) {
  const std::string file =
      make("screen.h264",
           "-f lavfi -i \"color=s=128x128,geq=lum='if(eq(N,2),200+20*random(1),16)':cb=128:cr=128\" "
           "-frames:v 3 -qp 10 " +
               kLive);
  ToolCommand camera("python3 " INPUT_TESTS "/rtsp_camera.py " + file + " " + GetParam());
  ASSERT_EQ(driver.open({.url = camera.read_line(60s).value()}), "");
  ASSERT_TRUE(driver.run_until([&] { return !driver.frames.empty(); }));
  ASSERT_TRUE(driver.run_until([&] { return !flash_times().empty(); },
                               GetParam().ends_with("unmarked") ? 20s : 2500ms));
  EXPECT_GT(*shown().row(0, 127), 128);
}

class Gateway : public InputTest {
 protected:
  std::string open(const std::string& habit) {
    const std::string file = make("screen.h264", "-f lavfi -i color=s=64x64 -frames:v 3 " + kLive);
    camera_.emplace("python3 " INPUT_TESTS "/rtsp_camera.py " + file + " tcp 0 " + habit);
    return driver.open({.url = camera_->read_line(60s).value()});
  }

 private:
  std::optional<ToolCommand> camera_;
};

TEST_F(Gateway, IsWaitedForUntilSomebodyPublishes) {
  ASSERT_EQ(open("idle"), "");
  EXPECT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_THAT(driver.notices(), HasSubstr("nobody is publishing there"));
}

TEST_F(Gateway, ThatOffersAv1OverRtspIsRefusedWithTheCure) {
  EXPECT_THAT(open("av1"), HasSubstr("publish H.264 or VP9"));
}

class BareRtspCamera : public InputTest {};

// Its reports, which keep sound and picture in step, come the same way as its goodbye.
TEST_F(BareRtspCamera, IsHeardOverRtcp) {
  const std::string file =
      make("screen.h264",
           "-f lavfi -i \"color=s=64x64,drawbox=c=white:t=fill:enable='eq(n,2)'\" -frames:v 3 " + kLive);
  ToolCommand camera("python3 " INPUT_TESTS "/rtsp_camera.py " + file + " bare 0");
  ASSERT_EQ(driver.open({.url = camera.read_line(60s).value()}), "");
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_TRUE(driver.run_until([&] { return driver.notices().find("has dropped") != std::string::npos; }, 4s))
      << "its goodbye is not heard";
  EXPECT_THAT(flash_times(), testing::SizeIs(1)) << "a stranger's goodbye was heard";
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

class StillScreenOverRist : public InputTest {};

TEST_F(StillScreenOverRist, IsNotHungUpOn) {
  const std::string file = make("slides.ts", kSlides);
  const std::string address = HeldPort().address;
  ASSERT_EQ(driver.open({.url = "rist://@" + address}), "");
  const std::jthread sender = send_transport_stream({file, "rist://" + address});
  ASSERT_TRUE(driver.run_until(
      [&] { return !flash_times().empty() || driver.notices().find("nothing came") != std::string::npos; }));
  EXPECT_THAT(driver.notices(), Not(HasSubstr("nothing came in time")));
}

TEST_F(StillScreenOverRist, IsLiveUntilItsSenderGoesAndThenShowsTheNext) {
  const std::string file = make("slides.ts", kSlides);
  const std::string address = HeldPort().address;
  ASSERT_EQ(driver.open({.url = "rist://@" + address}), "");
  std::jthread sender = send_transport_stream({file, "rist://" + address});
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  ASSERT_TRUE(
      driver.run_until([&] { return !flash_times().empty() || driver.state() != SourceState::kLive; }));
  EXPECT_THAT(flash_times(), testing::SizeIs(1)) << "it counts as disconnected";
  sender = {};
  ASSERT_TRUE(driver.run_until([&] { return driver.state() == SourceState::kDisconnected; }, 20s));
  sender =
      send_transport_stream({make("next.ts", flashes_and_beeps("96x64", 9) + kLive), "rist://" + address});
  EXPECT_TRUE(run_until_size({96, 64}));
}

// It runs in a network of its own, in which loopback also has the address of a far host.
class FarStillScreen : public InputTest {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
    ASSERT_TRUE(ToolCommand("ip link set lo up").succeeds());
    ASSERT_TRUE(ToolCommand("ip address add 192.0.2.1 dev lo").succeeds());
  }
  void TearDown() override { setns(network_.get(), CLONE_NEWNET); }

  void call(const std::string& url) {
    const std::string file = make("slides.ts", kSlides);
    sender_ = send_transport_stream({file, url + "?listen=1"});
    const Instant deadline = monotonic_now() + 30s;
    while (!driver.open({.url = url}).empty()) ASSERT_LT(monotonic_now(), deadline);
    ASSERT_TRUE(driver.run_until(SourceState::kLive));
  }

 private:
  Descriptor network_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  std::jthread sender_;
};

TEST_F(FarStillScreen, IsNotHungUpOn) {
  call("tcp://192.0.2.1:9000");
  ASSERT_TRUE(
      driver.run_until([&] { return !flash_times().empty() || driver.state() != SourceState::kLive; }));
  EXPECT_THAT(flash_times(), testing::SizeIs(1));
  EXPECT_THAT(driver.notices(), Not(HasSubstr("nothing came in time")));
}

TEST_F(FarStillScreen, IsDisconnectedWhenItsHostStopsAnswering) {
  call("tcp://192.0.2.1:9000");
  ASSERT_TRUE(ToolCommand("ip link set lo down").succeeds());
  EXPECT_TRUE(driver.run_until([&] { return driver.state() == SourceState::kDisconnected; }, 20s));
}

}  // namespace
}  // namespace holdfast
