#include <gmock/gmock.h>

#include <atomic>

#include "service/encoder_server/agent_line.h"
#include "service/encoder_server/witness_book.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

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

}  // namespace
}  // namespace holdfast
