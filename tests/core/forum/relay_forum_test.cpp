#include "forum_rig.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr ConnectionId kAda{1};
constexpr ConnectionId kBob{2};

class ARelaysForum : public testing::Test {
 protected:
  bool say(ConnectionId connection, const std::string& student, const auto& message,
           LectureId lecture = kPhysics) {
    return relay.forum.on_viewer_message(now, connection, {lecture, student, {}},
                                         wire::write(message).view());
  }
  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) relay.forum.poll(now);
  }
  void store_all() {
    ForumReply reply;
    for (const StudentPost& each : relay.calls.back().posts) {
      reply.receipts.push_back(
          {each.post.topic, each.post.is_question(), PostOutcome::kStored, each.post.choice});
    }
    relay.forum.on_reply(now, reply);
  }
  void give(const Sheet& sheet) {
    relay.forum.keep_house(now, sheet.head.revision);
    run(1s);
    relay.forum.on_reply(now, ForumReply{{}, {{kPhysics, sheet}}});
  }
  std::vector<wire::ForumReceipt> receipts(ConnectionId connection) {
    return those_of<wire::ForumReceipt>(relay.sent[connection]);
  }

  Instant now{1h};
  TestRelay relay;
};

TEST_F(ARelaysForum, SendsNothingWhileNobodyAsksOrPolls) {
  relay.seated[kPhysics] = {kAda};
  relay.forum.keep_house(now, 0);
  EXPECT_EQ(relay.forum.poll(now), kNever);
  EXPECT_THAT(relay.sent, IsEmpty());
  EXPECT_THAT(relay.calls, IsEmpty());
}

TEST_F(ARelaysForum, ConfirmsNothingBeforeControlHas) {
  say(kAda, "ada", wire::ForumPost{.topic = kPoll, .choice = 1});
  run(5s);
  relay.forum.on_reply(now, std::nullopt);
  run(1s);
  EXPECT_THAT(receipts(kAda), IsEmpty());
  ASSERT_THAT(relay.calls, SizeIs(2));
  EXPECT_GE(relay.calls.back().posts.at(0).post.late, 5s) << "its wait does not make it late for the poll";
  store_all();
  run(10ms);
  EXPECT_THAT(receipts(kAda), ElementsAre(wire::ForumReceipt{kPoll, false, PostOutcome::kStored, 1}));
}

TEST_F(ARelaysForum, GivesUpAPostThatControlHasNotTakenInAnHour) {
  say(kAda, "ada", wire::ForumPost{.topic = kPoll});
  relay.forum.keep_house(now + 59min, 0);
  EXPECT_EQ(relay.forum.queue().size(), 1);
  relay.forum.keep_house(now + 61min, 0);
  EXPECT_EQ(relay.forum.poll(now + 61min), kNever);
  EXPECT_THAT(relay.calls, IsEmpty());
  EXPECT_THAT(relay.sent, IsEmpty());
}

TEST_F(ARelaysForum, CallsFiveTimesASecondWhateverTheClicks) {
  std::size_t answered = 0;
  std::size_t posts = 0;
  for (std::uint64_t student = 1; student <= 2000; ++student) {
    for (int repeat = 0; repeat < 3; ++repeat)
      say(ConnectionId{student}, std::to_string(student), wire::ForumPost{.topic = kPoll});
    run(student < 2000 ? 1ms : 300ms);
    for (; answered < relay.calls.size(); ++answered) {
      posts += relay.calls.back().posts.size();
      store_all();
    }
  }
  EXPECT_EQ(posts, 2000);
  EXPECT_LE(relay.calls.size(), 11);
}

TEST_F(ARelaysForum, HandsInABacklogInPartsWithNoWaitBetween) {
  for (std::uint64_t student = 1; student <= 600; ++student)
    say(ConnectionId{student}, std::to_string(student), wire::ForumPost{.topic = kPoll, .text = "?"});
  for (const std::size_t part : {250, 250, 100}) {
    run(1ms);
    EXPECT_THAT(relay.calls.back().posts, SizeIs(part));
    store_all();
  }
  EXPECT_EQ(relay.forum.queue().size(), 0);
}

TEST_F(ARelaysForum, ConfirmsAStudentsFirstAnswerToBothTheirDevices) {
  say(kAda, "ada", wire::ForumPost{.topic = kPoll, .choice = 1});
  say(kBob, "ada", wire::ForumPost{.topic = kPoll, .choice = 0});
  run(1ms);
  store_all();
  run(10ms);
  EXPECT_THAT(receipts(kBob), ElementsAre(wire::ForumReceipt{kPoll, false, PostOutcome::kStored, 1}));
  EXPECT_EQ(receipts(kAda), receipts(kBob));
}

TEST_F(ARelaysForum, AConnectionOfASharedLinkStandsForOneBrowser) {
  for (std::uint64_t browser = 1; browser < 5; ++browser)
    say(kAda, "", wire::ForumPost{.browser = browser, .topic = kPoll});
  say(kBob, "", wire::ForumPost{.browser = 9, .topic = kPoll});
  run(1ms);
  ASSERT_THAT(relay.calls.at(0).posts, SizeIs(2));
  EXPECT_TRUE(is_of_shared_link(relay.calls[0].posts[0].student));
}

TEST_F(ARelaysForum, BelievesAStudentToBeHalfAMinuteLateAtMost) {
  say(kAda, "ada", wire::ForumPost{.topic = kPoll, .late = 1h});
  run(1ms);
  EXPECT_EQ(relay.calls.at(0).posts.at(0).post.late, 30s);
}

TEST_F(ARelaysForum, RefusesWhatIsNoLineOfTextByItself) {
  std::uint64_t topic = 0;
  for (const std::string& text : {std::string(281, 'a'), std::string("a\0b", 3), std::string("a\nb"),
                                  std::string("\xc0\xaf"), std::string("\xed\xa0\x80"), std::string("  ")})
    say(kAda, "ada", wire::ForumPost{.topic = TopicId{++topic}, .text = text});
  run(10ms);
  EXPECT_THAT(relay.calls, IsEmpty());
  ASSERT_THAT(receipts(kAda), SizeIs(6));
  for (const wire::ForumReceipt& each : receipts(kAda))
    EXPECT_EQ(each.outcome, each.topic == TopicId{1} ? PostOutcome::kTooLong : PostOutcome::kBadText);
}

TEST_F(ARelaysForum, TakesTheLongestQuestionInAnyScript) {
  std::string text;
  for (int count = 0; count < 280; ++count) text += "\U0001f600";
  say(kAda, "ada", wire::ForumPost{.topic = kPoll, .late = 1h, .text = text});
  run(1ms);
  EXPECT_EQ(relay.calls.at(0).posts.at(0).post.text, text);
}

TEST_F(ARelaysForum, WithNoControlServiceSaysSo) {
  RelayForum alone(relay, false);
  alone.on_viewer_message(now, kAda, {kPhysics, "ada", {}},
                          wire::write(wire::ForumPost{.topic = kPoll}).view());
  alone.poll(now);
  EXPECT_EQ(receipts(kAda).at(0).outcome, PostOutcome::kNotOffered);
}

TEST_F(ARelaysForum, OneStudentsFloodLeavesRoomForTheRest) {
  int left_to_the_core = 0;
  for (std::uint64_t topic = 1; topic <= 5000; ++topic) {
    if (!say(kAda, "ada", wire::ForumPost{.topic = TopicId{topic}})) ++left_to_the_core;
    run(1ms);
  }
  say(kBob, "bob", wire::ForumPost{.topic = kPoll});
  EXPECT_GT(left_to_the_core, 4800);
  EXPECT_EQ(relay.forum.queue().size(), kMostPendingPosts + 1);
  EXPECT_EQ(relay.forum.counts().dropped, 5000 - kMostPendingPosts);
}

TEST_F(ARelaysForum, RepeatsANewPollOftenEnoughForALossyLinkAndThenSlowly) {
  relay.seated[kPhysics] = {kAda};
  give(sheet_with_poll(5));
  run(1100ms);
  EXPECT_THAT(those_of<wire::ForumSheet>(relay.sent[kAda]), SizeIs(6));
  run(3s);
  relay.sent.clear();
  run(10s);
  EXPECT_THAT(those_of<wire::ForumSheet>(relay.sent[kAda]), SizeIs(5));
}

TEST_F(ARelaysForum, ShowsASheetAndItsTextsOnlyToItsOwnClass) {
  relay.seated = {{kPhysics, {kAda}}, {kLaw, {kBob}}};
  give(sheet_with_poll(5));
  say(kAda, "ada", wire::ForumRequest{{{kPoll, 0}}});
  say(kBob, "bob", wire::ForumRequest{{{kPoll, 0}}}, kLaw);
  run(100ms);
  EXPECT_THAT(those_of<wire::ForumSheet>(relay.sent[kAda]), SizeIs(1));
  EXPECT_EQ(those_of<wire::ForumTexts>(relay.sent[kAda]).at(0).texts.at(0).second, "Which?");
  EXPECT_THAT(relay.sent[kBob], IsEmpty());
}

TEST_F(ARelaysForum, SendsNothingWhileFramesWaitForTheLinkAndNoMoreAfterwards) {
  relay.seated[kPhysics] = {kAda};
  give(sheet_with_poll(5));
  relay.idle_from = now + 20s;
  say(kAda, "ada", wire::ForumPost{.topic = TopicId{3}, .text = "\n"});
  run(20s);
  EXPECT_THAT(relay.sent, IsEmpty());
  run(100ms);
  EXPECT_THAT(relay.sent[kAda], SizeIs(2));
}

TEST_F(ARelaysForum, ShowsVotesOnceASecond) {
  relay.seated[kPhysics] = {kAda};
  Sheet sheet = sheet_with_poll(5);
  give(sheet);
  run(10s);
  relay.sent.clear();
  for (std::uint32_t votes = 1; votes <= 40; ++votes) {
    sheet.head.revision += 1;
    sheet.head.questions = {{TopicId{3}, votes}};
    relay.forum.keep_house(now, sheet.head.revision);
    run(250ms);
    relay.forum.on_reply(now, ForumReply{{}, {{kPhysics, sheet}}});
  }
  run(1100ms);
  EXPECT_LE(relay.sent[kAda].size(), 12);
  EXPECT_EQ(those_of<wire::ForumSheet>(relay.sent[kAda]).back().questions.at(0).votes, 40);
}

}  // namespace
}  // namespace holdfast
