// What is read of a playlist on either side of a discontinuity. Nothing here is played, so it takes no time.
#include <array>
#include <fstream>
#include <future>

#include "media/input/demuxer.h"
#include "media/input/stream_choice.h"
#include "tools.h"

namespace holdfast {
namespace {

const std::string kJoint = "#EXT-X-DISCONTINUITY\n";
const std::string kEnd = "#EXT-X-ENDLIST\n";

class PlaylistJoint : public InputTest {
 protected:
  // Of the streams that would be played.
  struct Read {
    int pictures = 0;
    double sound_s = 0;
    double lag_s = 0;  // how far one track got beyond a joint before the other came to it
    std::string error;
  };

  PlaylistJoint() {
    std::ofstream(path("all.m3u8"))
        << "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"s.m3u8\"\n"
        << "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nv.m3u8\n";
  }

  // Gives its lines in a list.
  std::string segment(const std::string& source, double seconds, const std::string& options) {
    const std::string name = std::to_string(++segments_) + ".ts";
    make(name, "-f lavfi -i " + source + " -t " + std::to_string(seconds) + " " + options);
    return "#EXTINF:" + std::to_string(seconds) + ",\n" + name + "\n";
  }
  std::string pictures(double seconds, const std::string& options = "") {
    return segment("testsrc=s=64x64:r=30", seconds, "-c:v libx264 -tune zerolatency " + options);
  }
  std::string sound(double seconds, const std::string& options = "") {
    return segment("sine=r=48000", seconds, "-c:a aac " + options);
  }

  void list(const std::string& name, const std::string& segments) {
    std::ofstream(path("next")) << "#EXTM3U\n#EXT-X-TARGETDURATION:1\n" << segments;
    std::filesystem::rename(path("next"), path(name + ".m3u8"));
  }

  void open(const std::string& url) {
    place_ = parse_input(url, "").value();
    demuxer_ = Demuxer::open(place_, {}).value();
  }
  void open() { open(server.url + "all.m3u8"); }

  Read read() {
    Read all;
    std::array<StreamChoice, 2> choices;
    std::array<double, 2> last{};
    std::array<int, 2> joints{};
    double lag_s = 0;
    while (true) {
      const auto packet = demuxer_->read(30s);
      if (!packet) all.error = packet.error();
      if (!packet || *packet == nullptr) return all;
      const AVStream& stream = *demuxer_->context().streams[(*packet)->stream_index];
      const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
      const std::size_t track = is_video ? 0 : 1;
      choices.at(track).turns_to(**packet, *demuxer_, place_);
      if (!choices.at(track).is(stream, *demuxer_) || ((*packet)->flags & AV_PKT_FLAG_DISCARD) != 0) continue;
      all.pictures += is_video ? 1 : 0;
      all.sound_s += is_video ? 0 : 1024.0 / 48'000;
      if ((*packet)->dts == AV_NOPTS_VALUE) continue;  // it follows on from the last
      const double at = static_cast<double>((*packet)->dts) * av_q2d(stream.time_base);
      const double step = at - std::exchange(last.at(track), at);
      if (step < -0.5) {
        ++joints.at(track);
        lag_s = 0;
      } else if (joints.at(track) > joints.at(1 - track)) {
        all.lag_s = std::max(all.lag_s, lag_s += step);
      }
    }
  }

  WebServer server{path("")};

 private:
  int segments_ = 0;
  InputPlace place_;
  std::unique_ptr<Demuxer> demuxer_;
};

// In seconds, of the pictures and of the sound.
class UnequalLists : public PlaylistJoint, public testing::WithParamInterface<std::pair<int, int>> {
 protected:
  void SetUp() override {
    v = pictures(GetParam().first);
    s = sound(GetParam().second);
  }

  static void expect_whole(const Read& all, int parts) {
    EXPECT_EQ(all.error, "");
    EXPECT_EQ(all.pictures, 30 * parts * GetParam().first);
    EXPECT_NEAR(all.sound_s, parts * GetParam().second, 0.2);
    EXPECT_LT(all.lag_s, 1);
  }

  std::string v;
  std::string s;
};
INSTANTIATE_TEST_SUITE_P(Of, UnequalLists,
                         testing::Values(std::pair(8, 8), std::pair(8, 6), std::pair(6, 8), std::pair(12, 6),
                                         std::pair(6, 12)));

TEST_P(UnequalLists, AreBothReadToEachJointOfARecording) {
  list("v", v + kJoint + v + kJoint + v + kEnd);
  list("s", s + kJoint + s + kJoint + s + kEnd);
  open();
  expect_whole(read(), 3);
}

TEST_P(UnequalLists, AreBothReadToALiveJoint) {
  list("v", v + kJoint + v);
  list("s", s + kJoint + s);
  open();
  list("v", v + kJoint + v + kEnd);
  list("s", s + kJoint + s + kEnd);
  expect_whole(read(), 2);
}

TEST_F(PlaylistJoint, LosesNoSegmentWhenTheSoundHadOneMoreBeforeIt) {
  const std::string v = pictures(6);
  const std::string s = sound(5) + sound(1, "-output_ts_offset 5");
  const std::string rest = kJoint + pictures(1) + pictures(1, "-output_ts_offset 1");
  const std::string sound_rest = kJoint + sound(2);
  // Stated as short, so that the lists are soon read again.
  list("v", "#EXTINF:1" + v.substr(v.find(',')));
  list("s", s);
  open();
  list("v", v + rest);
  list("s", s + sound_rest);
  auto reading = std::async(std::launch::async, [&] { return read(); });
  reading.wait_for(3s);
  list("v", v + rest + kEnd);
  list("s", s + sound_rest + kEnd);
  EXPECT_EQ(reading.get().pictures, 8 * 30);
}

TEST_F(PlaylistJoint, IsWhereLiveListsBeginThatWouldBeginOnEitherSideOfIt) {
  const std::string v = pictures(2, "-output_ts_offset 1000") + kJoint + pictures(2) +
                        pictures(2, "-output_ts_offset 2") + pictures(2, "-output_ts_offset 4");
  const std::string s = sound(1, "-output_ts_offset 1000") + sound(1, "-output_ts_offset 1001") + kJoint +
                        sound(3) + sound(3, "-output_ts_offset 3");
  list("v", v);
  list("s", s);
  open();
  list("v", v + kEnd);
  list("s", s + kEnd);
  const Read all = read();
  EXPECT_EQ(all.pictures, 6 * 30);
  EXPECT_NEAR(all.sound_s, 6, 0.2);
  EXPECT_LT(all.lag_s, 1);
}

TEST_F(PlaylistJoint, IsNotTakenForTheOneBeforeItInAListThatIsLate) {
  const std::string v = pictures(5) + kJoint + pictures(1, "-output_ts_offset 500");
  const std::string s = sound(5) + kJoint + sound(1.5, "-output_ts_offset 500");
  const std::string rest = kJoint + pictures(2, "-output_ts_offset 5") + kEnd;
  const std::string sound_rest = kJoint + sound(2, "-output_ts_offset 5") + kEnd;
  list("v", v);
  list("s", s);
  open();
  list("v", v + rest);
  auto reading = std::async(std::launch::async, [&] { return read(); });
  reading.wait_for(2s);
  list("s", s + sound_rest);
  const Read all = reading.get();
  EXPECT_EQ(all.pictures, 8 * 30);
  EXPECT_NEAR(all.sound_s, 8.5, 0.2);
}

TEST_F(PlaylistJoint, AtWhichTheSoundChangesItsRateIsNotPlayedAgainWhenTheListStands) {
  const auto part = [&](const std::string& rate) {
    return segment("testsrc=s=64x64:r=30 -f lavfi -i anoisesrc=r=" + rate, 6, "-c:v libx264 -g 30 -c:a aac");
  };
  const std::string parts = part("48000") + kJoint + part("44100");
  list("v", parts);
  open(server.url + "v.m3u8");
  auto reading = std::async(std::launch::async, [&] { return read(); });
  reading.wait_for(5s);
  list("v", parts + kEnd);
  EXPECT_EQ(reading.get().pictures, 12 * 30);
}

// Apple's packagers list bare AAC, with its time in an ID3 tag.
TEST_F(PlaylistJoint, OfBareSoundBeginsAtTheTimeOfItsTag) {
  using namespace std::string_literals;
  const std::string tag =
      "ID3\4\0\0\0\0\0\x3fPRIV\0\0\0\x35\0\0com.apple.streaming.transportStreamTimestamp\0"s +
      "\0\0\0\0\0\x89\x54\x40"s;  // 100 s
  std::ofstream(path("bare.aac")) << tag
                                  << std::ifstream(make("plain.aac", "-f lavfi -i sine=r=48000:d=2")).rdbuf();
  list("v", pictures(2, "-muxdelay 0 -output_ts_offset 100") + kEnd);
  list("s", "#EXTINF:2,\nbare.aac\n" + kEnd);
  const auto demuxer = Demuxer::open(parse_input(server.url + "all.m3u8", "").value(), {}).value();
  int packets = 0;
  for (; const auto packet = demuxer->read(30s).value(); ++packets) {
    const AVRational unit = demuxer->context().streams[packet->stream_index]->time_base;
    ASSERT_NEAR(static_cast<double>(packet->dts) * av_q2d(unit), 101, 1.1);
  }
  EXPECT_NEAR(packets, 60 + 94, 2);
}

// MediaMTX begins a list so.
TEST_F(PlaylistJoint, OfGapsIsPassedOver) {
  list("v", "#EXT-X-GAP\n#EXTINF:1,\ngap.ts\n" + pictures(1) + kEnd);
  open(server.url + "v.m3u8");
  EXPECT_EQ(read().pictures, 30);
}

TEST_F(PlaylistJoint, OfAnMp4WhoseFirstSegmentIsMissingIsPassedOver) {
  make("v.m3u8",
       "-f lavfi -i testsrc=s=64x64:r=30:d=3 -c:v libx264 -g 30 -hls_time 1 -hls_segment_type fmp4");
  std::filesystem::remove(path("v0.m4s"));
  open(server.url + "v.m3u8");
  EXPECT_EQ(read().pictures, 2 * 30);
}

TEST_F(PlaylistJoint, IsReadThroughAKeyOfAes) {
  std::ofstream(path("key")) << "0123456789abcdef";
  std::ofstream(path("info")) << "key\n" << path("key") << "\n";
  make("v.m3u8", "-f lavfi -i testsrc=s=64x64:r=30:d=3 -c:v libx264 -g 30 -hls_time 1 -hls_key_info_file " +
                     path("info"));
  for (const std::string& folder : {server.url, path("")}) {
    open(folder + "v.m3u8");
    EXPECT_EQ(read().pictures, 3 * 30);
  }
}

// Only the sound goes back, so the pictures are beyond the joint already.
TEST_F(PlaylistJoint, WhereTheSoundOverlapsTheNextPartHasNoTailOfPictures) {
  list("v", pictures(8) + kJoint + pictures(8, "-output_ts_offset 8") + kEnd);
  list("s", sound(9) + kJoint + sound(8, "-output_ts_offset 8") + kEnd);
  open();
  EXPECT_NEAR(read().pictures, 16 * 30, 35);
}

TEST_F(PlaylistJoint, ThatOneListOfARecordingDoesNotMarkKeepsThemTogether) {
  const std::string v = pictures(4);
  const std::string s = sound(4);
  list("v", v + kJoint + v + kEnd);
  list("s", s + s + kEnd);
  open();
  const Read all = read();
  EXPECT_EQ(all.pictures, 8 * 30);
  EXPECT_LT(all.lag_s, 1) << "one list is read alone";
}

TEST_F(PlaylistJoint, IsWaitedForInALiveListThatIsSecondsLate) {
  const std::string v = pictures(6);
  const std::string s = sound(6.5);
  list("v", v + kJoint + v);
  list("s", s);
  open();
  auto reading = std::async(std::launch::async, [&] { return read(); });
  reading.wait_for(15s);
  list("v", v + kJoint + v + kEnd);
  list("s", s + kJoint + s + kEnd);
  const Read all = reading.get();
  EXPECT_EQ(all.error, "");
  EXPECT_EQ(all.pictures, 12 * 30);
  EXPECT_NEAR(all.sound_s, 13, 0.2);
}

TEST_F(PlaylistJoint, AtWhichALiveListsSoundStopsLetsThePicturesGoOnUntilItIsBack) {
  const auto larger = [&](int from) {
    return segment("testsrc=s=128x64:r=30", 5,
                   "-c:v libx264 -tune zerolatency -output_ts_offset " + std::to_string(from));
  };
  const std::string v = pictures(4) + larger(4);
  const std::string s = sound(2);
  const std::string more_pictures = larger(9) + kEnd;
  const std::string more_sound = sound(12, "-output_ts_offset 2") + kEnd;
  list("v", v);
  list("s", s);
  ASSERT_EQ(driver.open({.url = server.url + "all.m3u8"}), "");
  ASSERT_TRUE(run_until_size({128, 64}));
  list("s", s + more_sound);
  list("v", v + more_pictures);
  const std::size_t before = driver.audio.size();
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GT(driver.audio.size(), before + 100) << driver.notices();
}

TEST_F(PlaylistJoint, IsComeBackFromAfterAShortClipWithOtherPidsInALiveListThatHadNone) {
  const std::string before = pictures(6);
  const std::string clip = pictures(0.2, "-mpegts_start_pid 0x200");
  list("v", before);
  open(server.url + "v.m3u8");
  list("v", before + kJoint + clip + kJoint + before + kEnd);
  EXPECT_GE(read().pictures, 12 * 30) << "the rest is lost";
}

TEST_F(PlaylistJoint, LosesNoRangeOfALocalMp4) {
  std::ifstream made(make("part.m3u8",
                          "-f lavfi -i testsrc=s=64x64:r=30:d=2 -c:v libx264 -g 30 -hls_time 1 "
                          "-hls_segment_type fmp4 -hls_flags single_file"));
  std::string part(std::istreambuf_iterator<char>(made), {});
  part = part.substr(0, part.find(kEnd)).substr(part.find("#EXT-X-MAP"));
  list("v", part + kJoint + part + kEnd);
  open(path("v.m3u8"));
  EXPECT_EQ(read().pictures, 4 * 30) << "a segment is lost";
}

}  // namespace
}  // namespace holdfast
