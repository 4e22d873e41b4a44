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

using enum Seal::Standing;

TEST(Seal, OpensUnderTheSameSecretInAnyOrderAndIsFreshOnce) {
  Seal sender("secret");
  Seal receiver("secret");
  const Bytes first = copy_of(sender.seal(receiver.id(), Bytes{1, 2}, Bytes{3}));
  const Bytes second = copy_of(sender.seal(receiver.id(), {}, {}));
  for (const Seal::Standing standing : {kFresh, kRepeated}) {
    for (const auto& [packet, message] : {std::pair(second, Bytes{}), std::pair(first, Bytes{1, 2, 3})}) {
      const Seal::Opened opened = receiver.open(packet).value();
      EXPECT_EQ(copy_of(opened.message), message);
      EXPECT_EQ(opened.sender, sender.id());
      EXPECT_EQ(opened.standing, standing);
    }
  }
}

TEST(Seal, IsFreshForNoOtherServerAndNoLaterRun) {
  Seal sender("secret");
  const Bytes packet = copy_of(sender.seal(Seal("secret").id(), Bytes{1}, {}));
  EXPECT_EQ(Seal("secret").open(packet).value().standing, kMisaddressed);
  EXPECT_EQ(sender.open(packet).value().standing, kMisaddressed);
}

TEST(ReplayWindow, TakesEachNumberOnceHoweverFarItJumps) {
  ReplayWindow window;
  const std::vector<std::uint32_t> numbers{1, 3, 2, 4000, 4097, 5, 4099, 90'000, 89'999, 86'000, UINT32_MAX};
  for (std::size_t taken = 0; taken < numbers.size(); ++taken) {
    EXPECT_TRUE(window.take(numbers[taken])) << numbers[taken];
    for (std::size_t old = 0; old <= taken; ++old) EXPECT_FALSE(window.take(numbers[old])) << numbers[old];
  }
}

TEST(Seal, StaysShutUnderAnotherSecretOrNone) {
  const Bytes packet = copy_of(Seal("secret").seal(std::nullopt, Bytes{1}, {}));
  EXPECT_FALSE(Seal("secreT").open(packet));
  EXPECT_FALSE(Seal("").open(packet));
}

TEST(Seal, RefusesEveryChangedBitAndEveryOtherLength) {
  Seal seal("secret");
  const Bytes packet = copy_of(seal.seal(seal.id(), Bytes(20, 7), {}));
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
  const Bytes message(sizeof(SessionId) + kMaxMessageBytes, 9);
  const Bytes packet = copy_of(seal.seal(seal.id(), {}, message));
  EXPECT_LE(packet.size(), 1280 - 48);
  EXPECT_EQ(copy_of(seal.open(packet).value().message), message);
}

TEST(Seal, NeverRepeatsAKeyStreamWithinOrBetweenSenders) {
  std::set<Bytes> streams;
  for (int sender = 0; sender < 10; ++sender) {
    Seal seal("secret");
    for (int message = 0; message < 100; ++message) {
      streams.insert(
          copy_of(seal.seal(SealId(message % 3), Bytes(64, 0), {}).subspan(Seal::kEnvelopeBytes, 16)));
    }
  }
  EXPECT_EQ(streams.size(), 1000);
}

TEST(Seal, ServesMoreSendersThanItRemembers) {
  Seal receiver("secret");
  Seal early("secret");
  const Bytes recorded = copy_of(early.seal(receiver.id(), Bytes{1}, {}));
  ASSERT_EQ(receiver.open(recorded).value().standing, kFresh);
  const SealId first_id = receiver.id();
  for (int sender = 0; sender < 66'000; ++sender) {
    ASSERT_TRUE(receiver.open(Seal("secret").seal(receiver.id(), Bytes{1}, {})));
    ASSERT_NE(receiver.open(recorded).value().standing, kFresh);
    ASSERT_EQ(receiver.open(early.seal(receiver.id(), Bytes{1}, {})).value().standing, kFresh);
  }
  EXPECT_NE(receiver.id(), first_id);
}

}  // namespace
}  // namespace holdfast
