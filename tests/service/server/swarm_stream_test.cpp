#include <gmock/gmock.h>

#include "rig.h"

namespace holdfast {
namespace {

TEST(SwarmStream, IsTheOneThatTheRelaysCarry) {
  const Server encoder({"encoder", "--listen=127.0.0.1:0", "--stream=physics"}, {});
  const Server relay = start_relay(encoder, {"--stream=physics"});
  const Viewers viewers(3, {.relays = {relay.address("viewer_port")}});
  EXPECT_TRUE(eventually([&] { return viewers.watching() == 3; }));
}

TEST(SwarmStream, RelaysOfTwoStreamsAreRefusedByName) {
  const Server encoder = start_encoder();
  const Server one = start_relay(encoder);
  const Server other = start_relay(encoder, {"--stream=physics"});
  const FleetAccess fleet{.relays = {one.address("viewer_port"), other.address("viewer_port")}};
  EXPECT_THAT([&] { Viewers(3, fleet); },
              testing::ThrowsMessage<std::runtime_error>(testing::ContainsRegex("`lecture`.*`physics`")));
}

}  // namespace
}  // namespace holdfast
