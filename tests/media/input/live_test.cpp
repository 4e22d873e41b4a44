#include <gmock/gmock.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "kits/known_kit/known_issue.h"
#include "media/input/input_place.h"
#include "tools.h"
#include "transport/net/socket_address.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_latency.h"
#include "transport/srt/srt_listener.h"
#include "transport/srt/srt_socket.h"
#include "ts_sender.h"

namespace holdfast {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kPassphrase = "correct-horse-battery";

class Srt : public InputTest {
 protected:
  // H.264 with B-frames and AAC in MPEG-TS, as OBS sends them.
  [[nodiscard]] std::string presenter(const std::string& size,
                                      const std::string& passphrase = kPassphrase) const {
    return kFfmpeg + "-re " + flashes_and_beeps(size, 300) +
           "-c:v libx264 -preset superfast -threads 1 -g 30 -pix_fmt yuv420p -c:a aac -f mpegts '" + url +
           "?passphrase=" + passphrase + "'";
  }

  const std::string url = HeldPort().url;
};

TEST_F(Srt, StaysUpWhileThePresenterComesLeavesHangsAndReturnsAtAnotherSize) {
  testing::internal::CaptureStderr();
  ASSERT_EQ(driver.open({.url = url + "?mode=listener&passphrase=" + kPassphrase}), "");
  EXPECT_EQ(driver.state(), SourceState::kNotStarted);
  {
    ToolCommand first(presenter("320x180"));
    ASSERT_TRUE(run_until_size({320, 180}));
    EXPECT_EQ(driver.state(), SourceState::kLive);
    first.signal(SIGTERM);
    first.wait(60s);
  }
  ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
  ASSERT_TRUE(run_for_frames(10));

  ToolCommand second(presenter("640x360"));
  ASSERT_TRUE(run_until_size({640, 360}));
  EXPECT_EQ(driver.state(), SourceState::kLive);
  second.signal(SIGSTOP);
  ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));

  const ToolCommand third(presenter("640x360"));
  ASSERT_TRUE(driver.run_until(SourceState::kLive));
  EXPECT_EQ(std::ranges::count_if(driver.frames, [](const auto& frame) { return frame.capture.needs_key; }),
            2);
  EXPECT_THAT(driver.notices(), HasSubstr("has dropped"));
  EXPECT_THAT(driver.notices() + testing::internal::GetCapturedStderr(), Not(HasSubstr(kPassphrase)));
}

TEST_F(Srt, CallsASenderThatListensAndCallsItAgainWhenItIsBack) {
  const std::string listens = std::string(kPassphrase) + "&mode=listener";
  const std::string calls = url + "?streamid=#!::r=talk&connect_timeout=60000&passphrase=" + kPassphrase;
  {
    const ToolCommand first(presenter("320x180", listens));
    ASSERT_EQ(driver.open({.url = calls}), "");
    ASSERT_TRUE(run_until_size({320, 180}));
  }
  ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
  const ToolCommand second(presenter("640x360", listens));
  EXPECT_TRUE(run_until_size({640, 360}));
  driver.close();
  EXPECT_THAT(driver.open({.url = url + "?connect_timeout=300&passphrase=some-other-words"}),
              HasSubstr("no answer, or a wrong passphrase"));
}

TEST_F(Srt, TurnsAwayAWrongPassphraseAndKeepsSoundInStepForTheRightOne) {
  ASSERT_EQ(driver.open({.url = url + "?mode=listener", .passphrase = kPassphrase}), "");
  EXPECT_FALSE(ToolCommand(presenter("320x180", "some-other-words")).succeeds());
  EXPECT_EQ(driver.state(), SourceState::kNotStarted);

  const ToolCommand right(presenter("320x180"));
  ASSERT_TRUE(driver.run_until([&] { return driver.audio.size() >= 400; }));
  EXPECT_THAT(beep_delays(), testing::Contains(testing::AllOf(testing::Gt(-40ms), testing::Lt(40ms))));
}

TEST_F(Srt, TurnsAwayASecondPresenterAndSaysWhy) {
  ASSERT_EQ(driver.open({.url = url + "?mode=listener", .passphrase = kPassphrase}), "");
  const ToolCommand first(presenter("320x180"));
  ASSERT_TRUE(run_until_size({320, 180}));
  EXPECT_FALSE(ToolCommand(presenter("640x360")).succeeds());
  EXPECT_THAT(driver.notices(), HasSubstr("turned away a second presenter, at 127.0.0.1"));
  ASSERT_TRUE(run_for_frames(10));
  EXPECT_EQ(shown().size(), (PictureSize{320, 180}));
  EXPECT_THAT(driver.notices(), Not(HasSubstr("has dropped")));
}

TEST_F(Srt, TakesAPresenterWhoIsBackBeforeTheOldCallIsKnownToBeDead) {
  ASSERT_EQ(driver.open({.url = url + "?mode=listener", .passphrase = kPassphrase}), "");
  ToolCommand crashed(presenter("320x180"));
  ASSERT_TRUE(run_until_size({320, 180}));
  ASSERT_TRUE(driver.run_until([&] { return !driver.audio.empty(); }));
  crashed.signal(SIGKILL);
  const ToolCommand restarted(presenter("640x360"));
  ASSERT_TRUE(driver.run_until(SourceState::kDisconnected));
  EXPECT_THAT(driver.notices(), Not(HasSubstr("has dropped"))) << "the state does not wait for the hang-up";
  EXPECT_TRUE(run_until_size({640, 360}));
}

TEST_F(Srt, AfterAPauseOfTheEncoderThePictureMovesWithNoNewKey) {
  ASSERT_EQ(driver.open({.url = url + "?mode=listener"}), "");
  const ToolCommand presenter(kFfmpeg + "-re " + flashes_and_beeps("64x64", 300) +
                              "-c:v libx264 -preset ultrafast -g 9000 -c:a aac -f mpegts " + url);
  ASSERT_TRUE(driver.run_until([&] { return flash_times().size() >= 2; }));
  const std::string self = std::to_string(getpid());
  ASSERT_TRUE(ToolCommand("sh -c 'kill -STOP " + self + "; sleep 2; kill -CONT " + self + "'").succeeds());
  EXPECT_TRUE(driver.run_until([&] { return flash_times().size() >= 6; }));
}

// As when a restarted encoder is given the stream from its middle.
TEST_F(Srt, PlaysTheFirstSoundTrackOfTheTablesWhicheverComesFirst) {
  const std::string file = make(
      "two.ts",
      "-f lavfi -i color=s=64x64 -itsoffset 0.5 -f lavfi -i aevalsrc='sin(3000*t)/2' -f lavfi -i anullsrc "
      "-map 0 -map 1 -map 2 -t 30 -c:a aac -muxdelay 0");
  ASSERT_EQ(driver.open({.url = url + "?mode=listener"}), "");
  const std::jthread sender = send_transport_stream({file, url});
  ASSERT_TRUE(driver.run_until([&] { return driver.audio.size() >= 50; }));
  EXPECT_THAT(peaks_of(driver.audio), testing::Contains(testing::Gt(0.1)));
}

class FarSrt : public Srt {
 protected:
  // 100 ms away, at 2% loss. The noise costs about 10 Mbit/s.
  void present(const std::string& options, const std::string& encoders_options = "") {
    const std::string file =
        make("noise.ts",
             "-f lavfi -i \"color=s=160x176:r=30,geq=lum='random(1)*255':cb=128:cr=128\" "
             "-t 7 -c:v libx264 -preset ultrafast -qp 0 -g 30");
    ASSERT_EQ(driver.open({.url = url + "?mode=listener" + encoders_options, .passphrase = kPassphrase}), "");
    const std::string far = HeldPort().address;
    ToolCommand link(HOLDFAST_PROGRAM " lossy-link --rtt-ms 100 --loss-pct 2 --listen " + far + " --to " +
                     url.substr(std::strlen("srt://")));
    ASSERT_TRUE(link.read_line(60s).has_value());
    const std::jthread sender =
        send_transport_stream({file, "srt://" + far + "?passphrase=" + kPassphrase + options});
    ASSERT_TRUE(driver.run_until(SourceState::kDisconnected)) << driver.notices();
    EXPECT_EQ(shown().size(), (PictureSize{160, 176}));
  }
};

TEST_F(FarSrt, NamesTheLossAndTheLatencyThatFits) {
  present("", "&latency=120000");
  EXPECT_THAT(driver.notices(), testing::ContainsRegex("% packet loss .* add &latency=[4-9][0-9]0000 "));
}

TEST_F(FarSrt, LosesNothingWithNoSetting) {
  present("");
  EXPECT_THAT(driver.notices(), Not(HasSubstr("packet loss")));
}

// The latency that a caller asks for is told to the listener.
TEST_F(FarSrt, AnEncoderThatCallsAsksForALatencyThatFits) {
  const std::string far = HeldPort().address;
  ToolCommand link(HOLDFAST_PROGRAM " lossy-link --rtt-ms 100 --loss-pct 0 --listen " + far + " --to " +
                   url.substr(std::strlen("srt://")));
  ASSERT_TRUE(link.read_line(60s).has_value());
  const SrtSocket listener(SRT_EPOLL_IN);
  const auto address = resolve_address(parse_srt_url(url, "").value().place).value();
  const SocketAddress bound = to_socket_address(address, AF_INET);
  ASSERT_EQ(srt_bind(listener.id(), &bound.any, sizeof bound.v4), 0);
  ASSERT_EQ(srt_listen(listener.id(), 1), 0);
  const std::jthread caller([&] { driver.open({.url = "srt://" + far}); });
  ASSERT_TRUE(listener.is_ready_within(30'000));
  const SrtSocket call(SRT_EPOLL_OUT, srt_accept(listener.id(), nullptr, nullptr));
  EXPECT_GE(call.get(SRTO_PEERLATENCY), 500);
}

TEST_F(Srt, PlaysWhatItStillHoldsWhenThePresenterStops) {
  const std::string file = make("talk.ts", flashes_and_beeps("64x64", 3) + "-c:v libx264 -c:a aac");
  ASSERT_EQ(driver.open({.url = url + "?mode=listener&latency=2000000"}), "");
  const std::jthread sender = send_transport_stream({file, url});
  EXPECT_TRUE(driver.run_until([&] { return driver.audio.size() >= 125; })) << driver.audio.size();
}

class SrtLatencies : public Srt {
 protected:
  // What one of two encoders, with no setting, gives a caller that is so far away.
  static int latency_ms_at(int round_trip_ms, const std::string& stream_id = "") {
    const std::string near = HeldPort().address;
    SourceDriver encoder;
    EXPECT_EQ(encoder.open({.url = "srt://" + near + "?mode=listener", .is_one_of_a_pair = true}), "");
    const std::string far = HeldPort().address;
    ToolCommand link(HOLDFAST_PROGRAM " lossy-link --loss-pct 0 --rtt-ms " + std::to_string(round_trip_ms) +
                     " --listen " + far + " --to " + near);
    EXPECT_TRUE(link.read_line(60s).has_value());
    const SrtSocket call(SRT_EPOLL_OUT);
    call.set(SRTO_STREAMID, stream_id);
    call.set(SRTO_CONNTIMEO, 60'000);
    EXPECT_TRUE(call.connect(parse_address(far).value(), {}));
    return call.get(SRTO_PEERLATENCY);
  }
};

TEST_F(SrtLatencies, AreTheSameForARelaysCopiesToANearAndAFarEncoder) {
  const std::string name = draw_copy_name(parse_address("127.0.0.1:1").value());
  const auto near = latency_ms_at(2, name);
  EXPECT_EQ(near, latency_ms_at(100, name));
  EXPECT_LT(near, 500) << "a copy is not a direct call";
}

TEST_F(SrtLatencies, AreTheSameForAPresenterWhoCallsANearAndAFarEncoder) {
  EXPECT_EQ(latency_ms_at(2), latency_ms_at(150)) << "the encoders play apart";
  EXPECT_GE(latency_ms_at(100), 500) << "a far presenter's lost packets come too late";
}

TEST_F(SrtLatencies, AreTheSameForAnEncoderThatCallsAndOneThatListens) {
  const SrtSocket listener(SRT_EPOLL_IN);
  const auto address = resolve_address(parse_srt_url(url, "").value().place).value();
  const SocketAddress bound = to_socket_address(address, AF_INET);
  ASSERT_EQ(srt_bind(listener.id(), &bound.any, sizeof bound.v4), 0);
  ASSERT_EQ(srt_listen(listener.id(), 1), 0);
  const std::jthread caller([&] { driver.open({.url = url, .is_one_of_a_pair = true}); });
  ASSERT_TRUE(listener.is_ready_within(30'000));
  const SrtSocket call(SRT_EPOLL_OUT, srt_accept(listener.id(), nullptr, nullptr));
  EXPECT_EQ(call.get(SRTO_PEERLATENCY), latency_ms_at(150));
}

TEST(SrtLatency, IsTheDefaultForANearPresenterAndBoundedForAnyOther) {
  EXPECT_EQ(fitting_latency(25ms), 120ms);
  EXPECT_EQ(fitting_latency(100ms), 500ms);
  EXPECT_EQ(fitting_latency(1h), 2s);
}

TEST_F(Srt, CannotBeToldToWaitForEverForALostPacket) {
  EXPECT_EQ(parse_input(url + "?latency=1&tlpktdrop=0", "").value().option("tlpktdrop"), "1");
  EXPECT_EQ(driver.open({.url = url + "?mode=listener&tlpktdrop=no"}), "") << "a listener does not read it";
}

TEST_F(FarSrt, LosesNothingWithALongEnoughLatency) {
  present("&latency=1000000");
  EXPECT_THAT(driver.notices(), Not(HasSubstr("packet loss")));
}

TEST_F(Srt, NamesABusyPortButNotThePassphrase) {
  const HeldPort held;
  const std::string error = driver.open({.url = held.url + "?mode=listener&passphrase=" + kPassphrase});
  EXPECT_THAT(error, HasSubstr(held.url + ": Address already in use"));
  EXPECT_THAT(error, Not(HasSubstr(kPassphrase)));
}

TEST_F(Srt, SaysWhyACallFailed) {
  const HeldPort silent;
  EXPECT_THAT(driver.open({.url = silent.url}), HasSubstr("no answer"));
}

TEST(InputPlace, AListenerBeyondLoopbackNeedsAPassphraseOfTheRightLength) {
  EXPECT_THAT(parse_input("srt://0.0.0.0:9000", "").error(), HasSubstr("set a passphrase"));
  EXPECT_THAT(parse_input("srt://:9000?passphrase=", kPassphrase).error(), HasSubstr("set a passphrase"));
  EXPECT_THAT(parse_input("srt://[::]:9000?passphrase=short", "").error(), HasSubstr("10 to 79"));
  EXPECT_THAT(parse_input("srt://0.0.0.0", kPassphrase).error(), HasSubstr("port"));
  EXPECT_THAT(parse_input("udp://0.0.0.0:5000", kPassphrase).error(), HasSubstr("anyone could present"));
  EXPECT_TRUE(parse_input("srt://0.0.0.0:9000", kPassphrase).value().listens);
  EXPECT_FALSE(parse_input("srt://127.0.0.1:9000", "").value().listens);
}

TEST(InputPlace, ALabelHoldsNoSecretEvenIfTheUrlIsMistyped) {
  for (const char* text :
       {"srt://127.0.0.1:9000?passphrase=secret-words", "srt:/127.0.0.1:9000?passphrase=secret-words",
        "127.0.0.1:9000&passphrase=secret", "rtsp://user:secret@127.0.0.1/feed",
        "rtmp://127.0.0.1/live/secret", "rtmp:/127.0.0.1/live/secret", "rtsp:/user:secret@127.0.0.1/feed",
        "user:secret@127.0.0.1/feed", "rtsp:/user:secret?more@127.0.0.1", "user:secret&more@127.0.0.1"}) {
    const auto place = parse_input(text, "");
    ASSERT_TRUE(place.has_value()) << text;
    EXPECT_THAT(place->label, Not(HasSubstr("secret")));
  }
  const auto too_short = parse_input("srt:/127.0.0.1:9000?passphrase=secret", "");
  ASSERT_FALSE(too_short.has_value());
  EXPECT_THAT(too_short.error(), Not(HasSubstr("secret")));
}

TEST(InputPlace, AListenerWithNoPassphraseStaysOnLoopback) {
  for (const char* text : {"udp://0.0.0.0:5000", "udp://@:5000", "rtp://[::]:5000", "rist://@0.0.0.0:5000",
                           "tcp://0.0.0.0:5000?listen", "rtmp://0.0.0.0/live?listen=1"}) {
    const auto place = parse_input(text, "");
    ASSERT_FALSE(place.has_value()) << text;
    EXPECT_THAT(place.error(), HasSubstr("anyone could present"));
  }
  EXPECT_THAT(parse_input("udp://127.0.0.1:5000", "").value().options,
              testing::Contains(testing::Pair("localaddr", "127.0.0.1")));
}

TEST(InputPlace, ASecureUrlThatFfmpegWouldNotVerifyIsRefused) {
  for (const char* text : {"rtsps://user:secret@127.0.0.1/feed", "rtsps:127.0.0.1/secret",
                           "rtmpts:/127.0.0.1/secret", "sftp://user:secret@127.0.0.1/talk.mp4"}) {
    const auto place = parse_input(text, "");
    ASSERT_FALSE(place.has_value()) << text;
    EXPECT_THAT(place.error(), testing::AllOf(HasSubstr("cannot be verified"), Not(HasSubstr("secret"))));
  }
}

class Url : public InputTest {};

TEST_F(Url, ThatSendsOnlySoundIsToldSo) {
  const std::string url = HeldPort().url;
  ASSERT_EQ(driver.open({.url = url + "?mode=listener"}), "");
  ToolCommand radio(kFfmpeg + "-readrate 8 -f lavfi -i sine=r=48000 -c:a aac -f mpegts " + url);
  ASSERT_TRUE(radio.wait(60s).has_value()) << "it is hung up on";
  EXPECT_THAT(driver.notices(), HasSubstr("sound but no video"));
}

TEST_F(Url, AnRtmpListenerTakesAPresenter) {
  const std::string url = "rtmp://" + HeldPort(SOCK_STREAM).address + "/live/talk";
  ASSERT_EQ(driver.open({.url = url + "?listen=1"}), "");
  const ToolCommand presenter(kFfmpeg + "-re " + flashes_and_beeps("320x180", 300) +
                              "-c:v libx264 -preset ultrafast -c:a aac -f flv " + url);
  EXPECT_TRUE(run_until_size({320, 180}));
  EXPECT_TRUE(driver.run_until([&] { return driver.audio.size() >= 20; }));
}

TEST_F(Url, ACertificateIsVerifiedEvenForThePartsOfAPlaylist) {
  make("part.ts", "-f lavfi -i color=s=64x64 -t 2");
  const std::string in_folder = "env -C " + path("") + " ";
  ASSERT_TRUE(
      ToolCommand(in_folder +
                  "openssl req -x509 -newkey ed25519 -nodes -subj /CN=127.0.0.1 -keyout key -out cert")
          .succeeds());
  ToolCommand forged(in_folder + "openssl s_server -accept 127.0.0.1:0 -key key -cert cert -no_dhe -WWW");
  const std::string part =
      "https://" + forged.read_line(60s).value().substr(std::strlen("ACCEPT ")) + "/part.ts";
  ASSERT_TRUE(ToolCommand(kFfmpeg + "-i " + part + " -frames:v 1 -f null -").succeeds())
      << "FFmpeg alone plays it";
  EXPECT_NE(driver.open({.url = part}), "");

  std::ofstream(path("list.m3u8")) << "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n"
                                   << part << "\n#EXT-X-ENDLIST\n";
  ToolCommand plain(in_folder + "python3 -u -m http.server --bind 127.0.0.1 0");
  const std::string banner = plain.read_line(60s).value();
  const std::size_t start = banner.find("http://");
  const std::string list = banner.substr(start, banner.find(')') - start) + "list.m3u8";
  ASSERT_TRUE(ToolCommand(kFfmpeg + "-i " + list + " -frames:v 1 -f null -").succeeds());
  EXPECT_NE(driver.open({.url = list}), "");
}

class X11 : public InputTest {};

TEST_F(X11, FollowsADisplayThatChangesColourShrinksAndGrows) {
  ToolCommand server("Xvfb -displayfd 1 -noreset -nolisten tcp -wr -screen 0 640x480x24");
  const std::string display = server.read_line(60s).value().insert(0, 1, ':');
  EXPECT_THAT(driver.open({.url = "x11grab:" + display + "?colour=1"}), HasSubstr("no option colour"));
  ASSERT_EQ(driver.open({.url = display, .passphrase = kPassphrase}), "")
      << "a passphrase left in the config";
  ASSERT_TRUE(run_until_size({640, 480}));
  EXPECT_NEAR(*shown().row(0, 0), 235, 2);

  ASSERT_TRUE(ToolCommand("xsetroot -display " + display + " -solid black").succeeds());
  ASSERT_TRUE(driver.run_until([&] { return *shown().row(0, 479) < 20; }));

  const std::string xrandr = "xrandr -display " + display;
  ASSERT_TRUE(ToolCommand(xrandr + " --output screen --off --fb 320x240").succeeds());
  ASSERT_TRUE(run_until_size({320, 240}));
  ASSERT_TRUE(ToolCommand(xrandr + " --fb 600x400").succeeds());
  ASSERT_TRUE(run_until_size({600, 400}));
  EXPECT_EQ(driver.state(), SourceState::kLive);

  server.signal(SIGTERM);
  EXPECT_TRUE(driver.run_until(SourceState::kDisconnected));
  EXPECT_TRUE(run_for_frames(5));
}

TEST_F(X11, ADisplayThatExitsIsDisconnectedEvenIfItsPointerIsNotDrawn) {
  ToolCommand server("Xvfb -displayfd 1 -noreset -nolisten tcp -screen 0 320x240x24");
  ASSERT_EQ(driver.open({.url = ":" + server.read_line(60s).value() + "?draw_mouse=0"}), "");
  ASSERT_TRUE(run_until_size({320, 240}));
  server.signal(SIGTERM);
  EXPECT_TRUE(driver.run_until(SourceState::kDisconnected));
}

TEST_F(X11, ADisplayThatHangsIsDisconnectedUntilItAnswersAndDoesNotHoldUpClosing) {
  ToolCommand server("Xvfb -displayfd 1 -noreset -nolisten tcp -screen 0 320x240x24");
  ASSERT_EQ(driver.open({.url = ":" + server.read_line(60s).value()}), "");
  ASSERT_TRUE(run_until_size({320, 240}));
  for (const int signal : {SIGSTOP, SIGCONT, SIGSTOP}) {
    server.signal(signal);
    if (driver.run_until(signal == SIGSTOP ? SourceState::kDisconnected : SourceState::kLive)) continue;
    ADD_FAILURE() << "the state did not follow signal " << signal;
    server.signal(SIGCONT);
  }
  driver.close();
  server.signal(SIGCONT);
}

}  // namespace
}  // namespace holdfast
