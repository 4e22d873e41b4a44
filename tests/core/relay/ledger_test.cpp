// The lectures of one host share its seats, its link and its CPU.
#include "core/relay/admission/ledger.h"

#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// Two lectures, each with a fleet of its own, whose first relays are one host.
class SharedHost : public testing::Test {
 protected:
  void start(RelayConfig host, std::uint32_t booked_for_maths = 0) {
    host.ledger = std::make_shared<Ledger>();
    physics.add_relay(0, host);
    host.booked_seats = booked_for_maths;
    maths.add_relay(0, host);
    run(3s);
  }

  void run(Duration span) {
    for (Duration done{}; done < span; done += 10ms) {
      physics.run(10ms);
      maths.run(10ms);
    }
  }

  static void send_in(MiniFleet& lecture, int students) {
    for (int count = 0; count < students; ++count) lecture.add_viewer(1);
  }

  static std::size_t seated(MiniFleet& lecture) { return lecture.relay(1).seats().size(); }

  MiniFleet physics{steady_screen(1000)};
  MiniFleet maths{steady_screen(1000)};
};

TEST_F(SharedHost, GivesEachSeatOnce) {
  start({.max_viewers = 5});
  send_in(physics, 4);
  send_in(maths, 4);
  run(3s);
  EXPECT_EQ(seated(physics) + seated(maths), 5U);
}

TEST_F(SharedHost, SharesItsLink) {
  start({.max_viewers = 100, .egress_mbps = 5.5 * kDefaultMaxMbps * kSeatToCap});
  send_in(physics, 3);
  run(1s);
  send_in(maths, 4);
  run(2s);
  EXPECT_EQ(seated(maths), 2U);
  EXPECT_EQ(maths.relay(1).status(maths.now()).capacity.limit, RefusalReason::kEgress);
}

TEST_F(SharedHost, ChargesEachLectureItsOwnCostInCpu) {
  start({.max_viewers = 100});
  physics.relay(1).set_cpu_budget({.seats = 4});
  maths.relay(1).set_cpu_budget({.seats = 8});
  send_in(physics, 3);
  run(1s);
  send_in(maths, 4);
  run(2s);
  EXPECT_EQ(seated(maths), 2U);
}

TEST_F(SharedHost, KeepsBookedSeatsForAClassThatComesLate) {
  start({.max_viewers = 5}, 3);
  send_in(physics, 4);
  run(3s);
  EXPECT_EQ(seated(physics), 2U);
  send_in(maths, 4);
  run(3s);
  EXPECT_EQ(seated(maths), 3U);
}

TEST_F(SharedHost, KeepsTheSeatsThatAFailedRelaysWatchersTookFromABookingElsewhere) {
  for (int count = 0; count < 3; ++count) {
    const auto ledger = std::make_shared<Ledger>();
    physics.add_relay(0, {.max_viewers = 8, .ledger = ledger, .booked_seats = 1, .booked_in_fleet = 3});
    maths.add_relay(0, {.max_viewers = 8, .ledger = ledger, .booked_seats = 4, .booked_in_fleet = 12});
  }
  run(3s);
  send_in(physics, 20);
  run(8s);
  physics.tamper = maths.tamper = [](Packet& packet) { return packet.from != 3 && packet.to != 3; };
  run(8s);
  physics.tamper = maths.tamper = [](Packet& /*packet*/) { return true; };
  run(25s);
  send_in(maths, 12);
  run(8s);
  EXPECT_EQ(maths.encoder().status(maths.now()).fleet.members, 12U);
}

TEST_F(SharedHost, KeepsItsEvenPartThoughAnotherRelayHasFarMoreRoom) {
  const auto ledger = std::make_shared<Ledger>();
  physics.add_relay(0, {.max_viewers = 10, .ledger = ledger});
  maths.add_relay(0, {.max_viewers = 10, .ledger = ledger, .booked_seats = 4, .booked_in_fleet = 8});
  maths.add_relay();
  run(3s);
  send_in(physics, 10);
  run(8s);
  EXPECT_EQ(seated(physics), 6U);
}

TEST_F(SharedHost, KeepsNoSeatForAClassThatHasAllComeToAnotherRelay) {
  for (int count = 0; count < 2; ++count) {
    const auto ledger = std::make_shared<Ledger>();
    physics.add_relay(0, {.max_viewers = 6, .ledger = ledger});
    maths.add_relay(0, {.max_viewers = 6, .ledger = ledger, .booked_seats = 3, .booked_in_fleet = 6});
  }
  run(3s);
  send_in(maths, 6);
  run(3s);
  send_in(physics, 6);
  run(3s);
  EXPECT_EQ(physics.encoder().status(physics.now()).fleet.members, 6U);
}

TEST_F(SharedHost, MovesItsExcessOnceAndNotOnceForEachLecture) {
  start({.max_viewers = 100});
  for (MiniFleet* lecture : {&physics, &maths}) {
    lecture->add_relay();
    send_in(*lecture, 10);
  }
  run(8s);
  for (MiniFleet* lecture : {&physics, &maths}) lecture->relay(1).set_cpu_budget({.seats = 12});
  run(6s);
  EXPECT_GE(seated(physics) + seated(maths), 10U);
  EXPECT_LE(seated(physics) + seated(maths), 12U);
}

TEST_F(SharedHost, LetsOneRushInByStepsThoughItIsOfTwoLectures) {
  start({.max_viewers = 100});
  for (MiniFleet* lecture : {&physics, &maths}) {
    lecture->relay(1).set_cpu_budget({.seats = 20, .seats_for_now = 10});
    send_in(*lecture, 10);
  }
  run(1s);
  EXPECT_EQ(seated(physics) + seated(maths), 10U);
}

TEST_F(SharedHost, KeepsALectureUnderItsCeiling) {
  start({.max_viewers = 5, .most_seats = 2});
  send_in(physics, 4);
  run(3s);
  EXPECT_EQ(seated(physics), 2U);
}

TEST_F(SharedHost, GivesASeatThatOneLectureOwesToNoNewcomerOfAnother) {
  start({.max_viewers = 1});
  send_in(physics, 1);
  run(8s);
  physics.viewer(0).leave(physics.now(), true);
  run(500ms);
  ASSERT_EQ(seated(physics), 0U);
  send_in(maths, 1);
  run(3s);
  EXPECT_EQ(seated(maths), 0U);
  run(15s);
  EXPECT_EQ(seated(maths), 1U);
}

TEST(ALedger, ChargesTrunksOnlyTheirBytesAndForgetsALectureThatHasEnded) {
  const auto ledger = std::make_shared<Ledger>();
  const Ledger::Account staying(ledger);
  {
    Ledger::Account ending(ledger);
    ending.post({.seat = {1, 100, 10}, .trunks = 2, .seated = 3, .owed = 1, .booked = 6});
    EXPECT_EQ(staying.others(Ledger::Rank::kTaken).seats, 3);
    EXPECT_EQ(staying.others(Ledger::Rank::kTaken).bytes_per_s, 500);
    EXPECT_EQ(staying.others(Ledger::Rank::kOwed).cpu, 40);
    EXPECT_EQ(staying.others(Ledger::Rank::kBooked).bytes_per_s, 800);
    EXPECT_EQ(ending.others(Ledger::Rank::kBooked).bytes_per_s, 0);
  }
  EXPECT_EQ(staying.others(Ledger::Rank::kBooked).bytes_per_s, 0);
}

}  // namespace
}  // namespace holdfast
