#include "service/relay_server/transcript_store.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

class StoredTranscript : public testing::Test {
 protected:
  static constexpr LectureId kLecture{5};
  static constexpr Instant kStart{100h};
  static constexpr TranscriptStore::Date kNoon{1'800'000'000s};

  void TearDown() override {
    // That is the writer's last change.
    store_->forget_if([](LectureId /*lecture*/) { return true; });
    while (std::filesystem::exists(folder_ / format_lecture_id(kLecture))) std::this_thread::sleep_for(1ms);
    std::filesystem::remove_all(folder_);
  }

  void keep(Duration at, Duration error = {}, bool is_told = true) {
    store_->keep({kStart + at, kNoon + at + error, is_told ? std::optional(kNoon + at) : std::nullopt},
                 kLecture, transcript, /*dates_matter=*/true);
  }
  std::string restart_once_stored(const std::string& words) {
    std::string text;
    for (; text.find(words) == std::string::npos; std::this_thread::sleep_for(1ms))
      std::getline(std::ifstream(folder_ / format_lecture_id(kLecture)), text, '\0');
    store_.emplace(loop_, folder_);
    transcript = Transcript(transcript.summary().log + 1);
    return text;
  }
  Duration posted(std::uint32_t number) { return 1h - transcript.line(kStart + 1h, number).age; }

  Transcript transcript{1};

 private:
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("transcript-store-" + std::to_string(getpid()));
  EventLoop loop_;
  std::optional<TranscriptStore> store_{std::in_place, loop_, folder_};
};

TEST_F(StoredTranscript, KeepsItsDatesThoughTheHostsClockIsWrong) {
  transcript.add(kStart, {.id = 1, .text = "first"});
  keep(1s, -1h, /*is_told=*/false);
  transcript.add(kStart + 2s, {.id = 2, .text = "second"});
  keep(3s, -1h);
  restart_once_stored("second");
  transcript.add(kStart + 9s, {.id = 3, .text = "third"});
  keep(10s, 20s, /*is_told=*/false);
  EXPECT_EQ(transcript.size(), 1U);
  keep(11s, 20s);
  ASSERT_EQ(transcript.size(), 3U);
  EXPECT_EQ(posted(1), 0s);
  EXPECT_EQ(posted(2), 2s);
}

TEST_F(StoredTranscript, HasTheBetterDateOfALineThatWaitedInASocket) {
  transcript.add(kStart + 7s, {.id = 1, .epoch = 1, .posted = 10s, .text = "first"});
  keep(7s);
  transcript.add(kStart + 8s, {.id = 2, .epoch = 1, .posted = 18s, .text = "second"});
  keep(8s);
  restart_once_stored("second");
  keep(20s);
  ASSERT_EQ(transcript.size(), 2U);
  EXPECT_EQ(posted(0), 0s);
}

TEST_F(StoredTranscript, LosesTheTextOfALineThatIsStruckOut) {
  transcript.add(kStart, {.id = 1, .text = "private"});
  for (std::uint64_t id = 2; id < 300; ++id) transcript.add(kStart, {.id = id, .text = "public"});
  keep(1s);
  transcript.strike(kStart + 2s, 1);
  keep(2s);
  EXPECT_EQ(restart_once_stored(std::to_string(~std::uint64_t{1})).find("private"), std::string::npos);
  transcript.add(kStart + 3s, {.id = 1, .text = "private"});
  keep(3s);
  EXPECT_EQ(transcript.line(kStart + 3s, 0).text, "");
}

}  // namespace
}  // namespace holdfast
