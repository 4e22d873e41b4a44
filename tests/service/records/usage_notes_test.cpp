#include "service/records/usage_notes.h"

#include <gtest/gtest.h>

#include <ctime>
#include <fstream>

namespace holdfast {
namespace {

TEST(UsageNotes, TellTheProcessesWorkAndSurviveALineThatIsCutShort) {
  const std::filesystem::path folder = testing::TempDir() + "usage-" + std::to_string(getpid());
  const auto store = make_folder_store(folder);
  {
    const UsageNotes usage(*store, {.role = NodeRole::kRelay, .relay = RelayId{7}});
    while (!std::filesystem::exists(folder / "usage.hfnotes")) std::this_thread::sleep_for(10ms);
    for (const std::clock_t began = std::clock(); std::clock() - began < CLOCKS_PER_SEC / 10;) continue;
  }
  std::ofstream(folder / "usage.hfnotes", std::ios::app) << R"({"note":"usa)";
  double busy_s = 0;
  for (const LabNote& each : store->read().notes) {
    const auto& note = std::get<UsageNote>(each);
    EXPECT_EQ(note.node, "relay-7");
    busy_s += note.user_s + note.kernel_s;
  }
  EXPECT_GE(busy_s, 0.099);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace holdfast
