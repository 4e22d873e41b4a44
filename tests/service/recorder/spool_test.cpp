#include "service/recorder/spool.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <atomic>
#include <thread>

#include "core/fleet/frame_cache.h"
#include "media/archive/archive_files.h"
#include "transport/net/clock.h"

namespace {

std::atomic<off_t>& synced_bytes() {
  static std::atomic<off_t> bytes;
  return bytes;
}

// Once it is asked to, the next sync hangs until the disk is well again.
enum class Disk : std::uint8_t { kWell, kAskedToHang, kHanging };
std::atomic<Disk>& disk() {
  static std::atomic<Disk> state;
  return state;
}

}  // namespace

// This program's disk: a power cut leaves of a file only what was synced.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int file) {
  if (Disk asked = Disk::kAskedToHang; disk().compare_exchange_strong(asked, Disk::kHanging)) {
    disk().notify_all();
    disk().wait(Disk::kHanging);
  }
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

TEST(Spool, IsHeldUpByAHungDiskWhileRelaysStillHaveEveryFrame) {
  const auto folder = std::filesystem::temp_directory_path() / ("spool-test-" + std::to_string(getpid()));
  const Instant began = monotonic_now();
  Spool spool(folder, LectureId{1});
  disk() = Disk::kAskedToHang;
  spool.add({.kind = EntryKind::kSound, .body = {1}});
  disk().wait(Disk::kAskedToHang);
  EXPECT_FALSE(spool.is_held_up(began));
  EXPECT_TRUE(spool.is_held_up(monotonic_now() + FrameCache::kInnerKept / 2));
  disk() = Disk::kWell;
  disk().notify_all();
  spool.close(monotonic_now() + 1min);
  EXPECT_FALSE(spool.is_held_up(monotonic_now() + 1min));
  std::filesystem::remove_all(folder);
}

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
