#include "media/av1/recording_prints.h"

#include <gtest/gtest.h>

#include <vector>

namespace holdfast {
namespace {

struct Recording : RecordingPrints {
  explicit Recording(const std::vector<std::uint32_t>& seconds, std::uint64_t stated_size = 0) {
    begin(stated_size);
    for (int at = 0; const std::uint32_t checksum : seconds) add(at++ * 1s, checksum);
  }

  bool differs_from(const Recording& leaders, Duration played) {
    on_leader(leaders.mark(played));
    return is_other();
  }
};

TEST(RecordingPrints, AShortCopyIsTheSameRecordingWhicheverEncoderHasIt) {
  EXPECT_FALSE(Recording({1, 2}).differs_from(Recording({1, 2, 3, 4}, 120), 3500ms));
  EXPECT_FALSE(Recording({1, 2, 3, 4}, 120).differs_from(Recording({1, 2}, 120), 3500ms));
}

TEST(RecordingPrints, ALectureWithTheSameIntroIsToldOnceThatIsOverAndForGood) {
  const Recording leaders({1, 2, 3, 4});
  Recording standbys({1, 2, 9, 4});
  EXPECT_FALSE(standbys.differs_from(leaders, 1500ms));
  EXPECT_TRUE(standbys.differs_from(leaders, 2500ms));
  EXPECT_TRUE(standbys.differs_from(leaders, 3500ms));
}

TEST(RecordingPrints, AFileThatArrivesLateIsComparedWithTheLeadersLastWord) {
  Recording standbys({});
  EXPECT_FALSE(standbys.differs_from(Recording({1, 2, 3}), 2500ms));
  standbys.add(0s, 7);
  EXPECT_TRUE(standbys.is_other());
}

}  // namespace
}  // namespace holdfast
