#include "service/relay_server/attendance_taker.h"

#include <gmock/gmock.h>

#include <fstream>

#include "rig.h"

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

}  // namespace
}  // namespace holdfast
