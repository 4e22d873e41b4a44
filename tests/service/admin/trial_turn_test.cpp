#include <gtest/gtest.h>

#include <list>

#include "service/admin/link_trial.h"

namespace holdfast {
namespace {

// A standby whose one relay finds each train fast.
class Standby final : ServerPort {
 public:
  Standby() {
    prover.take_turns();
    prover.set_relays({Address{.port = 1}});
  }

  // Returns whether it sent a train.
  bool step(Duration uptime) {
    sent_ = false;
    const wire::HeartbeatStamp stamp{.life = 1, .uptime = uptime};
    prover.poll(stamp, *this);
    if (sent_) prover.on_verdict(uptime + 1ms, {.train = stamp, .was_fast = true});
    return sent_;
  }

  LinkProver prover;

 private:
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override { sent_ = true; }

  bool sent_ = false;
};

TEST(TheStandbysOfAHost, TakeTurnsAtTryingItsLink) {
  std::list<Standby> standbys(100);
  std::ptrdiff_t most_at_once = 0;
  for (Duration uptime = 50ms; uptime < 25s; uptime += 50ms) {
    most_at_once = std::max(
        most_at_once, std::ranges::count_if(standbys, [&](Standby& each) { return each.step(uptime); }));
  }
  EXPECT_LE(most_at_once, TrialTurn::kAtOnce);
  for (const Standby& each : standbys) EXPECT_FALSE(each.prover.is_in_doubt());
}

}  // namespace
}  // namespace holdfast
