#include "service/relay_server/attendance_taker.h"

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "rig.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

TEST(AttendanceTaker, StoresItsLastSecondsWhenItIsStopped) {
  const ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "relay-1.attendance";
  const sys_seconds now{1'800'000'000s};
  EventLoop loop;
  {
    AttendanceTaker taker(loop, {.state_dir = folder.path()}, RelayId{1});
    taker.add({{LectureId{1}, "grace", now, now + 1s}});
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(path); }));
    taker.add({{LectureId{1}, "ada", now, now + 1s}});
  }
  std::ifstream file(path);
  EXPECT_THAT(std::string(std::istreambuf_iterator<char>(file), {}), testing::HasSubstr(" ada\n"));
}

TEST(AttendanceTaker, TellsControlItsLastSecondsWhenItIsStopped) {
  std::atomic<bool> is_told = false;
  const HttpServer control({.listen = loopback_address(0), .handler = [&](const HttpRequest& request) {
                              if (request.body.ends_with(" ada\n")) is_told = true;
                              return HttpResponse{.status = 200};
                            }});
  const sys_seconds now{1'800'000'000s};
  ServerSettings settings;
  settings.control = {format_address(loopback_address(control.port()))};
  EventLoop loop;
  {
    AttendanceTaker taker(loop, settings, RelayId{1});
    std::this_thread::sleep_for(100ms);  // or else the report at its start might have her
    taker.add({{LectureId{1}, "ada", now, now + 1s}});
  }
  EXPECT_TRUE(eventually([&] { return is_told.load(); }));
}

}  // namespace
}  // namespace holdfast
