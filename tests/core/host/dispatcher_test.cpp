#include "core/host/dispatcher.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"

namespace holdfast {
namespace {

// A host of a campus. Its first worker has the trunks, and so has next to no seats.
class DispatcherOfACampus : public testing::Test {
 protected:
  static constexpr WorkerIndex kWorkers = 6;
  static constexpr std::uint64_t kLectures = 100;

  DispatcherOfACampus() {
    for (WorkerIndex worker = 0; worker < kWorkers; ++worker)
      dispatcher.set_capacity(worker, worker == 0 ? 16 : 1200);
    for (std::uint64_t lecture = 1; lecture <= kLectures; ++lecture)
      dispatcher.set_carried(LectureId{lecture}, true);
  }

  // One tab in three takes a seat, and the others wait as spares.
  void come(std::uint64_t lecture) {
    const auto nearest = static_cast<WorkerIndex>(random.below(kWorkers));
    berths.push_back(dispatcher.place(LectureId{lecture}, TabKey{berths.size() + 1}, nearest));
    sections.emplace(lecture, berths.back()->worker);
    if (berths.size() % 3 == 0) dispatcher.count_seats(berths.back()->worker, 1);
    if (berths.size() % 300 == 0) dispatcher.sweep(Instant{berths.size() * 3ms});
  }

  void expect_even_workers() const {
    EXPECT_LE(dispatcher.seated(0), 16U);
    for (WorkerIndex worker = 1; worker < kWorkers; ++worker)
      EXPECT_NEAR(dispatcher.seated(worker), berths.size() / 3.0 / (kWorkers - 1), 120) << worker;
  }

  Dispatcher dispatcher{kWorkers};
  Random random{1};
  std::vector<SharedBerth> berths;
  std::set<std::pair<std::uint64_t, WorkerIndex>> sections;
};

TEST_F(DispatcherOfACampus, KeepsEachSmallClassWithAboutOneWorker) {
  for (int tab = 0; tab < 9000; ++tab) come(1 + random.below(kLectures));
  EXPECT_LT(sections.size(), 3 * kLectures / 2);
  expect_even_workers();
}

TEST_F(DispatcherOfACampus, SpreadsALargeClassAmongTheSmallOnes) {
  for (int tab = 0; tab < 9000; ++tab) come(tab % 2 == 0 ? 1 : 1 + random.below(kLectures));
  for (WorkerIndex worker = 1; worker < kWorkers; ++worker) EXPECT_TRUE(sections.contains({1, worker}));
  EXPECT_LT(sections.size(), 3 * kLectures / 2);
  expect_even_workers();
}

}  // namespace
}  // namespace holdfast
