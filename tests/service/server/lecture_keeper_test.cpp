#include "service/server/lecture_keeper.h"

#include <gmock/gmock.h>

#include "control/plan/lecture_life.h"
#include "core/fleet/envelope.h"
#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

struct Catcher final : ServerPort {
  void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
    sent.emplace_back(head.begin(), head.end());
  }

  std::vector<Bytes> sent;
};

Bytes datagram_of(LectureId lecture, const auto& message) {
  Catcher catcher;
  LecturePort port(catcher, lecture);
  send_message(port, {}, {}, message);
  return catcher.sent.at(0);
}

class Keeper : public testing::Test {
 protected:
  bool reaches_the_cores(const Bytes& datagram) {
    const auto [message, is_foreign] = keeper.sort({}, datagram);
    return !message.empty() && !is_foreign;
  }

  EventLoop loop;
  Catcher fleet;
  int questions = 0;
  LectureKeeper keeper{loop,
                       {.stream = "physics"},
                       "relay-1",
                       fleet,
                       {.send = [this](const Address& /*to*/, ByteView /*message*/) { ++questions; },
                        .dependants = [] { return std::vector<Address>(); },
                        .on_ended = [] {}}};
};

TEST_F(Keeper, GivesTheCoresNothingOfAnEarlierOrLaterLectureOrOfAnotherStream) {
  const LectureId first = keeper.plan().id;
  keeper.adopt(successor_of(keeper.plan(), true, {}));
  EXPECT_TRUE(reaches_the_cores(datagram_of(keeper.plan().id, wire::Sound{})));
  for (const LectureId other :
       {first, next_lecture(keeper.plan().id), next_lecture(first_lecture_of("maths"))})
    EXPECT_FALSE(reaches_the_cores(datagram_of(other, wire::Sound{})));
  EXPECT_EQ(questions, 2) << "one of the two servers is behind";
}

TEST_F(Keeper, KeepsNoCountThatBeginsInTheFuture) {
  const LecturePlan fast{.id = keeper.plan().id, .stream = "physics", .counted_since = UINT32_MAX};
  keeper.adopt(fast);
  keeper.remind({});
  keeper.adopt(fast);
  EXPECT_THAT(keeper.plan().counted_since,
              testing::AllOf(testing::Gt(0U), testing::Le(static_cast<std::uint64_t>(std::time(nullptr)))));
}

TEST_F(Keeper, TellsARelayOfAnotherStreamWhyItIsNotAttached) {
  const LectureId maths = first_lecture_of("maths");
  EXPECT_FALSE(reaches_the_cores(datagram_of(maths, wire::Attach{.nonce = 7})));
  EXPECT_THAT(fleet.sent,
              testing::ElementsAre(datagram_of(maths, wire::Rejection{7, RefusalReason::kUnknownStream})));
}

// Byte for byte as release 0.5.0 wrote the one and reads the other.
TEST_F(Keeper, TellsARelayOfTheLastReleaseThatItsVersionIsOld) {
  EXPECT_FALSE(reaches_the_cores({0,   0,   0,   0,   0,   0,   0, 0, 16, 4, 9, 8, 7, 6, 5, 4, 3, 2, 7, 'p',
                                  'h', 'y', 's', 'i', 'c', 's', 5, 0, 0,  0, 0, 0, 0, 0, 0, 0, 0, 0, 0}));
  EXPECT_THAT(fleet.sent, testing::ElementsAre(Bytes{0, 0, 0, 0, 0, 0, 0, 0, 17, 9, 8, 7, 6, 5, 4, 3, 2, 0}));
}

}  // namespace
}  // namespace holdfast
