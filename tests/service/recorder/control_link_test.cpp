#include "service/control_link/control_link.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "transport/http/server.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

TEST(ControlLink, DatesAnAnswerNoLaterThanControlGaveIt) {
  std::atomic<Instant> given_at = kNever;
  const HttpServer control({.listen = loopback_address(0), .handler = [&](const HttpRequest& /*request*/) {
                              given_at = monotonic_now();
                              std::this_thread::sleep_for(20ms);
                              return HttpResponse{.status = 204};
                            }});
  ServerSettings settings;
  settings.control = {format_address(loopback_address(control.port()))};
  EventLoop loop;
  ControlLink link(loop, settings, {HostKind::kRecorder, 1}, [] {});
  for (const Instant limit = monotonic_now() + 30s; !link.is_current(); std::this_thread::sleep_for(1ms)) {
    ASSERT_LT(monotonic_now(), limit) << link.trouble();
    link.report({});
  }
  const Instant now = monotonic_now();
  const Instant dated = now - link.silence();
  EXPECT_LE(dated, given_at.load());
}

}  // namespace
}  // namespace holdfast
