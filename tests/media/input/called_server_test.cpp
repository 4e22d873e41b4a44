#include "tools.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

class CalledServer : public InputTest {
 protected:
  void expect_a_new_presenter(const std::string& url, const std::string& serving) {
    const std::string command = kFfmpeg + "-re " + flashes_and_beeps("64x64", 300) +
                                "-c:v libx264 -tune zerolatency -pix_fmt yuv420p -c:a aac " + serving;
    std::optional<ToolCommand> server(command);
    for (const Instant end = monotonic_now() + 60s; !driver.open({.url = url}).empty();)
      ASSERT_LT(monotonic_now(), end);
    ASSERT_TRUE(run_for_frames(30));
    const Instant first = driver.presented_since();
    server.emplace(command);
    EXPECT_TRUE(driver.run_until([&] { return driver.presented_since() > first; })) << driver.notices();
  }
};

TEST_F(CalledServer, HasANewPresenterOnceItHasHungUp) {
  const std::string url = "rtmp://" + HeldPort(SOCK_STREAM).address + "/live/hall";
  expect_a_new_presenter(url, "-f flv -listen 1 " + url);
}

}  // namespace
}  // namespace holdfast
