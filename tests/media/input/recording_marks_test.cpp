#include "media/input/recording_marks.h"

#include "kits/known_kit/known_issue.h"
#include "tools.h"

namespace holdfast {
namespace {

RecordingMarks marks_of(const std::string& input) {
  const InputPlace place = parse_input(input, "").value();
  return marks_of_recording(*Demuxer::open(place, {}).value(), place);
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
  const RecordingMarks whole = marks_of(file);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) / 2);
  EXPECT_FALSE(whole.match(marks_of(record("other", 2))));
  const auto expect_match = [&] {
    EXPECT_TRUE(whole.match(marks_of(file))) << "the half is another recording";
  };
  if (GetParam() == "ts") {
    const KnownIssue issue("no-step-in-a-growing-file", "the half is another recording");
    expect_match();
  } else {
    expect_match();
  }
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
    EXPECT_TRUE(marks_of(first).match(marks_of(first + "copy"))) << format;
    EXPECT_FALSE(marks_of(first).match(marks_of(record("65")))) << format;
  }
}

TEST_P(Marks, MatchForTwoDownloads) {
  record("talk", 1);
  const WebServer server(path(""));
  const std::string url = server.url + "talk." + GetParam();
  EXPECT_TRUE(marks_of(url).match(marks_of(url)));
}

}  // namespace
}  // namespace holdfast
