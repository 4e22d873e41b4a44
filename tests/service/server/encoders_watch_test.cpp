#include <gmock/gmock.h>

#include <atomic>

#include "kits/known_kit/known_issue.h"
#include "service/encoder_server/agent_line.h"
#include "service/encoder_server/sender_watch.h"
#include "service/encoder_server/witness_book.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/udp_socket.h"

namespace holdfast {
namespace {

TEST(APoolsEncoder, ExpectsRecordingToBeTurnedOff) {
  Duty duty;
  OpenLecture& lecture = duty.bulletin.lectures[LectureId{1}];
  lecture.booking.input = kTestInput;
  lecture.plan.encoders.resize(2);
  lecture.replaced.resize(2);
  EXPECT_TRUE(settings_for(duty).may_go_off_the_record);
}

TEST(WitnessBook, FollowsARelayThatRestartsWithAnotherPort) {
  std::atomic<int> port = 100;
  const HttpServer relay({.listen = loopback_address(0), .handler = [&](const HttpRequest& /*request*/) {
                            return HttpResponse{.status = 200, .body = std::to_string(port)};
                          }});
  EventLoop loop;
  std::optional<WitnessBook> book;
  book.emplace(loop, EncoderSettings{.witness_urls = {"http://127.0.0.1:" + std::to_string(relay.port())}},
               [&] {
                 if (book->addresses() == std::vector{loopback_address(100)}) port = 200;
                 if (book->addresses() == std::vector{loopback_address(200)}) loop.stop();
               });
  book->follow(loopback_address(0));
  loop.run([&, end = monotonic_now() + 1min](Instant now) {
    if (now >= end) loop.stop();
    return end;
  });
  EXPECT_THAT(book->addresses(), testing::ElementsAre(loopback_address(200)));
}

// Its port is closed, and its relay goes on copying for `latency`.
bool is_seen_to_die(Duration latency) {
  const std::string place = format_address(UdpSocket(loopback_address(0)).local_address());
  constexpr Instant kKilled{1h};
  SenderWatch watch;
  for (Instant now = kKilled; now < kKilled + 3s; now += 250ms) {
    watch.probe(now, place, std::min(now, kKilled + latency));
    std::this_thread::sleep_for(1ms);
  }
  return watch.has_died(place, kKilled + latency);
}

TEST(SenderWatch, SeesACrashBehindARelaysLatency) {
  // The kernel may be slow to refuse.
  for (int tries = 0; !is_seen_to_die(120ms); ++tries) ASSERT_LT(tries, 1000);
  const KnownIssue issue("crash-behind-a-relay", "is_seen_to_die");
  EXPECT_TRUE(is_seen_to_die(2s));
}

// It is cut off, and closes its port after SRT's 5 s. Its copy's bytes and end come `latency` late.
bool is_taken_for_dead(Duration latency) {
  std::optional<UdpSocket> port(std::in_place, loopback_address(0));
  const std::string place = format_address(port->local_address());
  constexpr Instant kCut{1h};
  SenderWatch watch;
  for (Instant now = kCut; now < kCut + 5s + latency; now += 250ms) {
    if (now >= kCut + 5s) port.reset();
    watch.probe(now, place, std::min(now, kCut + latency));
    std::this_thread::sleep_for(1ms);
  }
  return watch.has_died(place, kCut + latency);
}

TEST(SenderWatch, TakesNoOutageForACrashBehindARelaysLatency) {
  ASSERT_FALSE(is_taken_for_dead(1500ms));
  bool is_mistaken = false;
  // The kernel may be slow to refuse.
  for (int tries = 0; tries < 1000 && !is_mistaken; ++tries) is_mistaken = is_taken_for_dead(3s);
  const KnownIssue issue("outage-taken-for-a-crash", "is_mistaken");
  EXPECT_FALSE(is_mistaken);
}

}  // namespace
}  // namespace holdfast
