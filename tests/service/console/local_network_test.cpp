#include "service/console/local_network.h"

#include <gmock/gmock.h>

#include "transport/net/addresses.h"

namespace holdfast {
namespace {

TEST(Doctor, WarnsOnlyOfAFleetThatMixesPublicAndPrivateAddresses) {
  const Address open = parse_address("192.0.2.1:443").value();
  const Address local = parse_address("10.1.2.3:443").value();
  EXPECT_FALSE(local_network_warning({open, open}));
  EXPECT_FALSE(local_network_warning({local, local}));
  EXPECT_THAT(local_network_warning({local, open}).value(),
              testing::StartsWith("192.0.2.1 is public and 10.1.2.3 is private"));
}

}  // namespace
}  // namespace holdfast
