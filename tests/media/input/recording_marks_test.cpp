#include "media/input/recording_marks.h"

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
  EXPECT_TRUE(whole.match(marks_of(file)));
  EXPECT_FALSE(whole.match(marks_of(record("other", 2))));
}

TEST_P(Marks, MatchForTwoDownloads) {
  record("talk", 1);
  const WebServer server(path(""));
  const std::string url = server.url + "talk." + GetParam();
  EXPECT_TRUE(marks_of(url).match(marks_of(url)));
}

}  // namespace
}  // namespace holdfast
