#include "run.h"

namespace holdfast {
namespace {

// The notes do not say which relays carry which lecture.
TEST(TheRecordsOfSeveralLectures, AreRefusedIfAnyServersLogIsMissing) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/three-lectures.json"));
  run.expect_all_checks();
  for (std::ptrdiff_t place = 0; place < std::ssize(run.records.logs); ++place) {
    Records fewer = run.records;
    const auto missing = fewer.logs.begin() + place;
    if (missing->owner.role == NodeRole::kViewers) continue;
    fewer.logs.erase(missing);
    EXPECT_THAT([&] { check_records(fewer, {.threads = 1}); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("missing")));
  }
}

}  // namespace
}  // namespace holdfast
