#pragma once

#include <set>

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
  bool takes_no_plan = false;  // it reports, and has kept to an old bulletin for kHostLostAfter
  // The lectures of which a recorder writes nothing, though their encoders have had a source for as long.
  std::set<LectureId> unrecorded;
  Duration leapt{};              // by how much its clock has been seen to be set forward
  std::string presumed_machine;  // of one of release 0.6.0, whose offer names none

  // Empty if it is not known.
  [[nodiscard]] const std::string& machine() const {
    return report.offer.machine.empty() ? presumed_machine : report.offer.machine;
  }
  [[nodiscard]] bool is_lost() const { return silence >= kHostLostAfter; }
  // Why it gets no new work while another host can take that, in a sentence. Empty if it is well.
  [[nodiscard]] std::string fault() const;
};
using HeardHosts = std::map<HostId, HeardHost>;

// One that is not among them has been silent for ever.
const HeardHost& heard_of(const HeardHosts& hosts, HostId id);
// Whether a bulletin would outlast the loss of `machine`, or of its database if the campus has no other.
bool is_kept_beyond(const std::string& machine, std::uint64_t revision, const HeardHosts& hosts);

// What one control host has heard from the others. It does no I/O.
class HostRoll {
 public:
  explicit HostRoll(Instant now, std::string own_machine = "")
      : started_at_(now), own_machine_(std::move(own_machine)) {}

  // False if it would be one host too many. `origin` is this machine's name, or else the sender's IP address.
  bool hear(Instant now, HostReport report, const std::string& origin = "");
  // A clock that is ahead of this time when it is first heard counts as having leapt.
  void expect_time(Instant now, sys_seconds time) { expected_epoch_ = time - (now - Instant{}); }
  // The revision that each report is answered with from now on.
  void note_posted(std::uint64_t revision) { posted_ = revision; }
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
    Duration leapt{};
    Instant clock_behind_since = kNever;
    std::string origin;
    std::string presumed_machine;
    Instant behind_since = kNever;
    std::map<LectureId, Instant> live_since;  // of an agent's encoders

    void allow_for_delay(Instant now, HostReport& next);
    void note_progress(Instant now, const HostReport& next, std::uint64_t posted);
    [[nodiscard]] std::uint64_t kept_for(Instant now, Duration time) const;
  };

  [[nodiscard]] std::set<LectureId> long_live(Instant now) const;
  void note_clock(Instant now, const HostReport& report, Entry& entry) const;
  [[nodiscard]] std::string machine_at(const std::string& origin) const;

  struct Listening {
    Instant last_heard_at = kLongAgo;
    Instant since = kNever;

    void hear(Instant now);
  };

  // To the hosts whose reports show that this one is not cut off.
  [[nodiscard]] const Listening& listening_for(const Bulletin& bulletin) const;
  [[nodiscard]] bool is_elsewhere(const HostOffer& offer) const {
    return !offer.machine.empty() && offer.machine != own_machine_;
  }

  Instant started_at_;
  std::string own_machine_;
  std::optional<std::chrono::sys_time<Duration>> expected_epoch_;  // the time at Instant{}
  std::uint64_t posted_ = 0;
  Listening to_any_;
  Listening to_relays_and_agents_;
  Listening to_other_machines_;
  std::map<HostId, Entry> entries_;
};

}  // namespace holdfast::inline control
