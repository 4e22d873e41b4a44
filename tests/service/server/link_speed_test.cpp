#include "transport/net/link_speed.h"

#include <gtest/gtest.h>

#include <fstream>

#include "lab/trial/scratch_folder.h"

namespace holdfast {
namespace {

TEST(DefaultEgress, IsAGigabitOrTheSlowestCard) {
  const ScratchFolder folder;
  const auto add = [&](const std::string& name, int mbps, bool is_card) {
    std::filesystem::create_directories(is_card ? folder.path() / name / "device" : folder.path() / name);
    std::ofstream(folder.path() / name / "speed") << mbps << '\n';
  };
  EXPECT_EQ(default_egress_mbps(folder.path() / "absent"), 1000);
  add("virtio", -1, true);
  add("fast", 25'000, true);
  add("tunnel", 10, false);
  EXPECT_EQ(default_egress_mbps(folder.path()), 1000);
  add("slow", 100, true);
  EXPECT_EQ(default_egress_mbps(folder.path()), 100);
}

}  // namespace
}  // namespace holdfast
