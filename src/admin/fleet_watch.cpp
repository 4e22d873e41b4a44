#include "admin/fleet_watch.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kHistorySamples = 300;
constexpr std::size_t kForgetAfterSamples = 60;

// A sum over relays falls when one of them restarts or leaves.
std::uint32_t rise(std::uint32_t before, std::uint32_t after) {
  return after > before ? after - before : 0;
}

}  // namespace

void FleetWatch::observe(Instant now, EncoderStatus status) {
  FleetSample sample{.common_age = status.common_age,
                     .members = status.fleet.members,
                     .guests = status.fleet.guests,
                     .lossy = status.fleet.lossy,
                     .frames = status.frames - status_.frames,
                     .skipped = status.skipped_captures - status_.skipped_captures,
                     .anchors = status.anchors - status_.anchors,
                     .keys = status.keys - status_.keys};
  const double seconds = to_seconds(std::max(now - observed_at_, Duration{1}));
  sample.fps = static_cast<double>(sample.frames) / seconds;
  sample.mbps = static_cast<double>(status.frame_bytes - status_.frame_bytes) * 8 / 1e6 / seconds;
  observe_relays(status.children, sample);
  freezes_ += sample.freezes;
  refusals_ += sample.refusals;
  history_.push_back(sample);
  if (history_.size() > kHistorySamples) history_.pop_front();
  status_ = std::move(status);
  observed_at_ = now;
}

void FleetWatch::observe_relays(const std::vector<ChildStatus>& children, FleetSample& sample) {
  for (auto& [id, relay] : relays_) {
    ++relay.absent_for;
    if (++relay.lost_ago > kForgetAfterSamples) relay.lost_viewers = 0;
  }
  for (const ChildStatus& child : children) {
    WatchedRelay& relay = relays_.try_emplace(child.relay, WatchedRelay{.status = child}).first->second;
    const std::uint32_t freezes = rise(relay.status.load.freezes, child.load.freezes);
    sample.freezes += freezes;
    sample.refusals += rise(relay.status.load.refusals, child.load.refusals);
    relay.recent_freezes.push_back(freezes);
    if (relay.recent_freezes.size() > kRecentSamples) relay.recent_freezes.pop_front();
    if (viewers(relay.status.load) > 0 && (relay.absent_for > 1 || viewers(child.load) == 0)) {
      relay.lost_viewers = viewers(relay.status.load);
      relay.lost_ago = relay.absent_for;
    }
    relay.absent_for = 0;
    relay.uncounted_for = child.load.members > 0 && !child.counted ? relay.uncounted_for + 1 : 0;
    relay.mostly_guests_for = child.load.guests > child.load.members ? relay.mostly_guests_for + 1 : 0;
    relay.status = child;
  }
  std::erase_if(relays_, [](const auto& entry) { return entry.second.absent_for > kForgetAfterSamples; });
}

std::uint64_t FleetWatch::recent(std::uint64_t FleetSample::* count, std::size_t samples) const {
  std::uint64_t sum = 0;
  for (std::size_t i = history_.size() - std::min(samples, history_.size()); i < history_.size(); ++i) {
    sum += history_[i].*count;
  }
  return sum;
}

}  // namespace holdfast
