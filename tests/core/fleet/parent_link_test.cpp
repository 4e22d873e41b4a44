#include "core/fleet/parent_link.h"

#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"

namespace holdfast {
namespace {

Address ipv4(std::uint8_t first, std::uint16_t port) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, first, 0, 0, 1}, port};
}

// Its parent is on another host, which a relay shares.
class DistantParent : public testing::Test, private ServerPort {
 protected:
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}

  const Address parent = ipv4(10, 7400);
  const Address loopback = ipv4(127, 7403);
  Instant now{10s};
  NullRecorder recorder;
  Upward upward{*this, recorder};
  ParentLink link{now, {parent}, {.nonce = 1}, upward};
};

TEST_F(DistantParent, MeansItsOwnHostByALoopbackAddressInAReferral) {
  link.on_answer(now, parent, {.message = bytes_of(wire::Referral{1, loopback})});
  EXPECT_EQ(link.address(), ipv4(10, 7403));
}

TEST_F(DistantParent, MeansItsOwnHostByALoopbackAddressInABeacon) {
  link.on_answer(now, parent, {SessionId{1}, bytes_of(wire::Grant{.nonce = 1, .parent = kRoot})});
  link.on_beacon(now, {.place = {.spare = loopback, .sibling = ipv4(11, 7403), .bridge = loopback}});
  EXPECT_EQ(link.beacon()->place.spare, ipv4(10, 7403));
  EXPECT_EQ(link.beacon()->place.bridge, ipv4(10, 7403));
  EXPECT_EQ(link.beacon()->place.sibling, ipv4(11, 7403));
}

}  // namespace
}  // namespace holdfast
