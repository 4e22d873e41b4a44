#include "service/control_link/bulletin_courier.h"

#include <gtest/gtest.h>

#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

// Neither control nor another relay answers it.
class AStartingRelay : public testing::Test, private ServerPort {
 protected:
  // Gives the time for which it still holds its viewers.
  Duration run_until_open() {
    const Instant from = now;
    while (courier.is_behind() && now < from + 1min) courier.keep_house(now += 250ms);
    return now - from;
  }

  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}

  [[nodiscard]] ServerSettings settings() const {
    ServerSettings settings;
    settings.control = {format_address(loopback_address(control.port()))};
    return settings;
  }

  HttpServer control{{.listen = loopback_address(0),
                      .handler = [](const HttpRequest& /*request*/) { return HttpResponse{.status = 503}; }}};
  EventLoop loop;
  ControlLink link{loop, settings(), {HostKind::kRelay, 1}, [] {}};
  BulletinCourier courier{{HostKind::kRelay, 1}, *this, link};
  Instant now{10s};
};

TEST_F(AStartingRelay, GoesByItsDiskAfterTwoSeconds) {
  courier.keep_house(now);
  EXPECT_EQ(run_until_open(), 2s);
}

// Its disk may be old, and have a lecture that has ended since.
TEST_F(AStartingRelay, TakesNoStallOfItsOwnForTheOthersSilence) {
  courier.keep_house(now);
  now += 3s;
  EXPECT_TRUE(courier.is_behind());
  courier.keep_house(now);
  EXPECT_GE(run_until_open(), 1500ms);
}

}  // namespace
}  // namespace holdfast
