#pragma once

#include "service/admin/host_watch.h"

namespace holdfast::inline service {

// One relay's state. Its finding's area says whose fault that is.
struct RelayVerdict {
  const WatchedRelay* relay = nullptr;
  std::string_view state;  // one word of those in docs/monitoring.md
  Finding finding;
  Instant since = kLongAgo;  // when the fault began, or ended if it is over
  bool is_missing = false;   // the fleet should have it, and it does not serve
  bool is_over = false;

  [[nodiscard]] bool goes_on() const { return finding.level != Level::kGood && !is_over; }
};

RelayVerdict fault(std::string_view state, Level level, Instant since, std::string text);
RelayVerdict missing(RelayVerdict verdict);
// Of a fault that is over.
RelayVerdict recall(Instant now, const Outage& outage, std::string_view state, std::string_view what,
                    bool is_older = false);

// What is wrong with a host, whichever lectures it carries.
RelayVerdict judge_absence(const HostWatch& hosts, const WatchedRelay& relay);
// These are of a relay that is present. First, what explains any trouble with its streams.
std::optional<RelayVerdict> judge_host(const HostWatch& hosts, const WatchedRelay& relay);
// What lets it serve, and what it went through in the last minute.
std::optional<RelayVerdict> judge_hosts_strain(const HostWatch& hosts, const WatchedRelay& relay);
std::optional<RelayVerdict> judge_past_overload(const HostWatch& hosts, const WatchedRelay& relay);

}  // namespace holdfast::inline service
