#pragma once

#include "control/bulletin/bulletin.h"

namespace holdfast::inline control {

// A host that is silent for so long gives up its work.
inline constexpr Duration kHostLostAfter = 5s;

struct HeardHost {
  HostReport report;  // only the offer, if it has not reported since this control host started
  Duration silence{};
  bool has_reported = true;
  bool is_retired = false;
  bool has_twin = false;  // two processes report under its id
  // The newest revision that it has kept, with no restart, for so long that a key of an earlier one is old,
  // and for so long that no encoder trusts it for an earlier one. Both are 0 unless it has just been heard.
  std::uint64_t kept_past_a_key = 0;
  std::uint64_t kept_past_trust = 0;

  [[nodiscard]] bool is_lost() const { return silence >= kHostLostAfter; }
};
using HeardHosts = std::map<HostId, HeardHost>;

// One that is not among them has been silent for ever.
const HeardHost& heard_of(const HeardHosts& hosts, HostId id);

// What one control host has heard from the others. It does no I/O.
class HostRoll {
 public:
  explicit HostRoll(Instant now) : started_at_(now) {}

  // False if it would be one host too many.
  bool hear(Instant now, HostReport report);
  // Those of the bulletin, and newcomers.
  [[nodiscard]] HeardHosts hosts(Instant now, const Bulletin& bulletin) const;
  // Whether a silence is the host's own, and no host has a newer bulletin to hand in. Neither is known just
  // after this control host has started, stood still or been cut off.
  [[nodiscard]] bool knows_enough(Instant now, const Bulletin& bulletin) const;

 private:
  struct Entry {
    HostReport report;
    Instant heard_at;
    std::uint64_t former_life = 0;
    Instant twin_heard_at = kLongAgo;
    std::map<Instant, std::uint64_t> kept_since;

    [[nodiscard]] std::uint64_t kept_for(Instant now, Duration time) const;
  };

  Instant started_at_;
  Instant last_heard_at_ = kLongAgo;
  Instant listening_since_ = kNever;
  std::map<HostId, Entry> entries_;
};

}  // namespace holdfast::inline control
