#include "service/control_server/forum_desk.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "control/forum_call/forum_call.h"

namespace holdfast {
namespace {

// The first bulletin says whether the campus takes attendance.
TEST(AForumDesk, StoresNoAnswerWithoutItsNameBeforeTheFirstBulletin) {
  const auto folder = std::filesystem::temp_directory_path() / ("forum-desk-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  const std::string database = folder / "catalogue.sqlite";
  constexpr LectureId kLecture{1};
  const Board board(ControlKey("a secret of the control service"), "");
  Catalogue catalogue(database);
  ForumTables tables = catalogue.forums(board.time());
  const TopicId poll = tables.add_poll(kLecture, "Which?", {"a", "b"}).id;
  tables.set_state(kLecture, tables.find(kLecture, poll).value(), Topic::State::kOpen);
  {
    ForumDesk desk(database, board, nullptr);
    const ForumCall call{.posts = {{kLecture, "ada", {}, {.topic = poll}}}};
    HttpResponse response =
        desk.answer({.body = write_forum_call(call), .is_abandoned = [] { return false; }});
    for (; response.later; std::this_thread::yield()) response = response.later();
  }
  const std::vector<StoredVote> votes = tables.votes(kLecture, poll, true);
  std::filesystem::remove_all(folder);
  EXPECT_THAT(votes, testing::Each(testing::Field(&StoredVote::student, "ada")));
}

}  // namespace
}  // namespace holdfast
