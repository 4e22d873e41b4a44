#include "core/host/host.h"

#include <gmock/gmock.h>

#include <set>

#include "core/fleet/lecture_port.h"
#include "core/relay/admission/passes.h"
#include "core/relay/link_share.h"
#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ConnectionId kAnn{1};

Address address(std::uint16_t port) {
  return {.ip = {0xfd}, .port = port};
}

// Relay 1 of four, whose encoders never answer.
class HostTest : public testing::Test, public HostDriver {
 protected:
  static LecturePlan plan_of(const std::string& stream, std::initializer_list<std::uint16_t> relays) {
    LecturePlan plan{.id = first_lecture_of(stream), .stream = stream, .encoders = {{address(100)}}};
    for (const std::uint16_t relay : relays) plan.relays.push_back({RelayId{relay}, address(relay)});
    return plan;
  }

  void run(Duration span) {
    const Instant end = now + span;
    for (Instant due = host.poll(now); due <= end; due = host.poll(now)) {
      ASSERT_GT(due, now);
      now = due;
    }
    now = end;
  }

  // The answer to a request for a seat, if it is a refusal.
  std::optional<wire::Refusal> ask(const LecturePlan& plan, ConnectionId connection = kAnn) {
    host.on_viewer_opened(now, plan.id, connection, Carrier::kWebTransport);
    refusals.clear();
    const wire::Hello hello{.stream = plan.stream, .viewer = ViewerId{raw(connection)}};
    host.on_viewer_message(now, connection, wire::write(hello).view());
    return refusals.empty() ? std::nullopt : std::optional(refusals.back());
  }

  void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
    spoken_for.insert(LectureDatagram::open(head).value().lecture);
  }
  void send_to_viewer(ConnectionId /*connection*/, ByteView head, ByteView /*body*/) override {
    wire::dispatch<wire::Refusal>(head, [&](const wire::Refusal& refusal) { refusals.push_back(refusal); });
  }
  void close_viewer(ConnectionId connection) override { closed.push_back(connection); }
  void visit_ended(const Visit& /*visit*/) override {}
  Recorder& recorder_for(LectureId /*lecture*/) override { return recorder; }
  void on_forgotten(LectureId lecture) override { forgotten.push_back(lecture); }

  Instant now{1000s};
  NullRecorder recorder;
  std::set<LectureId> spoken_for;
  std::vector<wire::Refusal> refusals;
  std::vector<ConnectionId> closed;
  std::vector<LectureId> forgotten;
  Host host{{{.seed = 1,
              .id = RelayId{1},
              .site = "a",
              .contact = "one",
              .listed = {{RelayId{1}, "a", "one"},
                         {RelayId{2}, "b", "two"},
                         {RelayId{3}, "a", "three"},
                         {RelayId{4}, "b", "four"}}}},
            *this};
};

TEST_F(HostTest, CarriesOnlyTheLecturesWhosePlansNameIt) {
  const LecturePlan algebra = plan_of("algebra", {1, 2, 3});
  const LecturePlan botany = plan_of("botany", {2, 3, 4});
  host.follow(now, algebra);
  host.follow(now, botany);
  run(1s);
  EXPECT_THAT(host.carried(), ElementsAre(algebra.id));
  EXPECT_THAT(spoken_for, ElementsAre(algebra.id));
}

TEST_F(HostTest, SendsAViewerToTheCarriersOfItsLectureNearestFirst) {
  const LecturePlan botany = plan_of("botany", {2, 3});
  host.follow(now, botany);
  const wire::Refusal refusal = ask(botany).value();
  EXPECT_EQ(refusal.reason, RefusalReason::kElsewhere);
  EXPECT_THAT(refusal.offers, ElementsAre(testing::Field(&wire::Offer::contact, "three"),
                                          testing::Field(&wire::Offer::contact, "two")));
  run(6s);
  EXPECT_THAT(closed, ElementsAre(kAnn));
}

TEST_F(HostTest, RefusesALectureThatItHasNotHeardOf) {
  EXPECT_EQ(ask(plan_of("algebra", {1})).value().reason, RefusalReason::kUnknownStream);
}

TEST_F(HostTest, DoesNotAnswerAFlood) {
  ask(plan_of("algebra", {1}));
  for (int count = 0; count < 1000; ++count) host.on_viewer_message(now, kAnn, Bytes{1});
  EXPECT_LT(refusals.size(), 10U);
}

TEST_F(HostTest, TellsOfTheEndOnceTheLastFramesHaveHadTheirTime) {
  const LecturePlan algebra = plan_of("algebra", {1, 2, 3});
  host.follow(now, algebra);
  host.on_viewer_opened(now, algebra.id, kAnn, Carrier::kWebSocket);
  host.end(now, algebra.id);
  run(Host::kLastFrames - 1ms);
  EXPECT_THAT(refusals, IsEmpty());
  run(1ms);
  EXPECT_THAT(refusals, ElementsAre(testing::Field(&wire::Refusal::reason, RefusalReason::kEnded)));
  EXPECT_THAT(host.carried(), IsEmpty());

  LecturePlan revised = algebra;
  ++revised.revision;
  host.follow(now, revised);
  EXPECT_EQ(ask(algebra, ConnectionId{2}).value().reason, RefusalReason::kEnded);
  run(10s);
  EXPECT_EQ(host.poll(now), kNever);
}

TEST_F(HostTest, AStreamsNextLectureEndsTheLastForGood) {
  const LecturePlan first = plan_of("algebra", {1, 2, 3});
  LecturePlan second = first;
  second.id = next_lecture(first.id);
  host.follow(now, first);
  host.follow(now, second);
  run(2s);
  host.follow(now, first);
  EXPECT_THAT(host.carried(), ElementsAre(second.id));
  EXPECT_THAT(forgotten, ElementsAre(first.id));
  EXPECT_EQ(ask(first).value().reason, RefusalReason::kEnded);
}

TEST_F(HostTest, LeavesAndRejoinsALectureByItsNewestPlan) {
  const LecturePlan with = plan_of("algebra", {1, 2, 3});
  LecturePlan without = plan_of("algebra", {2, 3, 4});
  without.revision = 1;
  host.follow(now, with);
  host.follow(now, without);
  run(2s);
  host.follow(now, with);
  EXPECT_THAT(host.carried(), IsEmpty());
  EXPECT_FALSE(host.drain().has_begun());

  LecturePlan again = with;
  again.revision = 2;
  host.follow(now, again);
  EXPECT_THAT(host.carried(), ElementsAre(with.id));
}

TEST_F(HostTest, KeepsAWatcherWhoHasNowhereToGoThoughItsPlanNoLongerNamesIt) {
  LecturePlan with = plan_of("algebra", {1, 2, 3});
  host.follow(now, with);
  run(1s);
  host.on_viewer_opened(now, with.id, kAnn, Carrier::kWebTransport);
  const RelayConfig issuer{.stream = with.stream, .lecture = with.id};
  wire::Hello hello{.stream = with.stream, .viewer = ViewerId{1}, .pass = Passes(issuer).issue(ViewerId{1})};
  const auto watch = [&](Duration span) {
    for (const Instant end = now + span; now < end; run(100ms)) {
      ++hello.report.number;
      host.on_viewer_message(now, kAnn, wire::write(hello).view());
    }
  };
  watch(1s);
  LecturePlan without = plan_of("algebra", {2, 3, 4});
  without.revision = 1;
  host.follow(now, without);
  watch(1min);
  ASSERT_EQ(host.load().seated, 1U);
  EXPECT_EQ(host.status(now).own.free_seats, 0U);

  with.revision = 2;
  host.follow(now, with);
  watch(1s);
  EXPECT_GT(host.status(now).own.free_seats, 0U);
}

TEST_F(HostTest, ADrainingHostTakesNoNewLecture) {
  host.begin_drain(now);
  host.follow(now, plan_of("algebra", {1, 2, 3}));
  run(1s);
  EXPECT_THAT(host.carried(), IsEmpty());
  EXPECT_EQ(host.drain().state(), Drain::State::kDone);
}

// Each sends all that it may for a second, and the greedy one always looks first.
TEST(LinkShare, ALectureIsSureOfItsPartAndBorrowsTheRest) {
  const auto mbit_sent = [](bool is_small_one_busy) {
    const Instant start{1000s};
    const auto whole = std::make_shared<HostLink>(100);
    std::array shares{LinkShare(100, whole), LinkShare(100, whole)};
    shares[0].set_part(start, 0.7);
    shares[1].set_part(start, 0.3);
    std::array<double, 2> sent{};
    for (Instant now = start; now < start + 1s; now += 1ms) {
      for (std::size_t at = 0; at < (is_small_one_busy ? 2U : 1U); ++at) {
        while (shares.at(at).is_open(now)) {
          shares.at(at).spend(now, 1000);
          sent.at(at) += 0.008;
        }
      }
    }
    return sent;
  };
  EXPECT_THAT(mbit_sent(true), ElementsAre(testing::DoubleNear(69, 2), testing::DoubleNear(30, 1)));
  EXPECT_THAT(mbit_sent(false), ElementsAre(testing::DoubleNear(98, 2), 0));
}

}  // namespace
}  // namespace holdfast
