#include "service/recorder/spool.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <atomic>
#include <thread>

#include "media/archive/archive_files.h"
#include "transport/net/clock.h"

namespace {

std::atomic<off_t>& synced_bytes() {
  static std::atomic<off_t> bytes;
  return bytes;
}

}  // namespace

// This program's disk: a power cut leaves of a file only what was synced.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int file) {
  struct stat status{};
  const int result = fstat(file, &status);
  synced_bytes() = status.st_size;
  return result;
}

extern "C" int fsync(int /*folder*/) {
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace holdfast {
namespace {

TEST(Spool, APowerCutAtAnyMomentLosesAtMostTwoSeconds) {
  const auto folder = std::filesystem::temp_directory_path() / ("spool-test-" + std::to_string(getpid()));
  synced_bytes() = 0;
  Spool spool(folder, LectureId{1});
  std::vector<std::uint64_t> kept_at_cut;
  for (Duration captured{}; captured < 4s; captured += kAudioPacketTime) {
    EXPECT_TRUE(spool.add({.kind = EntryKind::kSound, .captured = captured, .body = {1}}));
    std::this_thread::sleep_for(kAudioPacketTime);
    kept_at_cut.push_back(static_cast<std::uint64_t>(synced_bytes()));
  }
  spool.close(monotonic_now() + 1min);
  std::vector<std::uint64_t> ends;
  ArchiveFiles({folder}).scan(
      [&](const ArchiveEntry& /*entry*/, EntryPlace place) { ends.push_back(place.offset + place.size); });
  std::filesystem::remove_all(folder);
  ASSERT_EQ(ends.size(), kept_at_cut.size());
  constexpr std::size_t kInTwoSeconds = 2s / kAudioPacketTime;
  for (std::size_t cut = kInTwoSeconds; cut < ends.size(); ++cut)
    ASSERT_GE(kept_at_cut[cut], ends[cut - kInTwoSeconds]);
}

}  // namespace
}  // namespace holdfast
