#include "media/input/recording_marks.h"

#include "kits/known_kit/known_issue.h"
#include "media/av1/av1_source.h"
#include "media/input/named_files.h"
#include "tools.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

// An input as it is when this is made.
struct Opened {
  explicit Opened(const std::string& input)
      : place(parse_input(input, "").value()),
        demuxer(Demuxer::open(place, {}).value()),
        marker(*demuxer, place, step) {}

  // As a leader tells it, once it has played all that there is.
  RecordingPlace play() {
    while (demuxer->read(10s).value() != nullptr) marker.on_read(2s);
    step.on_picture(Instant{}, 2s);
    return step.place(Instant{});
  }

  bool follows(Opened& leader) {
    step.on_leader(Instant{}, leader.play());
    return step.leaders_start(Instant{}).has_value();
  }

  // So many hellos each way, which were long ago.
  void talk_to(Opened& leader, int hellos) {
    RecordingPlace told = leader.play();
    for (; hellos > 0; --hellos) {
      told.copy = leader.step.copy_mark(step.copy_mark(std::numeric_limits<std::uint32_t>::max()).stretches);
      step.on_leader(Instant{}, told);
    }
  }

  void open_again() { RecordingMarker(*Demuxer::open(place, {}).value(), place, step); }

  InputPlace place;
  std::unique_ptr<Demuxer> demuxer;
  RecordingStep step;
  RecordingMarker marker;
};

bool match(const std::string& leaders, const std::string& standbys) {
  Opened leader(leaders);
  return Opened(standbys).follows(leader);
}

void grow(const std::string& part, const std::string& whole) {
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(part));
  std::ofstream(part, std::ios::app) << std::ifstream(whole).seekg(size).rdbuf();
}

class Marks : public InputTest, public testing::WithParamInterface<std::string> {
 protected:
  std::string record(const std::string& name, int seed) {
    return make(name + "." + GetParam(), "-f lavfi -i color=s=320x180:d=2,noise=alls=100:allf=t:all_seed=" +
                                             std::to_string(seed) + " -c:v libx264 -preset ultrafast -qp 20");
  }
};
INSTANTIATE_TEST_SUITE_P(Of, Marks, testing::Values("ts", "mkv", "flv"));

TEST_P(Marks, MatchForAFileThatIsStillBeingCopiedAndForNoOther) {
  const std::string file = record("talk", 1);
  const std::string half = path("half." + GetParam());
  std::filesystem::copy_file(file, half);
  std::filesystem::resize_file(half, std::filesystem::file_size(file) / 2);
  EXPECT_FALSE(match(file, record("other", 2)));
  EXPECT_FALSE(match(half, path("other." + GetParam())));
  EXPECT_TRUE(match(half, file));

  Opened standby(half);
  Opened leader(file);
  standby.talk_to(leader, 2);
  EXPECT_TRUE(standby.step.is_off()) << "the half is another recording";
  grow(half, file);
  standby.open_again();
  EXPECT_TRUE(standby.follows(leader));
}

using TwoLectures = InputTest;

TEST_F(TwoLectures, WithOneIntroAndOneLengthDoNotMatch) {
  const std::string intro = "-f lavfi -i color=s=320x180:d=3,noise=alls=100:allf=t,negate=enable='trunc(n/";
  const std::string codec = ")' -c:v libx264 -preset ultrafast -qp 20 -g 10 -fflags +bitexact -f ";
  for (const std::string format : {"mpegts", "mp4 -movflags frag_keyframe+empty_moov", "matroska -live 1"}) {
    const std::string kind = format.substr(0, format.find(' '));
    const auto record = [&](const std::string& frames) {
      return make(frames + kind, std::string(intro).append(frames).append(codec).append(format));
    };
    const std::string first = record("60");
    std::filesystem::copy_file(first, first + "copy");
    EXPECT_TRUE(match(first, first + "copy")) << format;
    const std::string second = record("65");
    EXPECT_FALSE(match(first, second)) << format;
    EXPECT_FALSE(match(second, first)) << format;

    const std::string begun = second + "begun";
    std::filesystem::copy_file(second, begun);
    std::filesystem::resize_file(begun, std::filesystem::file_size(second) / 2);
    Opened leader(first);
    Opened standby(begun);
    EXPECT_FALSE(standby.follows(leader)) << format << " is held back for its intro";
    grow(begun, second);
    standby.open_again();
    EXPECT_FALSE(standby.follows(leader)) << format;
    EXPECT_FALSE(standby.step.is_off()) << format;
  }
}

// The standby's file holds only the intro of two lectures, and the leader has gone by the time that it grows.
class ShortFile : public InputTest {
 protected:
  void begin(int hellos) {
    write(first_, 20);
    Opened leader(first_);
    standby_.emplace(path("short.ts"));
    standby_->talk_to(leader, hellos);
    ASSERT_TRUE(awaits_more_at(first_, 20));
  }

  void write(const std::string& from, int percent) {
    std::filesystem::copy_file(from, path("short.ts"), std::filesystem::copy_options::overwrite_existing);
    std::filesystem::resize_file(path("short.ts"), std::filesystem::file_size(from) * percent / 100);
  }

  bool awaits_more_at(const std::string& from, int percent) {
    write(from, percent);
    standby_->open_again();
    return standby_->step.awaits_more();
  }

  std::string record(const std::string& name, const std::string& flip) {
    return make(name, "-f lavfi -i \"color=s=320x180:d=3,noise=alls=100:allf=t,negate=enable='gt(n," + flip +
                          ")'\" -c:v libx264 -preset ultrafast -qp 20 -g 10");
  }

  const std::string first_ = record("first.ts", "99");
  std::optional<Opened> standby_;
};

TEST_F(ShortFile, ThatTurnsOutToBeACopyGoesOnWhereTheLeaderWas) {
  begin(5);
  for (const int percent : {30, 50, 70, 90}) EXPECT_TRUE(awaits_more_at(first_, percent)) << percent;
  EXPECT_FALSE(awaits_more_at(first_, 100));
  const Instant now = monotonic_now();
  EXPECT_NEAR(to_seconds(now - standby_->step.leaders_start(now).value_or(now)), 2.5, 0.5);
}

TEST_F(ShortFile, ThatTurnsOutToBeTheNextLectureIsPlayedFromItsStart) {
  const std::string next = record("next.ts", "30");
  begin(100);
  EXPECT_TRUE(awaits_more_at(next, 30));
  EXPECT_FALSE(awaits_more_at(next, 50));
  EXPECT_FALSE(standby_->step.is_off());
  EXPECT_FALSE(standby_->step.leaders_start(monotonic_now()).has_value());
}

TEST_F(ShortFile, IsPlayedIfTheLeaderWentBeforeItCouldTellEnough) {
  begin(2);
  EXPECT_FALSE(awaits_more_at(first_, 25));
  EXPECT_FALSE(standby_->step.is_off());
}

TEST_F(ShortFile, ThatIsACopyIsNotPlayedAgainThoughTheLeaderWentBeforeItsFirstAnswer) {
  const KnownIssue issue("takeover-before-the-step", "it is played from its start");
  write(first_, 20);
  Opened leader(first_);
  Opened standby(path("short.ts"));
  standby.talk_to(leader, 1);
  ASSERT_TRUE(standby.step.is_off());
  standby.open_again();
  EXPECT_TRUE(standby.step.is_off()) << "it is played from its start";
}

TEST_F(ShortFile, IsDisconnectedThoughTheLeaderIsHeardBeforeItsFirstPicture) {
  write(first_, 20);
  const InputPlace place = parse_input(path("short.ts"), "").value();
  Av1Source standby(1, [] {});
  const auto demuxer = Demuxer::open(place, {}).value();
  const RecordingMarker marker(*demuxer, place, standby.step());
  standby.keep_step(monotonic_now(), Opened(first_).play());
  EXPECT_EQ(standby.state(), SourceState::kDisconnected);
}

TEST_F(ShortFile, OfAnotherLectureIsHeldOnlyUntilTheLeaderHasAnswered) {
  write(record("next.ts", "1"), 50);
  Opened leader(first_);
  Opened standby(path("short.ts"));
  standby.talk_to(leader, 2);
  EXPECT_TRUE(standby.step.is_off());
  standby.open_again();
  standby.talk_to(leader, 2);
  EXPECT_FALSE(standby.step.is_off());
}

TEST_F(ShortFile, IsLeftToPlayWhileItIsInStep) {
  write(first_, 50);
  Opened leader(first_);
  Opened standby(path("short.ts"));
  standby.play();
  standby.talk_to(leader, 5);
  EXPECT_FALSE(standby.step.is_off());
}

TEST_F(TwoLectures, InPlaylistsOfOneLengthAndWithOneIntroDoNotMatch) {
  const auto record = [&](const std::string& name, const std::string& second) {
    return make(name, "-f lavfi -i \"testsrc=s=64x64:d=8,negate=enable='gt(t," + second +
                          ")'\" -g 25 -hls_list_size 0");
  };
  const std::string first = record("a.m3u8", "3");
  EXPECT_TRUE(match(first, first));
  EXPECT_FALSE(match(first, record("b.m3u8", "9")));
}

TEST_F(TwoLectures, InTinyFilesOfMpegTsMatchOnlyWhileTheyAreTheSame) {
  const auto record = [&](const std::string& colour) {
    return make(colour + ".ts", "-f lavfi -i color=" + colour + ":s=64x64:r=1:d=5 -c:v libx264");
  };
  const std::string first = record("red");
  ASSERT_LT(std::filesystem::file_size(first), 8000);
  EXPECT_TRUE(match(first, first));
  EXPECT_FALSE(match(first, record("blue")));

  std::filesystem::copy_file(first, path("next.ts"));
  Opened leader(first);
  Opened standby(path("next.ts"));
  std::filesystem::resize_file(path("next.ts"), 20'000);
  standby.marker.on_read({});
  EXPECT_FALSE(standby.follows(leader));
}

using NoLength = InputTest;

TEST_F(NoLength, TwoDownloadsMatch) {
  make("talk.mkv", "-f lavfi -i testsrc=s=64x64:d=2 -live 1");
  const WebServer server(path(""));
  EXPECT_TRUE(match(server.url + "talk.mkv", server.url + "talk.mkv"));
}

TEST_F(NoLength, TwoListsOfFilesMatch) {
  make("talk.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  std::ofstream(path("list.txt")) << "ffconcat version 1.0\nfile talk.mp4\n";
  for (const std::string& input : {path("list.txt"), "lavfi:movie=" + path("talk.mp4")}) {
    EXPECT_TRUE(match(input, input)) << "its twin is another recording";
  }
}

TEST_F(NoLength, AListIsKnownByWhatItsFilesHold) {
  const auto record = [&](const std::string& source) {
    std::filesystem::rename(make("new.mp4", "-f lavfi -i " + source + "=s=64x64:d=2"), path("talk.mp4"));
  };
  make("intro.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  std::ofstream(path("list.txt")) << "ffconcat version 1.0\r\nfile intro.mp4\r\n  file 'talk.mp4'\r\n";
  std::ofstream(path("outer.txt")) << "ffconcat version 1.0\nfile list.txt\n";
  const WebServer server(path(""));
  const std::string graph =
      "lavfi:movie=" + path("intro.mp4") + "[a];movie=filename=" + path("talk.mp4") + "[b];[a][b]concat";
  for (const std::string& input : {path("list.txt"), server.url + "list.txt", graph, path("outer.txt")}) {
    record("testsrc");
    Opened leader(input);
    EXPECT_TRUE(Opened(input).follows(leader)) << input;
    record("testsrc2");
    EXPECT_FALSE(Opened(input).follows(leader)) << input;
  }
}

TEST_F(NoLength, TwoListsOfListsMatch) {
  make("talk.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  std::ofstream(path("list.txt")) << "ffconcat version 1.0\nfile talk.mp4\n";
  std::ofstream(path("outer.txt")) << "ffconcat version 1.0\nfile list.txt\n";
  EXPECT_TRUE(match(path("outer.txt"), path("outer.txt"))) << "its twin is another recording";
}

TEST_F(NoLength, APlaylistInAListOrAGraphIsKnownByWhatItHolds) {
  std::filesystem::create_directory(path("parts"));
  std::ofstream(path("parts/list.txt")) << "ffconcat version 1.0\nfile talk.m3u8\n";
  std::ofstream(path("outer.txt")) << "ffconcat version 1.0\nfile parts/list.txt\n";
  for (const std::string& input :
       {path("outer.txt"), "lavfi:movie=" + path("parts/talk.m3u8"), "lavfi:movie=" + path("outer.txt")}) {
    make("parts/talk.m3u8", "-f lavfi -i testsrc=s=64x64:d=2");
    Opened leader(input);
    EXPECT_TRUE(Opened(input).follows(leader)) << input;
    make("parts/talk.m3u8", "-f lavfi -i testsrc2=s=64x64:d=2");
    EXPECT_FALSE(Opened(input).follows(leader)) << input;
  }
}

TEST_F(NoLength, AListThatNamesItselfIsNotMarked) {
  make("talk.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  std::ofstream(path("list.txt")) << "ffconcat version 1.0\nfile talk.mp4\nfile list.txt\nfile list.txt\n";
  EXPECT_EQ(mark_of_listed_files(parse_input(path("list.txt"), "").value()), 0);
}

TEST_F(NoLength, AGraphIsMarkedOnlyIfItPlaysAFilmOnce) {
  const std::string film = "lavfi:movie=" + make("talk.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  const std::string logo = "lavfi:movie=" + make("logo.png", "-f lavfi -i testsrc=s=64x64 -frames:v 1");
  EXPECT_FALSE(match(film + ",trim=0:1", film + ",trim=1:2"));
  for (const std::string& input :
       {film + ":loop=0", film + ",realtime", logo + "[a];testsrc[b];[b][a]overlay"}) {
    const Opened opened(input);
    EXPECT_EQ(mark_of_whole(*opened.demuxer, opened.place), 0) << input;
  }
}

TEST_P(Marks, MatchForTwoDownloads) {
  record("talk", 1);
  const WebServer server(path(""));
  const std::string url = server.url + "talk." + GetParam();
  EXPECT_TRUE(match(url, url));
}

}  // namespace
}  // namespace holdfast
