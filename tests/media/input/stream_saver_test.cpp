#include "media/saved_stream/stream_saver.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <future>

#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/sealing.h"
#include "tools.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr PictureSize kSize{160, 96};

EncodeRequest key(std::uint64_t id) {
  return {.id = FrameId{id}, .kind = FrameKind::kSharedKey};
}

EncodeRequest spine(std::uint64_t id, std::uint64_t reference, std::uint8_t read, std::uint8_t refresh) {
  return {FrameId{id}, FrameKind::kSpine, FrameId{reference}, read, refresh};
}

// One encoder's frames, each of a new picture.
struct Maker {
  Frame make(const EncodeRequest& request) {
    const auto picture = noise(kSize, raw(request.id) + raw(sealing.epoch), 40);
    return sealing.seal(request, stream.add(picture, request).payload);
  }

  CodedStream stream;
  Sealing sealing;
};

class SavedStream : public InputTest {
 protected:
  void open(std::optional<StreamSaver>& which, const std::string& name) {
    which.emplace(
        path(name), [](const std::string&) {}, [this](const std::string& text) { warnings.push_back(text); });
  }

  void expect_file(const std::string& name, const std::vector<CodedStream::Frame>& frames) {
    Bytes expected;
    for (const auto& frame : frames) std::ranges::copy(frame.shown.bytes(), std::back_inserter(expected));
    std::ifstream decoded(make("saved.yuv", "-c:v libdav1d -i " + path(name) + " -fps_mode passthrough"));
    const Bytes pictures(std::istreambuf_iterator<char>(decoded), {});
    EXPECT_EQ(pictures.size(), expected.size());
    EXPECT_TRUE(pictures == expected);
  }

  Maker maker;
  std::vector<std::string> warnings;
  std::optional<StreamSaver> saver;
};

TEST_F(SavedStream, HasAFrameOnceThoughItIsBothPublishedAndFollowed) {
  open(saver, "saved.ivf");
  const std::array frames{maker.make(key(1)), maker.make(spine(2, 1, 0, 1))};
  for (int again = 0; again < 2; ++again) {
    for (const Frame& frame : frames) saver->keep(frame);
  }
  saver.reset();
  expect_file("saved.ivf", maker.stream.frames);
}

TEST_F(SavedStream, GoesOnInANewEpochWhoseIdsAreLower) {
  open(saver, "saved.ivf");
  saver->keep(maker.make(key(500)));
  maker.sealing.epoch = Epoch{2};
  for (const EncodeRequest& request : {key(1), spine(2, 1, 0, 1)}) saver->keep(maker.make(request));
  saver.reset();
  expect_file("saved.ivf", maker.stream.frames);
}

TEST_F(SavedStream, LeavesOutAFrameThatWouldDecodeToAnotherPicture) {
  open(saver, "saved.ivf");
  saver->keep(maker.make(key(1)));
  maker.make(spine(2, 1, 0, 1));
  saver->keep(maker.make(spine(3, 2, 1, 2)));
  saver->keep(maker.make(spine(4, 1, 0, 3)));
  saver.reset();
  expect_file("saved.ivf", {maker.stream.frames[0], maker.stream.frames[3]});
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("leaves out frames")));
}

TEST_F(SavedStream, StartsWithOnlyTheLastPictureOfAJoinKey) {
  Bytes steps;
  std::uint64_t checksum = 0;
  for (const EncodeRequest& request : {key(1), spine(2, 1, 0, 1)}) {
    const Frame frame = maker.make(request);
    std::ranges::copy(frame.payload(), std::back_inserter(steps));
    checksum = frame.picture_checksum();
  }
  open(saver, "saved.ivf");
  saver->keep(Frame::seal(
      {.epoch = Epoch{1}, .id = FrameId{2}, .kind = FrameKind::kJoinKey, .reference_checksum = checksum},
      steps));
  saver->keep(maker.make(spine(3, 2, 1, 2)));
  saver.reset();
  expect_file("saved.ivf", {maker.stream.frames[1], maker.stream.frames[2]});
}

TEST_F(SavedStream, OfTwoEncodersThatWaitForTheirFirstFramesGoesToTwoFiles) {
  std::optional<StreamSaver> other;
  open(saver, "saved.ivf");
  open(other, "saved.ivf");
  saver->keep(maker.make(key(1)));
  other->keep(maker.make(key(2)));
  saver.reset();
  other.reset();
  expect_file("saved.ivf", {maker.stream.frames[0]});
  expect_file("saved-2.ivf", {maker.stream.frames[1]});
}

TEST_F(SavedStream, HoldsNothingUpWhileItsFileTakesNoDataAndLosesNothing) {
  ASSERT_EQ(::mkfifo(path("pipe").c_str(), 0600), 0);
  open(saver, "pipe");
  for (std::uint64_t id = 1; id < 30; ++id) saver->keep(maker.make(key(id)));
  auto reader = std::async([&] { std::ofstream(path("saved.ivf")) << std::ifstream(path("pipe")).rdbuf(); });
  saver.reset();
  reader.get();
  expect_file("saved.ivf", maker.stream.frames);
}

TEST_F(SavedStream, OnAFullDiskKeepsNoEncoderFromStarting) {
  std::filesystem::create_symlink("/dev/full", path("full"));
  open(saver, "full");
  saver->keep(maker.make(key(1)));
  saver.reset();
  EXPECT_THAT(warnings, ElementsAre(testing::ContainsRegex("no longer being saved: .*No space left")));
}

}  // namespace
}  // namespace holdfast
