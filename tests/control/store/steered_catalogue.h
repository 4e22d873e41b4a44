#pragma once

#include <gtest/gtest.h>

#include "control/steering/steering.h"
#include "control/store/catalogue.h"

namespace holdfast {

inline constexpr sys_seconds kTen = std::chrono::sys_days(std::chrono::year(2027) / 2 / 1) + 10h;

// A catalogue with its steering. Two that have done the same are a database and its backup.
struct SteeredCatalogue {
  SteeredCatalogue() {
    for (std::uint32_t number = 1; number <= 5; ++number) {
      const HostId relay{HostKind::kRelay, number};
      const HostId agent{HostKind::kAgent, number};
      hosts[relay] = {{{.id = relay, .max_viewers = 5000, .egress_mbps = 1000}}};
      hosts[agent] = {{{.id = agent, .address = {.port = 8000}, .encoders = 4, .ports = 200}}};
    }
    turn();
  }

  BookingOutcome book(const BookedLecture& booking) {
    return catalogue.book(now, hosts, {&booking, 1}).at(0);
  }

  BookingOutcome read(const BookedLecture& row) {
    return catalogue.book(now, hosts, {&row, 1}, {}, Asker::kFile).at(0);
  }

  LectureId open(const BookedLecture& booking) {
    const BookingOutcome outcome = book(booking);
    EXPECT_EQ(outcome.refusal, "");
    turn();
    return outcome.booking.id;
  }

  Bulletin turn() {
    const Bulletin last = catalogue.bulletin();
    catalogue.publish(last.revision, steer(now, last, hosts, catalogue.to_steer(now)).bulletin);
    return catalogue.bulletin();
  }

  void catch_up_with(SteeredCatalogue& other) {
    now = std::max(now, other.now);
    catalogue.catch_up(other.turn());
  }

  sys_seconds now = kTen;
  HeardHosts hosts;
  Catalogue catalogue{":memory:"};
};

}  // namespace holdfast
