#include <gmock/gmock.h>

#include <filesystem>

#include "control/store/catalogue.h"
#include "core/base/random.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using enum Topic::State;
constexpr PostOutcome kStored = PostOutcome::kStored;
constexpr PostOutcome kUnknown = PostOutcome::kUnknown;

constexpr sys_seconds kMonday = sys_days(2027y / 2 / 1);
constexpr LectureId kPhysics{1};
constexpr LectureId kLaw{2};

class AForum : public testing::Test {
 protected:
  ForumTables tables() { return catalogue.forums(now); }
  wire::ForumReceipt post(const std::string& student, const wire::ForumPost& said,
                          LectureId lecture = kPhysics) {
    return tables().take_posts(std::vector<StudentPost>{{lecture, student, {}, said}}).at(0);
  }
  PostOutcome ask(const std::string& student, std::uint64_t id) {
    return post(student, {.topic = TopicId{id}, .text = "Why " + std::to_string(id)}).outcome;
  }
  void set(TopicId id, Topic::State state) {
    tables().set_state(kPhysics, tables().find(kPhysics, id).value(), state);
  }
  TopicId open_poll() {
    const TopicId id = tables().add_poll(kPhysics, "Which?", {"a", "b", "c"}).id;
    set(id, kOpen);
    return id;
  }
  std::vector<std::uint32_t> counts() { return tables().polls(kPhysics).at(0).counts; }

  Catalogue catalogue{":memory:"};
  sys_seconds now = kMonday;
};

TEST_F(AForum, CountsAStudentsFirstAnswerOnce) {
  const TopicId poll = open_poll();
  const std::vector<StudentPost> together{{kPhysics, "ada", {}, {.topic = poll, .choice = 2}},
                                          {kPhysics, "ada", {}, {.topic = poll, .choice = 0}},
                                          {kPhysics, student_at(7), {}, {.topic = poll, .choice = 1}}};
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_THAT(tables().take_posts(together), ElementsAre(wire::ForumReceipt{poll, false, kStored, 2},
                                                           wire::ForumReceipt{poll, false, kStored, 2},
                                                           wire::ForumReceipt{poll, false, kStored, 1}));
  }
  EXPECT_THAT(counts(), ElementsAre(0, 1, 1));
  EXPECT_EQ(tables().polls(kPhysics).at(0).by_shared_links, 1);
}

TEST_F(AForum, NamesAnAnswerOnlyIfAttendanceWasOnAndStillIs) {
  const TopicId poll = open_poll();
  post("zoe", {.topic = poll});
  for (const char* student : {"ada", "zoe"})
    tables().take_posts(std::vector<StudentPost>{{kPhysics, student, {}, {.topic = poll}}}, true);
  const auto of = [](const char* student) { return testing::Field(&StoredVote::student, student); };
  EXPECT_THAT(tables().votes(kPhysics, poll, true), ElementsAre(of(""), of("ada")));
  EXPECT_THAT(tables().votes(kPhysics, poll, false), ElementsAre(of(""), of("")));
}

TEST_F(AForum, TakesAnAnswerAfterTheCloseOnlyFromOneWhoIsSoLate) {
  const TopicId poll = open_poll();
  post("early", {.topic = poll, .choice = 1});
  set(poll, kClosed);
  now += 24s;
  EXPECT_EQ(post("late", {.topic = poll, .late = 20s}).outcome, kStored);
  EXPECT_EQ(post("live", {.topic = poll}).outcome, PostOutcome::kClosed);
  EXPECT_EQ(post("early", {.topic = poll}), (wire::ForumReceipt{poll, false, kStored, 1}))
      << "its receipt was lost";
  EXPECT_THAT(counts(), ElementsAre(1, 1, 0));
}

TEST_F(AForum, TakesNoVoteOnWhatTheClassWasNotShown) {
  const TopicId poll = open_poll();
  const TopicId draft = tables().add_poll(kPhysics, "Later?", {"a", "b"}).id;
  ask("ada", 1);
  EXPECT_EQ(post("bob", {.topic = draft}).outcome, kUnknown);
  EXPECT_EQ(post("bob", {.topic = TopicId{1}}).outcome, kUnknown);
  EXPECT_EQ(post("bob", {.topic = poll, .choice = 3}).outcome, kUnknown);
  EXPECT_EQ(post("bob", {.topic = poll}, kLaw).outcome, kUnknown);
  EXPECT_EQ(post("bob", {.topic = poll, .text = "mine"}).outcome, kUnknown);
  EXPECT_EQ(ask("bob", 1), kUnknown);
  EXPECT_THAT(counts(), ElementsAre(0, 0, 0));
}

TEST_F(AForum, ShowsTheClassOnlyWhatTheInstructorHas) {
  ask("ada", 1);
  ask("ada", 2);
  tables().add_poll(kPhysics, "Later?", {"a", "b"});
  EXPECT_THAT(tables().shown_revisions(), IsEmpty());
  EXPECT_THAT(tables().sheet(kPhysics).texts, IsEmpty());
  set(TopicId{2}, kApproved);
  const TopicId poll = open_poll();
  post("bob", {.topic = poll, .choice = 1});
  post("bob", {.topic = TopicId{2}});
  const Sheet open = tables().sheet(kPhysics);
  EXPECT_EQ(open.head.poll, (wire::ShownPoll{poll, 3, true, {}}));
  EXPECT_THAT(open.head.questions, ElementsAre(wire::ShownQuestion{TopicId{2}, 1}));
  EXPECT_THAT(open.texts, SizeIs(5));
  EXPECT_THAT(tables().sheet(kLaw).texts, IsEmpty());
  set(poll, kShared);
  set(TopicId{2}, kDismissed);
  const Sheet shared = tables().sheet(kPhysics);
  EXPECT_EQ(shared.head.poll, (wire::ShownPoll{poll, 3, false, {0, 1, 0}}));
  EXPECT_THAT(shared.head.questions, IsEmpty());
  EXPECT_GT(shared.head.revision, open.head.revision);
}

TEST_F(AForum, APollThatOpensClosesTheLast) {
  const TopicId first = open_poll();
  const TopicId second = open_poll();
  EXPECT_EQ(tables().find(kPhysics, first)->state, Topic::State::kClosed);
  set(first, kShared);
  EXPECT_EQ(tables().sheet(kPhysics).head.poll.topic, second);
}

TEST_F(AForum, ANewQuestionIsShownBesideAnyNumberWithVotes) {
  for (std::uint64_t id = 1; id <= 41; ++id) {
    ask(std::to_string(id), id);
    set(TopicId{id}, kApproved);
    for (std::uint64_t voter = id; voter < 41; ++voter) post(std::to_string(voter), {.topic = TopicId{id}});
  }
  const auto shown = tables().sheet(kPhysics).head.questions;
  ASSERT_THAT(shown, SizeIs(30));
  EXPECT_EQ(shown.front(), (wire::ShownQuestion{TopicId{1}, 40}));
  EXPECT_EQ(shown.back(), (wire::ShownQuestion{TopicId{41}, 0}));
}

TEST_F(AForum, LimitsAStudentsQuestions) {
  for (std::uint64_t id = 1; id <= 50; ++id) {
    EXPECT_EQ(ask("ada", id), kStored);
    if (id % 5 != 0 || id == 50) continue;
    EXPECT_EQ(ask("ada", 100), PostOutcome::kTooFast);
    EXPECT_EQ(ask("ada", id), kStored) << "a repeat";
    now += 1min;
  }
  EXPECT_EQ(ask("ada", 100), PostOutcome::kTooMany);
  EXPECT_EQ(ask("bob", 100), kStored);
}

TEST_F(AForum, LimitsALecturesQuestions) {
  std::vector<StudentPost> posts;
  for (std::uint64_t id = 1; id <= kMaxQuestionsOfALecture + 1; ++id)
    posts.push_back({kPhysics, std::to_string(id), {}, {.topic = TopicId{id}, .text = "?"}});
  catalogue.transact([&] { EXPECT_EQ(tables().take_posts(posts).back().outcome, PostOutcome::kFull); });
  EXPECT_EQ(tables().count(kPhysics).at(kWaiting), kMaxQuestionsOfALecture);
}

TEST_F(AForum, ComesBackFromACopyInAnyOrderAndTwice) {
  std::vector<CopiedRow> rows;
  const auto copy = [&] {
    catalogue.copied().read_all(CopyPart::kStudents, [&](std::span<const CopiedRow> some) {
      rows.insert(rows.end(), some.begin(), some.end());
      return true;
    });
  };
  const TopicId poll = open_poll();
  ask("ada", 1);
  set(TopicId{1}, kApproved);
  for (std::uint32_t student = 0; student < 10; ++student) {
    post(std::to_string(student), {.topic = poll, .choice = student % 3});
    post(std::to_string(student), {.topic = TopicId{1}});
    copy();
  }
  set(poll, kShared);
  copy();
  Random random(1);
  for (CopiedRow& row : rows) std::swap(row, rows[random.below(rows.size())]);
  Catalogue restored(":memory:");
  restored.take_rows(std::span(rows).first(rows.size() / 2));
  restored.take_rows(rows);
  const Sheet sheet = restored.forums(now).sheet(kPhysics);
  EXPECT_EQ(sheet.head.poll, (wire::ShownPoll{poll, 3, false, {4, 3, 3}}));
  EXPECT_THAT(sheet.head.questions, ElementsAre(wire::ShownQuestion{TopicId{1}, 10}));
  EXPECT_GT(restored.forums(now).shown_revisions().at(kPhysics), tables().revision(kPhysics));
}

TEST_F(AForum, ExpiresWholeAndLeavesNoStudentBehind) {
  const TopicId poll = open_poll();
  std::vector<StudentPost> posts;
  for (int student = 0; student < 4500; ++student)
    posts.push_back({kPhysics, std::to_string(student), {}, {.topic = poll}});
  catalogue.transact([&] { tables().take_posts(posts); });
  ask("ada", 1);
  now += days(2);
  post("ada", {.topic = TopicId{1}, .text = "Why?"}, kLaw);
  const auto goes_on = [] { return true; };
  EXPECT_FALSE(tables().forget_before(kMonday, goes_on));
  EXPECT_TRUE(tables().forget_before(kMonday + days(1), goes_on));
  EXPECT_THAT(tables().count(kPhysics), IsEmpty());
  EXPECT_THAT(tables().votes(kPhysics, poll), IsEmpty());
  EXPECT_THAT(tables().count(kLaw), SizeIs(1));
}

TEST_F(AForum, IsKeptAsLongAsAttendance) {
  EXPECT_EQ(catalogue.students().forum_period(), days(30));
  catalogue.students().forget_expired(now, days(7));
  EXPECT_EQ(catalogue.students().forum_period(), days(7));
}

struct RowCounter : CommitWatcher {
  std::function<void()> before_commit(Database& /*database*/, const TouchedRows& touched) override {
    for (const auto& [table, rows] : touched) counts[table] = rows.size();
    return [] {};
  }
  std::map<std::string, std::size_t> counts;
};

TEST(AForumsCopy, GetsTheRowsOfARepeatedPostAgain) {
  const std::string path = testing::TempDir() + "forum-" + std::to_string(getpid());
  const auto copied = std::make_shared<RowCounter>();
  watch_sqlite(path, copied);
  {
    Catalogue catalogue(path);
    ForumTables tables = catalogue.forums(kMonday);
    const Topic poll = tables.add_poll(kPhysics, "Which?", {"a", "b"});
    tables.set_state(kPhysics, poll, kOpen);
    const std::vector<StudentPost> posts{{kPhysics, "ada", {}, {.topic = poll.id, .choice = 1}},
                                         {kPhysics, "ada", {}, {.topic = TopicId{1}, .text = "Why?"}}};
    catalogue.transact([&] { tables.take_posts(posts); });
    copied->counts.clear();
    catalogue.transact([&] { tables.take_posts(posts); });
    EXPECT_EQ(copied->counts["forum_topics"], 2);
    EXPECT_EQ(copied->counts["forum_votes"], 1);
    EXPECT_THAT(tables.polls(kPhysics).at(0).counts, ElementsAre(0, 1));
    EXPECT_EQ(tables.votes(kPhysics, poll.id).at(0).choice, 1);
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace holdfast
