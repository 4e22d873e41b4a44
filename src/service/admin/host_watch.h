#pragma once

#include <map>

#include "service/admin/watcher.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

inline constexpr double kLossyServerLink = 0.05;
// Queues that mean a full link, from the encoder and from a relay. A relay's viewers back off sooner.
inline constexpr Duration kFullLeadersLink = 20ms;
inline constexpr Duration kFullRelaysLink = 10ms;

// What a relay said of itself in one period. All is false or zero if it was not heard.
struct RelaySample {
  Instant at = kLongAgo;
  bool is_draining = false;
  bool is_unattached = false;
  bool is_detoured = false;  // it is heard only through other relays
  bool is_lossy = false;
  bool is_overloaded = false;
  bool has_slow_link = false;
  std::optional<int> delivery_percent;
  Census census;
  std::uint32_t freezes = 0;
  std::uint32_t silent_visits = 0;

  [[nodiscard]] bool are_most_links_poor() const {
    return census.on_poor_links > std::max(census.viewers / 2, kTellingViewers - 1);
  }
};

// Before its first heartbeat, `heartbeat` holds what the config says of it.
struct WatchedRelay : WatchedServer<wire::RelayHeartbeat> {
  bool is_listed = false;
  Instant planned_at = kLongAgo;  // when a plan added it
  Timeline<RelaySample> timeline{(kFaultMemory + 30s) / kWatchPeriod};
  PathQueues queues;
  Jam outward_jam;
  Jam inward_jam;
  std::uint32_t dropped = 0;  // the viewers that it still had when its last process ended in a drain
  Instant doubled_at = kLongAgo;
  Recurrence restarts;  // with no drain
  Outage told_starved;
  std::optional<Outage> unjudged;  // a starvation that news of another server may yet explain
  Outage starved;                  // one that nothing explained
  Recurrence starvations;
  std::uint32_t silent_visits = 0;  // since its last sample

  // Its viewers fell silent together and went on elsewhere, and nobody has come since.
  struct Desertion {
    std::uint32_t viewers = 0;
    Instant at;
  };
  std::optional<Desertion> desertion;

  [[nodiscard]] bool may_have_missed_goodbyes(Instant now) const {
    return pause.length > kLasting && pause.ended_at > now - kFaultMemory;
  }
  [[nodiscard]] bool was_just_deserted(Instant now) const {
    return desertion && now - desertion->at < kFaultMemory;
  }
  // It is there to vote, or to feed other relays.
  [[nodiscard]] bool takes_no_viewers() const {
    return heartbeat.capacity == Capacity{0, RefusalReason::kSeats};
  }
};

// What the relays that are present add up to. The last three count what was told in one period.
struct RelayTotals {
  std::uint32_t present = 0;
  std::uint32_t attached = 0;
  Census census;
  std::uint64_t freezes = 0;
  std::uint64_t refusals = 0;
  std::uint64_t silent_visits = 0;
};

// The evidence on every relay that the fleet has, or should have. It knows of no lecture and no encoder.
class HostWatch {
 public:
  HostWatch(const Watcher& watcher, const std::vector<ListedRelay>& listed);

  // `stops` are those of whatever feeds the relays, and `is_feed_full` is of its link.
  void observe(const HeartbeatNews& news, std::vector<Outage> stops, bool is_feed_full);

  [[nodiscard]] const Watcher& watcher() const { return watcher_; }
  [[nodiscard]] const std::map<RelayId, WatchedRelay>& relays() const { return relays_; }
  [[nodiscard]] const RelayTotals& totals() const { return totals_; }
  [[nodiscard]] bool is_of_campus() const { return is_of_campus_; }
  // Those that were heard lately.
  [[nodiscard]] const std::map<Address, OtherVersion>& other_versions() const { return other_versions_; }
  // The last time that most relays were starved at once, and no server had stopped.
  [[nodiscard]] const Outage& general_starvation() const { return general_starvation_; }
  // The last time that a server stopped, a link was full or a relay was starved.
  [[nodiscard]] Instant disturbed_at() const { return disturbed_at_; }

 private:
  void follow(const std::vector<PlannedRelay>& planned);
  void hear(const Heard<wire::RelayHeartbeat>& heard, std::map<RelayId, std::uint32_t>& freezes);
  void review(WatchedRelay& relay, std::uint32_t freezes, bool is_feed_full);
  void note_desertion(WatchedRelay& relay) const;
  void judge_starvations(std::vector<Outage> stops);

  const Watcher& watcher_;
  std::map<RelayId, WatchedRelay> relays_;
  std::map<Address, OtherVersion> other_versions_;
  bool is_of_campus_ = false;
  RelayTotals totals_;
  Outage general_starvation_;
  Instant disturbed_at_ = kLongAgo;
};

// Whether they were at about the same time, as far as two servers' words can show.
bool overlap(const Outage& one, const Outage& other);

}  // namespace holdfast::inline service
