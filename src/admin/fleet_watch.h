#pragma once

#include <deque>
#include <map>

#include "encoder/encoder.h"

namespace holdfast {

inline constexpr Duration kWatchPeriod = 1s;
// What counts as "lately" in a diagnosis.
inline constexpr std::size_t kRecentSamples = 10;

// One period of the fleet's life. Counts are of what happened within it.
struct FleetSample {
  double fps = 0;
  double mbps = 0;
  Duration common_age{};
  std::uint32_t members = 0;
  std::uint32_t guests = 0;
  std::uint32_t lossy = 0;
  std::uint64_t frames = 0;
  std::uint64_t skipped = 0;
  std::uint64_t anchors = 0;
  std::uint64_t keys = 0;
  std::uint64_t freezes = 0;
  std::uint64_t refusals = 0;
};

// A child of the root, with all its descendants.
struct WatchedRelay {
  ChildStatus status;                 // as last seen
  std::size_t absent_for = 0;         // in samples, as are the next two
  std::size_t uncounted_for = 0;      // it has members, yet the root skips its holdings
  std::size_t mostly_guests_for = 0;  // over half of its viewers trail
  std::deque<std::uint32_t> recent_freezes;
  // The last time that all its viewers went at once. A crashed relay may be back by the next sample.
  std::uint32_t lost_viewers = 0;
  std::size_t lost_ago = 0;
};

// The encoder's status over time: rates, a short history, and the relays that went missing.
class FleetWatch {
 public:
  // Call it once each kWatchPeriod.
  void observe(Instant now, EncoderStatus status);

  [[nodiscard]] const EncoderStatus& status() const { return status_; }
  [[nodiscard]] const std::map<RelayId, WatchedRelay>& relays() const { return relays_; }
  // Oldest first.
  [[nodiscard]] const std::deque<FleetSample>& history() const { return history_; }
  // The sum of a count over the last `samples`.
  [[nodiscard]] std::uint64_t recent(std::uint64_t FleetSample::* count,
                                     std::size_t samples = kRecentSamples) const;

  // Unlike the sums in status(), these do not fall when a relay restarts.
  [[nodiscard]] std::uint64_t freezes() const { return freezes_; }
  [[nodiscard]] std::uint64_t refusals() const { return refusals_; }

 private:
  void observe_relays(const std::vector<ChildStatus>& children, FleetSample& sample);

  Instant observed_at_ = kLongAgo;
  EncoderStatus status_;
  std::map<RelayId, WatchedRelay> relays_;
  std::deque<FleetSample> history_;
  std::uint64_t freezes_ = 0;
  std::uint64_t refusals_ = 0;
};

constexpr std::uint32_t viewers(const Load& load) {
  return load.members + load.guests;
}

}  // namespace holdfast
