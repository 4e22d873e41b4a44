// What recording costs a relay: 1,000 viewers, each sent a frame and heard confirming it, into files.

#include <fmt/core.h>
#include <unistd.h>

#include "core/base/random.h"
#include "service/records/record_store.h"

int main() {
  using namespace holdfast;
  constexpr std::uint64_t kFrames = 5000;
  constexpr std::uint64_t kViewers = 1000;
  constexpr double kEvents = 2.0 * kFrames * kViewers;
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("holdfast-bench-{}", getpid());
  const WallClock clock;
  const auto store = make_folder_store(folder);
  auto log = store->open_log({NodeRole::kRelay}, clock);
  Random random(1);
  const TrueTime began = clock.now();
  for (std::uint64_t frame = 1; frame <= kFrames; ++frame) {
    for (const EventKind kind : {EventKind::kSent, EventKind::kHeard}) {
      for (std::uint64_t viewer = 0; viewer < kViewers; ++viewer) {
        log->record({.kind = kind,
                     .viewer = ViewerId{Random(viewer).next()},
                     .epoch = Epoch{1},
                     .frame = FrameId{frame},
                     .bytes = kind == EventKind::kSent ? static_cast<std::uint32_t>(random.below(9000)) : 0});
      }
    }
  }
  log.reset();
  const double seconds = to_seconds(clock.now() - began);
  const auto bytes = static_cast<double>(std::filesystem::directory_iterator(folder)->file_size());
  fmt::print("{:.0f} ns and {:.1f} bytes an event, reading the clock included\n", seconds * 1e9 / kEvents,
             bytes / kEvents);
  std::filesystem::remove_all(folder);
}
