#include <algorithm>

#include "service/admin/metrics.h"
#include "service/admin/status_json.h"

using namespace holdfast;

namespace {

struct Nowhere final : ServerPort {
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
};

}  // namespace

// Each heartbeat is a byte of length and its message. A length of zero lets one period pass.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Nowhere port;
  Instant now{1000s};
  HeartbeatCollector keeper(now, 1, "lecture", true, port);
  FleetWatch watch(now, {{.id = 1, .site = "hall"}});
  const auto pass_period = [&] {
    for (const Instant end = now + kWatchPeriod; now < end;) keeper.on_wake(now += kRollTick);
    keeper.on_turn(now, {}, std::nullopt);
    watch.observe(now, {}, keeper.take_news());
  };
  for (ByteView rest(data, size); !rest.empty();) {
    const ByteView message = rest.subspan(1, std::min<std::size_t>(rest[0], rest.size() - 1));
    rest = rest.subspan(1 + message.size());
    Bytes datagram(sizeof(SessionId) + message.size());
    std::ranges::copy(message, datagram.begin() + sizeof(SessionId));
    keeper.on_datagram(now, {}, datagram);
    if (message.empty()) pass_period();
  }
  pass_period();
  encoder_status_json("lecture", watch, {.peer_host = "localhost"}, "");
  encoder_metrics("lecture", watch, {});
  return 0;
}
