#include "core/fleet/children.h"

#include <gtest/gtest.h>

#include <set>

#include "core/fleet/placement.h"
#include "core/fleet/timing.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/frames.h"

namespace holdfast {
namespace {

// A root whose spine is frames 1, 9, 17 ... 57, and whose children have all just been granted sessions.
class Root : public testing::Test, private ServerPort {
 protected:
  Root() {
    Frame spine = shared_key(1);
    for (std::uint64_t id = 9; id <= 65; id += 8) {
      cache.add(cut(spine));
      spine = predicted(id, FrameKind::kSpine, spine, 0);
    }
  }

  SessionId attach(std::uint64_t nonce) {
    children.on_message(now, {}, {.message = bytes_of(wire::Attach{.nonce = nonce, .stream = "lecture"})});
    return children.list().back()->session();
  }

  bool report(SessionId session, std::uint32_t number, const std::vector<FrameId>& frames) {
    const wire::Report message{.number = number,
                               .epoch = kEpoch,
                               .holdings = {.abstains = frames.empty(),
                                            .frames = frames,
                                            .slowest = frames.empty() ? FrameId{} : frames.back()}};
    return children.on_message(now, {}, {session, bytes_of(message)});
  }

  void receipt(SessionId session, const wire::Progress& progress) {
    children.on_message(now, {}, {session, bytes_of(wire::Receipt{.progress = progress})});
    children.poll(now, {}, {});
  }

  [[nodiscard]] Tally tally() const { return children.tally(now, capture_time(60), {}, kRootLagLimit); }

  void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
    const Envelope envelope = *Envelope::open(head);
    if (envelope.message[0] == wire::Dismissal::kType) dismissed.push_back(envelope.session);
    wire::dispatch<wire::Piece>(envelope.message, [&](const auto& piece) { fed.push_back(piece.frame.id); });
  }

  Instant now{10s};
  FrameCache cache{kEpoch};
  FleetMap map;
  NullRecorder recorder;
  Children children{now, kRoot, "lecture", Random(2), cache, map, *this, recorder};
  std::vector<SessionId> dismissed;
  std::vector<FrameId> fed;
};

TEST_F(Root, IntersectsItsChildrensReportsAndCitesThem) {
  report(attach(1), 1, ids(33, 41, 49));
  report(attach(2), 1, ids(41, 49, 57));
  report(attach(3), 1, {});
  EXPECT_EQ(tally().holdings.frames, ids(41, 49));
  EXPECT_EQ(tally().cited.size(), 3U);
}

// Spares would otherwise gather on the first hubs, which have room for only so many.
TEST_F(Root, OffersAHubAnySiblingAsItsSpareAndALeafAnEarlierOne) {
  for (const std::uint16_t id : {1, 2, 3, 4}) {
    const wire::Attach attach{.nonce = id, .stream = "lecture", .relay = RelayId{id}};
    children.on_message(now, {.port = id}, {.message = bytes_of(attach)});
    const wire::Report report{.number = 1, .load = {.relays = id == 2 ? 5U : 1U}, .takes_children = true};
    children.on_message(now, {.port = id}, {children.list().back()->session(), bytes_of(report)});
  }
  const auto offered_to = [&](std::size_t id) {
    Random random(1);
    std::set<int> ports;
    for (int draw = 0; draw < 50; ++draw)
      ports.insert(pick_sibling(now, children.list(), *children.list()[id - 1], false, random).port);
    return ports;
  };
  EXPECT_EQ(offered_to(2), (std::set{1, 3, 4}));
  EXPECT_EQ(offered_to(3), (std::set{1, 2}));
}

TEST_F(Root, IgnoresAReportThatIsNotTheNewest) {
  const SessionId session = attach(1);
  EXPECT_TRUE(report(session, 2, ids(41)));
  EXPECT_FALSE(report(session, 2, ids(49)));
  EXPECT_FALSE(report(session, 1, ids(49)));
  EXPECT_EQ(tally().holdings.frames, ids(41));
}

TEST_F(Root, SkipsASessionWhoseSlowestMemberTrailsWithoutEndingIt) {
  const SessionId slow = attach(1);
  report(slow, 1, ids(1));
  report(attach(2), 1, ids(49, 57));
  children.poll(now, {}, {});
  EXPECT_TRUE(tally().holdings.frames.empty()) << "its next report may drop that member, and keep the others";
  const Tally later = children.tally(now, capture_time(9) + 2600ms, {}, kRootLagLimit);
  EXPECT_EQ(later.holdings.frames, ids(49, 57));
  EXPECT_TRUE(later.skipped_some);
  report(slow, 2, ids(49));
  EXPECT_EQ(tally().holdings.frames, ids(49));
}

TEST_F(Root, WaitsForAHubWhoseReportRestsOnAnOldOne) {
  report(attach(1), 1, ids(49, 57));
  const SessionId hub = attach(2);
  std::uint32_t number = 0;
  const auto held_with = [&](std::uint64_t slowest, Duration staleness) {
    const wire::Report message{
        .number = ++number,
        .epoch = kEpoch,
        .holdings = {
            .abstains = false, .frames = ids(1), .slowest = FrameId{slowest}, .staleness = staleness}};
    children.on_message(now, {}, {hub, bytes_of(message)});
    return tally().holdings.frames;
  };
  EXPECT_TRUE(held_with(49, 1700ms).empty());
  EXPECT_TRUE(held_with(1, 1s).empty());
  EXPECT_EQ(children.tally(now, capture_time(9) + 2600ms, {}, kRootLagLimit).holdings.frames, ids(49, 57))
      << "but not for ever";
  EXPECT_EQ(children.tally(now, capture_time(60), {}, kRootLagLimit, 3300ms).holdings.frames, ids(49, 57))
      << "nor until the common frame is too old for anyone";
}

TEST_F(Root, EndsTheSessionOfASilentChildThatItNoLongerWaitsFor) {
  const SessionId silent = attach(1);
  report(silent, 1, ids(41));
  const SessionId well = attach(2);
  const auto tally_at_age = [&](Duration age) {
    return children.tally(now, capture_time(60), {}, kRootLagLimit, age);
  };
  for (std::uint32_t number = 1; number <= 11; ++number) {
    now += 150ms;
    const wire::Report message{.number = number,
                               .echo = number * 150ms,
                               .epoch = kEpoch,
                               .holdings = {.abstains = false, .frames = ids(57), .slowest = FrameId{57}}};
    children.on_message(now, {}, {well, bytes_of(message)});
    children.dismiss_given_up(tally_at_age(3200ms));
    if (number < 11) children.dismiss_given_up(tally_at_age(3300ms));
  }
  EXPECT_TRUE(tally_at_age(3200ms).holdings.frames.empty());
  EXPECT_TRUE(dismissed.empty());
  EXPECT_EQ(tally_at_age(3300ms).holdings.frames, ids(57));
  children.dismiss_given_up(tally_at_age(3300ms));
  EXPECT_EQ(dismissed, std::vector{silent});
}

TEST_F(Root, DoesNotCountAReportThatWaitedInAQueue) {
  const SessionId session = attach(1);
  now += kRootLagLimit + 1ms;
  report(session, 1, ids(57));
  EXPECT_TRUE(tally().cited.empty());
}

TEST_F(Root, DismissesAReportThatComesAfterTheLease) {
  const SessionId session = attach(1);
  now += 2s;
  EXPECT_FALSE(report(session, 1, ids(57)));
  EXPECT_EQ(dismissed, std::vector{session});
}

TEST_F(Root, ThatHasJustStartedCountsNoRelayThatTheOtherEncoderFeeds) {
  const wire::Attach fed{.nonce = 1, .stream = "lecture", .fed_by = {.epoch = kEpoch, .term = Term{20}}};
  children.on_message(now, {}, {.message = bytes_of(fed)});
  EXPECT_TRUE(children.list().empty());
}

TEST_F(Root, GrantsARepeatedRequestOneSession) {
  EXPECT_EQ(attach(1), attach(1));
  EXPECT_EQ(children.list().size(), 1U);
}

TEST_F(Root, FeedsANewChildTheRecentSpineOnceItHasAnswered) {
  const SessionId session = attach(1);
  children.poll(now, {}, {});
  EXPECT_TRUE(fed.empty());
  receipt(session, {});
  EXPECT_EQ(fed, ids(1, 9, 17, 25, 33, 41, 49, 57));
}

TEST_F(Root, FeedsANewChildOnlyWhatItLacks) {
  receipt(
      attach(1),
      {.run = {kEpoch}, .newest_key = FrameId{1}, .newest_spine = FrameId{41}, .chain_from = FrameId{17}});
  EXPECT_EQ(fed, ids(1, 9, 17, 49, 57));
}

TEST_F(Root, DoesNotCountAReportOfAnotherEpoch) {
  const wire::Report message{
      .number = 1, .epoch = Epoch{raw(kEpoch) + 1}, .holdings = {.abstains = false, .frames = ids(57)}};
  children.on_message(now, {}, {attach(1), bytes_of(message)});
  EXPECT_TRUE(tally().cited.empty());
  EXPECT_TRUE(tally().skipped_some);
}

}  // namespace
}  // namespace holdfast
