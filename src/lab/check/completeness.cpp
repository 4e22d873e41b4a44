#include "lab/check/completeness.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <unordered_set>

#include "lab/check/bounds.h"
#include "service/records/block_recorder.h"

namespace holdfast::inline lab::check {
namespace {

// A busy host starts a process or a viewer late, but not this late.
constexpr Duration kLatestStart = 3s;

// Of those that it outlived for long enough to open a log.
std::ptrdiff_t count_restarts(const World& world, RelayId server) {
  Faults kills = world.faults_of(server);
  std::erase_if(kills, [](const FaultNote* fault) { return fault->kind != FaultKind::kKill; });
  std::set<TrueTime> restarts;
  for (const FaultNote* kill : kills) {
    const auto cuts_short = [&](const FaultNote* next) {
      return next->until > kill->until && next->from - kLatestStart < kill->until;
    };
    if (kill->from > world.run.from && kill->until < world.run.until - kLatestStart &&
        std::ranges::none_of(kills, cuts_short))
      restarts.insert(kill->until);
  }
  return std::ssize(restarts);
}

// A standby may leave no trace in any other log, so only the notes tell of it.
void require_encoders(const World& world, const std::vector<ScannedLog>& logs) {
  for (std::uint32_t index = 0; world.is_described() && index < world.start->encoders; ++index) {
    const auto found = std::ranges::count_if(logs, [&](const ScannedLog& log) {
      return log.owner.role == NodeRole::kEncoder && log.owner.encoder == index;
    });
    if (const auto starts = 1 + count_restarts(world, encoder_id(index)); found < starts) {
      throw std::runtime_error(
          fmt::format("a log of {} is missing: there are {}, and by the notes it started {} times",
                      owner_name({.role = NodeRole::kEncoder, .encoder = index}), found, starts));
    }
  }
}

void require_relays(const World& world, const std::vector<ScannedLog>& logs) {
  std::unordered_set<RelayId> logged;
  for (const ScannedLog& log : logs) {
    if (log.owner.role == NodeRole::kRelay) logged.insert(log.owner.relay);
  }
  // Only some relays carry a named lecture. The sessions show if one of those is missing.
  if (world.lecture != nullptr && !logged.empty()) return;
  for (const auto& [id, note] : world.relays) {
    if (!logged.contains(id))
      throw std::runtime_error(fmt::format("the records of relay {} are missing", raw(id)));
  }
}

// Each start of a server has its own log. Both ends of a session record it before they act on it.
void require_both_ends(const World& world, const std::vector<ScannedLog>& logs) {
  std::unordered_set<SessionId> granted;
  std::unordered_set<SessionId> attached;
  for (const ScannedLog& log : logs) {
    for (const auto& [id, session] : log.sessions) attached.insert(id);
    for (const ParentEvent& event : log.as_parent) {
      if (event.kind == EventKind::kSessionGranted) granted.insert(event.session);
    }
  }
  const auto is_in_run = [&](TrueTime from, TrueTime until) {
    return from <= world.run.until && until >= world.run.from - kRunUp;
  };
  for (const ScannedLog& log : logs) {
    for (const ParentEvent& event : log.as_parent) {
      if (event.kind == EventKind::kReportHeard && is_in_run(event.at, event.at) &&
          granted.contains(event.session) && !attached.contains(event.session)) {
        throw std::runtime_error(
            fmt::format("a relay's log is missing: {} heard reports in session {:016x}, which no log has",
                        owner_name(log.owner), raw(event.session)));
      }
    }
    for (const auto& [id, session] : log.sessions) {
      if (!granted.empty() && !granted.contains(id) &&
          is_in_run(session.attached, std::min(session.ended, log.written.until))) {
        throw std::runtime_error(
            fmt::format("a parent's log is missing: {} attached in session {:016x}, which no log grants",
                        owner_name(log.owner), raw(id)));
      }
    }
  }
}

void require_viewers(const World& world, const std::vector<ScannedLog>& logs) {
  std::unordered_set<ViewerId> logged;
  for (const ScannedLog& log : logs) {
    if (log.owner.role != NodeRole::kViewers) continue;
    for (const auto& [id, trace] : log.traces) logged.insert(id);
  }
  if (!world.numbers.empty() && logged.empty())
    throw std::runtime_error("the viewers' records are missing or empty");
  std::unordered_set<ViewerId> admitted;
  for (const ScannedLog& log : logs) {
    for (const auto& [id, at] : log.admitted) {
      if (at <= world.run.until) admitted.insert(id);
    }
  }
  const bool has_strangers =
      std::ranges::any_of(admitted, [&](ViewerId id) { return !world.numbers.contains(id); });
  for (const auto& [number, viewer] : world.viewers) {
    const auto has_life_in = [&lives = viewer.lives](const std::unordered_set<ViewerId>& ids) {
      return std::ranges::any_of(lives, [&](const LifeNote* life) { return ids.contains(life->viewer); });
    };
    // Its lives are noted on its own host. Without those notes, it is a stranger to the relays.
    const bool is_unnoted =
        viewer.lives.empty() && has_strangers &&
        viewer.note->joins + kLatestStart < std::min(world.run.until, viewer.note->leaves);
    if (is_unnoted || (has_life_in(admitted) && !has_life_in(logged)))
      throw std::runtime_error(fmt::format("the records of viewer {} are missing", number));
  }
}

}  // namespace

TrueTime whole_from(const std::vector<ScannedLog>& logs) {
  std::map<std::string, TrueTime> first_records;
  TrueTime latest{};
  for (const ScannedLog& log : logs) {
    if (log.owner.role == NodeRole::kViewers || log.events == 0) continue;
    TrueTime& first = first_records.try_emplace(owner_name(log.owner), kForever).first->second;
    first = std::min(first, log.written.from);
    latest = std::max(latest, log.earlier_swarm_until);
  }
  for (const auto& [server, first] : first_records) latest = std::max(latest, first);
  return latest + kRunUp;
}

void require_every_log(const World& world, const std::vector<ScannedLog>& logs) {
  require_encoders(world, logs);
  require_relays(world, logs);
  require_both_ends(world, logs);
  require_viewers(world, logs);
}

}  // namespace holdfast::inline lab::check
