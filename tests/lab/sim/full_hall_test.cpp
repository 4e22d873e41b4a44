#include "run.h"

namespace holdfast {
namespace {

TEST(AFullHall, HearsItsLectureThoughItsLinkHoldsHalfOfThePicture) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "stream": {"sound": true},
      "links": {"plain": {"covered": false}},
      "cohorts": [{"name": "hall", "link": "plain", "count": 40, "relays": [0, 3],
                   "joins": [{"from_s": 2, "to_s": 6, "count": 40}], "shared": {"size": 40, "mbps": 40, "queue_ms": 100}}]})"));
  run.expect_all_checks();
  EXPECT_LT(run.report.all.sound.missing_ms_per_min.value(), 200);
}

}  // namespace
}  // namespace holdfast
