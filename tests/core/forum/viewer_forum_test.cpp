#include <random>

#include "forum_rig.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class AViewersForum : public testing::Test {
 protected:
  void hear(const auto& message) { forum.on_message(now, wire::write(message).view()); }
  void hear_texts(const Sheet& sheet) { hear(wire::ForumTexts{{sheet.texts.begin(), sheet.texts.end()}}); }
  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      if (const auto message = forum.poll(now, seat))
        sent.emplace_back(message->view().begin(), message->view().end());
      if (const auto news = forum.take_sheet()) shown = *news;
    }
  }

  Instant now{1h};
  ViewerForum forum;
  ViewerForum::Seat seat{ConnectionId{1}};
  std::vector<Bytes> sent;
  Sheet shown;
};

TEST_F(AViewersForum, RepeatsAPostEverMoreSlowlyUntilItHasAReceipt) {
  EXPECT_EQ(forum.deadline(), kNever);
  forum.post(now, {.topic = kPoll, .choice = 1});
  run(1500ms);
  EXPECT_THAT(sent, SizeIs(3));
  run(60s);
  EXPECT_LE(sent.size(), 21);
  EXPECT_THAT(forum.take_receipts(), IsEmpty());
  const wire::ForumReceipt receipt{kPoll, false, PostOutcome::kStored, 0};
  hear(receipt);
  hear(receipt);
  EXPECT_THAT(forum.take_receipts(), ElementsAre(receipt));
  sent.clear();
  run(10s);
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_EQ(forum.deadline(), kNever);
}

TEST_F(AViewersForum, GivesAPostToItsNextRelayAtOnce) {
  forum.post(now, {.topic = kPoll, .late = 2s});
  run(30s);
  seat = {};
  sent.clear();
  run(1s);
  EXPECT_THAT(sent, IsEmpty());
  seat = {ConnectionId{2}, 4s};
  run(100ms);
  EXPECT_EQ(those_of<wire::ForumPost>(sent).at(0).late, 37s) << "its age, and how late it watches";
}

TEST_F(AViewersForum, TheReceiptOfAQuestionIsNotThatOfItsUpvote) {
  forum.post(now, {.topic = kPoll});
  hear(wire::ForumReceipt{kPoll, true, PostOutcome::kStored, 0});
  EXPECT_THAT(forum.take_receipts(), IsEmpty());
}

TEST_F(AViewersForum, ShowsAPollOnlyWhole) {
  const Sheet sheet = sheet_with_poll(5);
  hear(sheet.head);
  hear(wire::ForumTexts{{{{kPoll, 0}, "Which?"}}});
  run(1ms);
  EXPECT_EQ(shown.head.poll.topic, TopicId{});
  EXPECT_THAT(those_of<wire::ForumRequest>(sent).at(0).wanted, SizeIs(2));
  hear_texts(sheet);
  run(1ms);
  EXPECT_EQ(shown.head.poll, sheet.head.poll);
  EXPECT_EQ(shown.texts, sheet.texts);
}

TEST_F(AViewersForum, AsksForLostTextsQuicklyAtFirst) {
  hear(sheet_with_poll(5).head);
  run(1500ms);
  EXPECT_THAT(those_of<wire::ForumRequest>(sent), SizeIs(8));
  run(60s);
  EXPECT_LE(sent.size(), 27);
}

TEST_F(AViewersForum, APollClosesAsLateAsThePictureIs) {
  seat.shift = 20s;
  hear(sheet_with_poll(5).head);
  hear_texts(sheet_with_poll(5));
  hear(sheet_with_poll(6, false).head);
  hear(wire::ForumSheet{.revision = 7});
  run(19s);
  EXPECT_TRUE(shown.head.poll.is_open);
  EXPECT_THAT(shown.texts, SizeIs(3));
  run(2s);
  EXPECT_EQ(shown.head.revision, 7);
}

TEST_F(AViewersForum, ARelayThatIsBehindReopensNoPoll) {
  hear(sheet_with_poll(6, false).head);
  hear_texts(sheet_with_poll(6));
  hear(sheet_with_poll(5).head);
  run(1s);
  EXPECT_EQ(shown.head.poll.topic, kPoll);
  EXPECT_FALSE(shown.head.poll.is_open);
}

// Students answer as they are shown the poll, while messages are lost and relays and control are killed.
class Lecture {
 public:
  explicit Lecture(unsigned seed) : random_(seed), students_(40) {
    for (auto& relay : relays_) relay = std::make_unique<TestRelay>();
  }

  void step(bool has_faults) {
    now_ += 20ms;
    loss_ = has_faults ? 0.3 : 0;
    if (has_faults && chance(0.02)) relays_[random_() % 2] = std::make_unique<TestRelay>();
    for (auto& relay : relays_) serve(*relay);
    for (std::size_t index = 0; index < students_.size(); ++index) {
      if (has_faults && chance(0.005)) students_[index].relay ^= 1U;
      if (has_faults && chance(0.002)) students_[index].reload();
      attend(index);
    }
  }

  void expect_all_confirmed() {
    for (std::size_t index = 0; index < students_.size(); ++index)
      EXPECT_EQ(students_[index].confirmed, stored_.at(std::to_string(index)));
  }

 private:
  struct Student {
    void reload() {
      forum = {};
      has_answered = false;
    }

    ViewerForum forum;
    unsigned relay = 0;
    bool has_answered = false;
    std::optional<std::uint32_t> confirmed;
  };

  bool chance(double share) { return std::uniform_real_distribution<>()(random_) < share; }

  void serve(TestRelay& relay) {
    relay.forum.keep_house(now_, 5);
    relay.forum.poll(now_);
    relay.seated.clear();
    for (const ForumCall& call : std::exchange(relay.calls, {})) {
      ForumReply reply{{}, {{kPhysics, sheet_with_poll(5)}}};
      const bool arrives = !chance(loss_);
      for (const StudentPost& each : arrives ? call.posts : std::vector<StudentPost>{}) {
        const std::uint32_t first = stored_.emplace(each.student, each.post.choice).first->second;
        reply.receipts.push_back({kPoll, false, PostOutcome::kStored, first});
      }
      relay.forum.on_reply(now_, arrives && !chance(loss_) ? std::optional(reply) : std::nullopt);
    }
  }

  void attend(std::size_t index) {
    Student& student = students_[index];
    TestRelay& relay = *relays_[student.relay];
    const ConnectionId connection{2 * index + student.relay + 1};
    relay.seated[kPhysics].push_back(connection);
    for (const Bytes& message : std::exchange(relay.sent[connection], {})) {
      if (!chance(loss_)) student.forum.on_message(now_, message);
    }
    if (const auto message = student.forum.poll(now_, {connection}); message && !chance(loss_))
      relay.forum.on_viewer_message(now_, connection, {kPhysics, std::to_string(index), {}}, message->view());
    const std::optional<Sheet> sheet = student.forum.take_sheet();
    if (sheet && sheet->head.poll.is_open && !std::exchange(student.has_answered, true))
      student.forum.post(now_, {.topic = kPoll, .choice = chance(0.5) ? 1U : 0U});
    for (const wire::ForumReceipt& receipt : student.forum.take_receipts()) {
      ASSERT_EQ(receipt.choice, stored_.at(std::to_string(index))) << "confirmed means stored";
      student.confirmed = receipt.choice;
    }
  }

  std::mt19937 random_;
  Instant now_{1h};
  double loss_ = 0;
  std::array<std::unique_ptr<TestRelay>, 2> relays_;
  std::vector<Student> students_;
  std::map<std::string, std::uint32_t> stored_;
};

TEST(AForumUnderFaults, ConfirmsEveryAnswerAsItIsStored) {
  for (unsigned seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Lecture lecture(seed);
    for (int step = 0; step < 750; ++step) lecture.step(step < 300);
    lecture.expect_all_confirmed();
  }
}

}  // namespace
}  // namespace holdfast
