#include "control/steering/host_roll.h"

#include <utility>

#include "control/bulletin/control_key.h"
#include "core/fleet/key_vote.h"

namespace holdfast::inline control {
namespace {

// When nobody at all is heard for so long, the fault is this host's.
constexpr Duration kDeafAfter = 2s;
// A busy host or a full link can hold up every report by so much.
constexpr std::uint64_t kLastingDelayMs = 2000;
constexpr Duration kPastAKey = 2 * kConsentLife + kKeySpacing;
// It may have restarted since it was last heard, and clocks drift.
constexpr Duration kPastTrust = kVoterTrustedFor + kPastAKey + kDeafAfter;

bool is_relay_or_agent(HostId id) {
  return id.kind == HostKind::kRelay || id.kind == HostKind::kAgent;
}

}  // namespace

std::string HeardHost::fault() const {
  if (takes_no_plan) return kTakesNoPlan;
  if (!report.fault.empty() || unrecorded.empty()) return report.fault;
  return "It writes nothing of a live lecture. Check that UDP passes between it and the relays.";
}

const HeardHost& heard_of(const HeardHosts& hosts, HostId id) {
  static const HeardHost forgotten{.silence = Duration::max()};
  const auto found = hosts.find(id);
  return found == hosts.end() ? forgotten : found->second;
}

bool is_kept_beyond(const std::string& machine, std::uint64_t revision, const HeardHosts& hosts) {
  bool is_kept = false;
  bool could_be_kept_elsewhere = false;
  for (const auto& [id, host] : hosts) {
    const bool is_elsewhere = !host.machine().empty() && host.machine() != machine;
    if (is_elsewhere && host.report.kept >= revision) return true;
    is_kept = is_kept || host.report.kept >= revision;
    if (is_elsewhere && !host.is_retired && !host.takes_no_plan) could_be_kept_elsewhere = true;
  }
  return is_kept && !could_be_kept_elsewhere;
}

std::uint64_t HostRoll::Entry::kept_for(Instant now, Duration time) const {
  const auto later = kept_since.upper_bound(now - time);
  return later == kept_since.begin() || now - heard_at >= kDeafAfter ? 0 : std::prev(later)->second;
}

void HostRoll::Entry::note_progress(Instant now, const HostReport& next, std::uint64_t posted) {
  const bool goes_on = next.life == report.life && now - heard_at < kHostLostAfter;
  const bool stays_behind = goes_on && next.revision < posted && next.revision == report.revision;
  behind_since = stays_behind ? std::min(behind_since, now) : kNever;
  const std::map<LectureId, Instant> before = std::exchange(live_since, {});
  for (const EncoderReport& encoder : next.encoders) {
    if (!encoder.has_source) continue;
    live_since[encoder.lecture] =
        goes_on && before.contains(encoder.lecture) ? before.at(encoder.lecture) : now;
  }
}

// A report that has waited on its way looks like a clock that was set back, until a prompt one follows.
// A clock that really is a little slow is followed too, since each step is rounded down.
void HostRoll::Entry::allow_for_delay(Instant now, HostReport& next) {
  if (report.clock_ms == 0 || next.clock_ms == 0) return;
  const std::uint64_t expected = report.clock_ms + static_cast<std::uint64_t>((now - heard_at) / 1ms);
  const bool is_behind = next.life == report.life && next.clock_ms + kLastingDelayMs < expected;
  if (next.life == report.life && !is_behind) next.clock_ms = std::max(next.clock_ms, expected);
  if (!is_behind || now - heard_at > 2 * kHostReportPeriod) clock_behind_since = kNever;
  if (!is_behind) return;
  clock_behind_since = std::min(clock_behind_since, now);
  if (now - clock_behind_since < kDeafAfter) next.clock_ms = expected;
}

void HostRoll::note_clock(Instant now, const HostReport& report, Entry& entry) const {
  if (report.has_campus_time) {
    entry.leapt = {};
  } else if (entry.report.clock_ms != 0) {
    const Duration leap =
        static_cast<std::int64_t>(report.clock_ms - entry.report.clock_ms) * 1ms - (now - entry.heard_at);
    if (abs(leap) > kDeafAfter) entry.leapt += leap;
  } else if (expected_epoch_) {
    const std::chrono::sys_time<Duration> clock(std::chrono::milliseconds(report.clock_ms));
    entry.leapt = std::max(Duration{}, clock - (*expected_epoch_ + (now - Instant{})));
  }
}

std::string HostRoll::machine_at(const std::string& origin) const {
  if (origin.empty() || origin == own_machine_) return origin;
  for (const auto& [id, entry] : entries_) {
    if (entry.origin == origin && !entry.report.offer.machine.empty()) return entry.report.offer.machine;
  }
  return origin;
}

bool HostRoll::hear(Instant now, HostReport report, const std::string& origin) {
  if (entries_.size() >= kMaxHosts && !entries_.contains(report.offer.id)) {
    const auto is_gone = [&](const auto& each) { return now - each.second.heard_at > 1min; };
    if (std::erase_if(entries_, is_gone) == 0) return false;
  }
  to_any_.hear(now);
  if (is_relay_or_agent(report.offer.id)) to_relays_and_agents_.hear(now);
  if (is_elsewhere(report.offer)) to_other_machines_.hear(now);
  Entry& entry = entries_[report.offer.id];
  if (report.life != entry.report.life) {
    // The older of two is passed over while the other is heard, or the bulletin would change with each
    // report.
    if (report.life == entry.former_life && now - entry.heard_at < kDeafAfter) {
      entry.twin_heard_at = now;
      return true;
    }
    entry.former_life = entry.report.life;
    entry.kept_since.clear();
  }
  if (entry.kept_since.empty() || report.kept != entry.report.kept) entry.kept_since[now] = report.kept;
  if (const auto later = entry.kept_since.upper_bound(now - kPastTrust); later != entry.kept_since.begin())
    entry.kept_since.erase(entry.kept_since.begin(), std::prev(later));
  entry.allow_for_delay(now, report);
  note_clock(now, report, entry);
  entry.origin = origin;
  if (report.offer.machine.empty()) entry.presumed_machine = machine_at(origin);
  entry.note_progress(now, report, posted_);
  entry.report = std::move(report);
  entry.heard_at = now;
  return true;
}

std::set<LectureId> HostRoll::long_live(Instant now) const {
  std::set<LectureId> lectures;
  for (const auto& [id, entry] : entries_) {
    for (const auto& [lecture, since] : entry.live_since) {
      if (now - entry.heard_at < kHostLostAfter && entry.heard_at - since >= kUnwrittenAfter)
        lectures.insert(lecture);
    }
  }
  return lectures;
}

HeardHosts HostRoll::hosts(Instant now, const Bulletin& bulletin) const {
  const std::set<LectureId> live = long_live(now);
  HeardHosts hosts;
  for (const auto& [id, listed] : bulletin.hosts)
    hosts[id] = {{listed.offer}, now - started_at_, false, listed.is_retired};
  for (const auto& [id, entry] : entries_) {
    if (!hosts.contains(id) && now - entry.heard_at >= kHostLostAfter) continue;
    const auto retired = bulletin.retired_lives.find(id);
    HeardHost& host = hosts[id];
    if (!bulletin.hosts.contains(id) && retired != bulletin.retired_lives.end() &&
        retired->second == entry.report.life)
      host.is_retired = true;
    host = {entry.report,
            now - entry.heard_at,
            true,
            host.is_retired,
            entry.twin_heard_at > now - kDeafAfter,
            entry.kept_for(now, kPastAKey),
            entry.kept_for(now, kPastTrust),
            entry.behind_since <= entry.heard_at - kHostLostAfter};
    host.leapt = entry.leapt;
    host.presumed_machine = entry.presumed_machine;
    for (const LectureId lecture : entry.report.unwritten) {
      const auto open = bulletin.lectures.find(lecture);
      if (live.contains(lecture) && open != bulletin.lectures.end() && open->second.booking.record)
        host.unrecorded.insert(lecture);
    }
  }
  return hosts;
}

void HostRoll::Listening::hear(Instant now) {
  if (last_heard_at <= now - kDeafAfter) since = now;
  last_heard_at = now;
}

// One other machine may well be down. An ingest host or a recorder often shares this one's.
const HostRoll::Listening& HostRoll::listening_for(const Bulletin& bulletin) const {
  std::set<std::string_view> others;
  bool has_relay_or_agent = false;
  for (const auto& [id, host] : bulletin.hosts) {
    if (host.is_retired) continue;
    if (is_elsewhere(host.offer)) others.insert(host.offer.machine);
    has_relay_or_agent = has_relay_or_agent || is_relay_or_agent(id);
  }
  if (others.size() > 1) return to_other_machines_;
  return has_relay_or_agent ? to_relays_and_agents_ : to_any_;
}

bool HostRoll::knows_enough(Instant now, const Bulletin& bulletin) const {
  const Listening& listening = listening_for(bulletin);
  if (listening.last_heard_at <= now - kDeafAfter) return false;
  if (now - listening.since >= kHostLostAfter) return true;
  const auto is_heard = [&](const auto& listed) {
    const auto entry = entries_.find(listed.first);
    return entry != entries_.end() && entry->second.heard_at >= listening.since;
  };
  const auto is_ahead = [&](const auto& each) { return each.second.report.revision > bulletin.revision; };
  return now - listening.since >= 2 * kHostReportPeriod && std::ranges::all_of(bulletin.hosts, is_heard) &&
         std::ranges::none_of(entries_, is_ahead);
}

}  // namespace holdfast::inline control
