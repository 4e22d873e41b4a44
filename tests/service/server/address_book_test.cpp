#include "service/server/address_book.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>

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
  AddressBook book(
      loop, {"127.0.0.1:7", "moving:1"}, AddressBook::Start::kWithOneFound, [&] { loop.stop(); }, look_up);
  EXPECT_THAT(book.addresses(), ElementsAre(loopback_address(7), loopback_address(100)));
  book.follow(loopback_address(0));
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

TEST(AddressBook, TakesNoAddressThatItsSocketCannotReach) {
  EventLoop loop;
  std::atomic<int> asked = 0;
  const auto look_up = [&](const HostPort& /*place*/, const Address& /*known*/) {
    const int turn = asked++;
    return parse_address(turn == 1 ? "[::1]:1" : "127.0.0.1:" + std::to_string(100 + turn));
  };
  AddressBook book(loop, {"both:1"}, AddressBook::Start::kWithOneFound, [&] { loop.stop(); }, look_up);
  book.follow(loopback_address(0));
  loop.run([](Instant /*now*/) { return kNever; });
  EXPECT_THAT(book.addresses(), ElementsAre(loopback_address(102)));
}

TEST(AddressBook, EndsThoughTheNameServerNeverAnswers) {
  EventLoop loop;
  const auto asked = std::make_shared<std::promise<void>>();
  std::promise<void> answer;
  const auto look_up = [asked, answered = answer.get_future().share()](const HostPort& place,
                                                                       const Address& known) {
    asked->set_value();
    answered.wait();
    return never_found(place, known);
  };
  std::optional<AddressBook> book(
      std::in_place, loop, std::vector<std::string>{"slow:1"}, AddressBook::Start::kAtOnce, [] {}, look_up);
  book->follow(loopback_address(0));
  asked->get_future().wait();
  const std::future<void> ended = std::async(std::launch::async, [&] { book.reset(); });
  EXPECT_EQ(ended.wait_for(20s), std::future_status::ready);
  answer.set_value();
}

}  // namespace
}  // namespace holdfast
