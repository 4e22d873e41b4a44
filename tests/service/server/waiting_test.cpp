#include <gtest/gtest.h>

#include <deque>
#include <optional>
#include <thread>

#include "core/wire/link_messages.h"
#include "core/wire/viewer_messages.h"
#include "kits/known_kit/known_issue.h"
#include "rig.h"
#include "transport/net/clock.h"
#include "transport/net/udp_socket.h"
#include "transport/quic/webtransport_client.h"

namespace holdfast {
namespace {

// A WebTransport session that says only that it waits.
class Waiter final : WebTransportClientHost {
 public:
  Waiter(const Contact& relay, ViewerId viewer, int& answers)
      : answers_(answers),
        relay_(loopback_address(relay.place.port)),
        hello_(wire::write(wire::Hello{.stream = "lecture", .viewer = viewer, .waits = true})),
        client_(monotonic_now(), {relay}, *this) {}

  void step() {
    const Instant now = monotonic_now();
    socket_.receive([&](const Address& /*from*/, ByteView packet) { client_.on_packet(now, packet); });
    client_.send(now, hello_.view());
    client_.poll(now);
    socket_.flush();
  }

  [[nodiscard]] bool is_answered() const { return is_answered_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  void send_packet(ByteView packet) override { socket_.send(relay_, packet); }
  void on_opened(Instant /*now*/) override {}
  void on_message(Instant /*now*/, ByteView /*message*/) override {
    is_answered_ = true;
    ++answers_;
  }
  void on_closed(Instant /*now*/) override {
    is_answered_ = false;
    is_closed_ = true;
  }

  int& answers_;
  Address relay_;
  wire::Writer hello_;
  UdpSocket socket_{loopback_address(0)};
  WebTransportClient client_;
  bool is_answered_ = false;
  bool is_closed_ = false;
};

int seats_of(const Server& relay) {
  return relay.status().at("capacity").at("seats");
}

TEST(Waiters, OnWebTransportLeaveARelayItsSeats) {
  const KnownIssue issue("seatless-flood", "most of its seats", KnownIssue::kSometimes);
  const Server encoder = start_encoder();
  Server relay = start_relay(encoder);
  ASSERT_TRUE(relay.process().read_line(kPatience));
  const Contact contact = parse_contact(relay.ready().at("contact").get<std::string>()).value();
  const int before = seats_of(relay);
  std::deque<std::optional<Waiter>> waiters(200);
  std::uint64_t dials = 0;
  int answers = 0;
  const Instant began_at = monotonic_now();
  for (auto& waiter : waiters) waiter.emplace(contact, ViewerId{++dials}, answers);
  bool was_answered = false;
  // Under the 500 a second that any one connection may send.
  for (const Instant end = monotonic_now() + 4s; monotonic_now() < end + (was_answered ? 0s : kPatience);) {
    const Instant next = monotonic_now() + 2500us;
    for (auto& waiter : waiters) {
      if (!waiter || waiter->is_closed()) waiter.emplace(contact, ViewerId{++dials}, answers);
      waiter->step();
      was_answered = was_answered || waiter->is_answered();
    }
    std::this_thread::sleep_for(next - monotonic_now());
  }
  EXPECT_TRUE(was_answered);
  EXPECT_GT(seats_of(relay), before * 3 / 4) << "most of its seats";
  // A burst for each dial, a player's pace for each connection, and what they all share.
  EXPECT_LT(answers,
            (150.0 * static_cast<double>(dials)) + (10'000 * to_seconds(monotonic_now() - began_at)) + 8000);
  EXPECT_TRUE(eventually([&] { return seats_of(relay) > before / 4; }));
}

}  // namespace
}  // namespace holdfast
