#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "kits/known_kit/known_issue.h"
#include "media/archive/archive_reader.h"
#include "media/archive/archive_writer.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr LectureId kLecture{0x1122334400000001};

// Its name is its payload, and a capture is 100 ms.
Frame make(const std::string& name, FrameKind kind, std::uint32_t capture, const Frame* over = nullptr,
           std::uint32_t term = 8, Epoch epoch = Epoch{7}) {
  FrameHeader header{
      .epoch = epoch, .id = frame_id(Term{term}, capture), .captured = capture * 100ms, .kind = kind};
  if (over != nullptr) header.reference_checksum = over->picture_checksum();
  if (over != nullptr && !is_key(kind)) {
    header.reference = over->header().id;
    header.read_slot = static_cast<std::uint8_t>(capture_of(header.reference) % kSlotCount);
    header.refresh_slot = static_cast<std::uint8_t>(capture % kSlotCount);
  }
  return Frame::seal(header, Bytes(name.begin(), name.end()));
}

ArchiveEntry entry(const Frame& frame, Duration later = {}) {
  const FrameHeader& header = frame.header();
  return {EntryKind::kFrame, static_cast<std::uint32_t>(header.epoch), header.captured,
          ArchiveWallTime{header.captured + later}, Bytes(frame.sealed().begin(), frame.sealed().end())};
}

ArchiveEntry sound(char name, Duration captured) {
  return {EntryKind::kSound, 7, captured, ArchiveWallTime{captured}, {static_cast<std::uint8_t>(name)}};
}

ArchiveEntry caption(std::uint64_t id, const std::string& text, Duration posted) {
  return {EntryKind::kCaption, 7, posted, ArchiveWallTime{posted}, caption_body(id, text)};
}

// As NAME@MILLISECONDS.
std::string drain(ArchiveReader& reader) {
  std::string text;
  while (const std::optional<PlayedEntry> played = reader.next()) {
    const ByteView name = played->frame ? played->frame->payload() : ByteView(played->opus);
    if (!text.empty()) text += ' ';
    text += std::string(name.begin(), name.end()) + played->caption + "@" + std::to_string(played->at / 1ms);
  }
  return text;
}

std::string play(std::vector<fs::path> copies) {
  ArchiveReader reader(std::move(copies));
  reader.read_to_end();
  return drain(reader);
}

class Archive : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }
  static void write(const fs::path& folder, const std::vector<ArchiveEntry>& entries) {
    ArchiveWriter(folder, kLecture).write(entries);
  }
  static void overwrite(const fs::path& file, std::size_t offset, const std::string& bytes) {
    std::fstream(file).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  const fs::path root = fs::temp_directory_path() / ("archive-test-" + std::to_string(getpid()));
  const fs::path one = root / "one";
  const fs::path other = root / "other";
  const Frame key = make("key", FrameKind::kSharedKey, 1);
  const Frame a = make("a", FrameKind::kSpine, 2, &key);
  const Frame b = make("b", FrameKind::kSpine, 3, &a);
  const Frame c = make("c", FrameKind::kSpine, 4, &b);
};

TEST_F(Archive, TheSampleOfVersion1OpensWhole) {
  const std::string whole = "key@0 x@0 y@20 Forces@50 a@100 b@200";
  write(one,
        {entry(key), sound('x', 100ms), sound('y', 120ms), caption(5, "Forces", 150ms), entry(a), entry(b)});
  EXPECT_EQ(play({one}), whole);
  EXPECT_EQ(play({HOLDFAST_SOURCE_DIR "/tests/fuzz/corpus/archive/version-1.hfa"}), whole);
}

TEST_F(Archive, CopiesFillEachOthersHolesInAnyOrder) {
  write(one, {entry(c), entry(key), sound('x', 100ms), entry(a), caption(5, "Hello", 150ms)});
  write(other, {entry(b), entry(key), sound('y', 120ms), sound('x', 100ms), caption(5, "Hello", 170ms)});
  EXPECT_EQ(play({one}), "key@0 x@0 Hello@50 a@100");
  EXPECT_EQ(play({one, other}), "key@0 x@0 y@20 Hello@50 a@100 b@200 c@300");
}

TEST_F(Archive, ACutAtAnyByteLosesOnlyTheTornEntryAndARestartOverwritesNothing) {
  write(one, {entry(key), entry(a), sound('x', 200ms)});
  write(one, {entry(b)});
  for (std::size_t cut = 0; cut <= kEntryHeadBytes; ++cut) {
    fs::resize_file(one / "1.hfa", fs::file_size(one / "1.hfa") - 1);
    EXPECT_EQ(play({one}), "key@0 a@100 b@200");
  }
  fs::resize_file(one / "1.hfa", 8192);
  std::ofstream(one / "0.hfa") << std::string(4096, '\0');
  EXPECT_EQ(play({one}), "key@0 a@100 b@200");
}

TEST_F(Archive, DamageToAnyByteCostsOnlyItsEntry) {
  const std::size_t start = kArchiveHeadBytes + kEntryHeadBytes + key.sealed().size();
  for (std::size_t at = 0; at <= kEntryHeadBytes; ++at) {
    fs::remove_all(one);
    write(one, {entry(key), sound('x', 100ms), entry(a)});
    overwrite(one / "1.hfa", start + at, "\x5a");
    EXPECT_EQ(play({one}), "key@0 a@100") << at;
  }
}

TEST_F(Archive, AFollowerOutlivesAFileThatAFullDiskTookBack) {
  write(one, {entry(key)});
  ArchiveReader reader({one});
  std::ofstream(one / "2.hfa") << "HF";
  reader.follow(Instant{});
  fs::remove(one / "2.hfa");
  reader.read_to_end();
  EXPECT_EQ(drain(reader), "key@0");
}

TEST_F(Archive, RefusesALaterVersionAndAnotherLecture) {
  write(one, {entry(key)});
  const ArchiveWriter foreign(other, LectureId{9});
  EXPECT_THAT([&] { play({one, other}); }, ThrowsMessage<std::runtime_error>(HasSubstr("another lecture")));
  overwrite(one / "1.hfa", 8, "\2");
  EXPECT_THAT([&] { play({one}); }, ThrowsMessage<std::runtime_error>(HasSubstr("later release")));
}

TEST_F(Archive, FollowsATakeoverAndLeavesOutTheDeposedLeader) {
  const Frame heir = make("heir", FrameKind::kSpine, 3, &a, 16);
  write(one, {entry(key), entry(a), entry(b), entry(c), entry(heir),
              entry(make("next", FrameKind::kSpine, 5, &heir, 16)), sound('x', 300ms), sound('y', 305ms)});
  EXPECT_EQ(play({one}), "key@0 a@100 b@200 heir@200 x@200 next@400");
}

// Both lead in a split, so neither knows what the other has shown.
TEST_F(Archive, DoesNotGoBackAtATurnToALeaderWhoseInputIsBehind) {
  const auto showing = [](std::uint16_t line, std::uint32_t picture, const Frame& frame) {
    FrameHeader header = frame.header();
    header.marks.stamp = {.line = line, .print = picture, .time = picture * 100ms};
    return Frame::seal(header, frame.payload());
  };
  const Frame fork = showing(1, 2, make("", FrameKind::kSpine, 2, &key));
  write(one, {entry(key), entry(fork), entry(showing(1, 3, make("", FrameKind::kSpine, 3, &fork))),
              entry(showing(2, 2, make("", FrameKind::kSpine, 4, &fork, 16)))});
  ArchiveReader reader({one});
  reader.read_to_end();
  std::vector<std::uint32_t> pictures;
  while (const auto played = reader.next())
    pictures.push_back(played->frame.value().header().marks.stamp.print);
  ASSERT_THAT(pictures, testing::Contains(3));
  const KnownIssue issue("recording-steps-back", "goes back");
  EXPECT_TRUE(std::ranges::is_sorted(pictures)) << "it goes back: " << testing::PrintToString(pictures);
}

TEST_F(Archive, UsesACopyOnlyWhereTheLineIsBroken) {
  write(one, {entry(key), entry(b), entry(make("copy", FrameKind::kCheckpoint, 3, &b)), entry(c)});
  EXPECT_EQ(play({one}), "key@0 copy@200 c@300");
  write(one, {entry(a)});
  EXPECT_EQ(play({one}), "key@0 a@100 b@200 c@300");
}

TEST_F(Archive, ANewEpochGoesOnWithTheLecturesClock) {
  write(one,
        {entry(key), entry(a), entry(make("anew", FrameKind::kSharedKey, 1, nullptr, 8, Epoch{3}), 1min)});
  EXPECT_EQ(play({one}), "key@0 a@100 anew@120");
}

TEST_F(Archive, AnEpochThatWasOutlivedIsNotPlayedInAPauseWhichIsCutShort) {
  const Frame soon = make("soon", FrameKind::kSpine, 30, &key);
  const Frame later = make("later", FrameKind::kSpine, 55, &soon);
  write(one, {entry(key), entry(make("rival", FrameKind::kSharedKey, 2, nullptr, 8, Epoch{3})), entry(soon),
              entry(later), entry(make("last", FrameKind::kSpine, 200, &later))});
  EXPECT_EQ(play({one}), "key@0 soon@2900 later@5400 last@6420");
}

TEST_F(Archive, AFollowerWaitsForWhatComesOutOfOrder) {
  ArchiveWriter writer(one, kLecture);
  ArchiveReader reader({one});
  writer.write(std::vector{entry(key), entry(b)});
  reader.follow(Instant{0s});
  EXPECT_EQ(drain(reader), "");
  reader.follow(Instant{3s});
  EXPECT_EQ(drain(reader), "key@0");
  writer.write(std::vector{entry(c)});
  write(one, {entry(key), entry(a)});
  reader.follow(Instant{4s});
  reader.follow(Instant{6s});
  EXPECT_EQ(drain(reader), "a@100 b@200 c@300");
}

TEST_F(Archive, AWriteThatFailsLeavesOnlyWholeEntries) {
  const std::size_t whole = kArchiveHeadBytes + (2 * (kEntryHeadBytes + 1));
  ArchiveWriter writer(one, kLecture);
  writer.write(std::vector{sound('a', 100ms)});
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit full{whole + kEntryHeadBytes + 2, limit.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full);
  EXPECT_THROW(writer.write(std::vector{sound('b', 200ms), entry(key)}), std::system_error);
  setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_NE(std::signal(SIGXFSZ, handler), SIG_ERR);
  EXPECT_EQ(fs::directory_iterator(one)->file_size(), whole);
}

}  // namespace
}  // namespace holdfast
