#include "transport/net/link_speed.h"

#include <gtest/gtest.h>

#include <fstream>

#include "lab/trial/scratch_folder.h"

namespace holdfast {
namespace {

class DefaultEgress : public testing::Test {
 protected:
  void add(const std::string& name, int mbps, bool is_card = true) {
    std::filesystem::create_directories(is_card ? interfaces / name / "device" : interfaces / name);
    std::ofstream(interfaces / name / "speed") << mbps << '\n';
  }

  double routed_by(const std::string& name) {
    std::ofstream(folder.path() / "route") << "Iface\tDestination\tGateway\nslow\t0000A8C0\t00000000\n"
                                           << name << "\t00000000\t0100000A\nslow\t00000000\t0100A8C0\n";
    return default_egress_mbps(interfaces, folder.path() / "route");
  }

  ScratchFolder folder;
  std::filesystem::path interfaces = folder.path() / "net";
};

TEST_F(DefaultEgress, IsAGigabitOrTheCardWithTheDefaultRoute) {
  EXPECT_EQ(routed_by("absent"), 1000);
  add("virtio", -1);
  add("fast", 25'000);
  add("tunnel", 10, false);
  EXPECT_EQ(routed_by("tunnel"), 1000);
  add("slow", 100);
  EXPECT_EQ(routed_by("slow"), 100);
  EXPECT_EQ(routed_by("virtio"), 1000);
}

TEST_F(DefaultEgress, IsNotSetByAnIdleManagementPort) {
  add("slow", 10);
  add("medium", 100);
  EXPECT_EQ(routed_by("bond"), 100);
  add("fast", 10'000);
  EXPECT_EQ(routed_by("fast"), 1000);
  EXPECT_EQ(routed_by("bond"), 1000);
}

}  // namespace
}  // namespace holdfast
