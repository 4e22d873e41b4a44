#include "service/server/address_book.h"

#include <gmock/gmock.h>

#include <atomic>

namespace holdfast {
namespace {

using testing::ElementsAre;

tl::expected<Address, std::string> never_found(const HostPort& /*place*/, const Address& /*known*/) {
  return tl::unexpected<std::string>("no such name");
}

TEST(AddressBook, FollowsANameThatMovesAndKeepsTheLastAddressMeanwhile) {
  EventLoop loop;
  std::atomic<int> asked = 0;
  const auto look_up = [&](const HostPort& place, const Address& known) {
    const int turn = asked++;
    return turn == 1 ? never_found(place, known) : loopback_address(static_cast<std::uint16_t>(100 + turn));
  };
  const AddressBook book(
      loop, {"127.0.0.1:7", "moving:1"}, AddressBook::Start::kWithOneFound, [&] { loop.stop(); }, look_up);
  EXPECT_THAT(book.addresses(), ElementsAre(loopback_address(7), loopback_address(100)));
  loop.run([](Instant /*now*/) { return kNever; });
  EXPECT_THAT(book.addresses(), ElementsAre(loopback_address(7), loopback_address(102)));
}

TEST(AddressBook, OneEncoderOfTwoIsEnoughToStart) {
  EventLoop loop;
  const auto start = [&](const std::vector<std::string>& places) {
    return AddressBook(loop, places, AddressBook::Start::kWithOneFound, [] {}, never_found).addresses();
  };
  EXPECT_THAT(start({"gone:1", "127.0.0.1:7"}), ElementsAre(Address{}, loopback_address(7)));
  EXPECT_THAT([&] { start({"gone:1"}); },
              testing::ThrowsMessage<std::runtime_error>("encoder: no such name"));
}

}  // namespace
}  // namespace holdfast
