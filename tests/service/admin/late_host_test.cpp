// A server that waits for a core is no queue on a link.
#include <gtest/gtest.h>

#include "core/fleet/envelope.h"
#include "kits/known_kit/known_issue.h"
#include "service/admin/heartbeat.h"
#include "service/admin/host_watch.h"

namespace holdfast {
namespace {

struct Mailbox final : ServerPort {
  void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
    waiting.emplace_back(head.begin(), head.end());
  }
  std::vector<Bytes> waiting;
};

TEST(ALateHost, ShowsNoQueueOnARelaysLink) {
  const KnownIssue issue("late-host-shows-a-queue", "a queue that the link does not have");
  Instant now;
  Mailbox to_encoder;
  Mailbox to_relay;
  HeartbeatCollector encoder(now, 1, "lecture", false, to_relay);
  HeartbeatSender relay(
      now, 2, "lecture", RelayId{1}, "", "host", to_encoder,
      [&](const Address& to, ByteView message) { send_in_session(to_encoder, to, {}, message); });
  const auto longest_queue = [&](Duration encoders_period) {
    Duration longest{};
    for (const Instant end = now + 10s; now < end; now += 1ms) {
      relay.on_wake(now);
      if (now.time_since_epoch() % kRollTick == 0s)
        relay.on_turn(now, {.attached = true}, std::array{Address{}});
      if (now.time_since_epoch() % encoders_period != 0s) continue;
      encoder.on_wake(now);
      for (const Bytes& each : std::exchange(to_encoder.waiting, {})) encoder.on_datagram(now, {}, each);
      encoder.on_turn(now, {.leads = true}, std::nullopt);
      for (const Bytes& each : std::exchange(to_relay.waiting, {})) relay.on_datagram(now, {}, each);
      for (const auto& [id, heard] : encoder.take_news().relays)
        longest = std::max(longest, heard.queues.outward);
    }
    return longest;
  };
  ASSERT_EQ(longest_queue(1ms), 0s);
  const Duration queue = longest_queue(140ms);
  EXPECT_LT(queue, kFullRelaysLink) << "a queue that the link does not have";
  EXPECT_LT(queue, 140ms);
}

}  // namespace
}  // namespace holdfast
