#include "media/input/recording_marks.h"

#include "kits/known_kit/known_issue.h"
#include "tools.h"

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

  bool follows(const RecordingPlace& leaders) {
    step.on_leader(Instant{}, leaders);
    return step.leaders_start(Instant{}).has_value();
  }

  InputPlace place;
  std::unique_ptr<Demuxer> demuxer;
  RecordingStep step;
  RecordingMarker marker;
};

bool match(const std::string& leaders, const std::string& standbys) {
  return Opened(standbys).follows(Opened(leaders).play());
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
  const RecordingPlace leaders = Opened(file).play();
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(half));
  const auto expect_match = [&] { EXPECT_TRUE(standby.follows(leaders)) << "the half is another recording"; };
  if (GetParam() == "ts") {
    const KnownIssue issue("no-step-in-a-growing-file", "the half is another recording");
    expect_match();
  } else {
    expect_match();
  }
  std::ofstream(half, std::ios::app) << std::ifstream(file).seekg(size).rdbuf();
  standby.marker.on_read({});
  expect_match();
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
  }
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

using NoLength = InputTest;

TEST_F(NoLength, TwoDownloadsMatch) {
  make("talk.mkv", "-f lavfi -i testsrc=s=64x64:d=2 -live 1");
  const WebServer server(path(""));
  EXPECT_TRUE(match(server.url + "talk.mkv", server.url + "talk.mkv"));
}

TEST_F(NoLength, TwoListsOfFilesMatch) {
  const KnownIssue issue("no-step-in-a-list", "is another recording");
  make("talk.mp4", "-f lavfi -i testsrc=s=64x64:d=2");
  std::ofstream(path("list.txt")) << "ffconcat version 1.0\nfile talk.mp4\n";
  for (const std::string& input : {path("list.txt"), "lavfi:movie=" + path("talk.mp4")}) {
    EXPECT_TRUE(match(input, input)) << "its twin is another recording";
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
