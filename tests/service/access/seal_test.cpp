#include "service/access/seal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/base/terms.h"

namespace holdfast {
namespace {

Bytes copy_of(ByteView view) {
  return {view.begin(), view.end()};
}

TEST(Seal, OpensUnderTheSameSecretInAnyOrderAndMoreThanOnce) {
  Seal sender("secret");
  Seal receiver("secret");
  const Bytes first = copy_of(sender.seal(Bytes{1, 2}, Bytes{3}));
  const Bytes second = copy_of(sender.seal({}, {}));
  EXPECT_EQ(copy_of(receiver.open(second).value()), Bytes{});
  EXPECT_EQ(copy_of(receiver.open(first).value()), (Bytes{1, 2, 3}));
  EXPECT_EQ(copy_of(receiver.open(first).value()), (Bytes{1, 2, 3}));
}

TEST(Seal, StaysShutUnderAnotherSecretOrNone) {
  const Bytes packet = copy_of(Seal("secret").seal(Bytes{1}, {}));
  EXPECT_FALSE(Seal("secreT").open(packet));
  EXPECT_FALSE(Seal("").open(packet));
}

TEST(Seal, RefusesEveryChangedBitAndEveryOtherLength) {
  Seal seal("secret");
  const Bytes packet = copy_of(seal.seal(Bytes(20, 7), {}));
  ASSERT_TRUE(seal.open(packet));
  for (std::size_t bit = 0; bit < packet.size() * 8; ++bit) {
    Bytes changed = packet;
    changed[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(seal.open(changed)) << bit;
  }
  for (std::size_t size = 0; size < 2000; ++size) {
    Bytes resized = packet;
    resized.resize(size);
    EXPECT_EQ(seal.open(resized).has_value(), size == packet.size()) << size;
  }
}

TEST(Seal, TheLargestMessageFitsAnIpv6PathOf1280Bytes) {
  Seal seal("secret");
  const Bytes message(kMaxMessageBytes, 9);
  const Bytes packet = copy_of(seal.seal({}, message));
  EXPECT_LE(packet.size(), 1280 - 48);
  EXPECT_EQ(copy_of(seal.open(packet).value()), message);
}

TEST(Seal, NeverRepeatsAKeyStreamWithinOrBetweenSenders) {
  std::set<Bytes> streams;
  for (int sender = 0; sender < 10; ++sender) {
    Seal seal("secret");
    for (int message = 0; message < 100; ++message) {
      streams.insert(copy_of(seal.seal(Bytes(64, 0), {}).subspan(Seal::kEnvelopeBytes, 16)));
    }
  }
  EXPECT_EQ(streams.size(), 1000);
}

TEST(Seal, ServesMoreSendersThanItRemembers) {
  Seal receiver("secret");
  Seal early("secret");
  for (int sender = 0; sender < 5000; ++sender) {
    ASSERT_TRUE(receiver.open(Seal("secret").seal(Bytes{1}, {})));
    ASSERT_TRUE(receiver.open(early.seal(Bytes{1}, {})));
  }
}

}  // namespace
}  // namespace holdfast
