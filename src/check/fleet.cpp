#include "check/fleet.h"

#include <stdexcept>

namespace holdfast::check {
namespace {

// Stale parents can form a loop.
constexpr int kMaxDepth = 16;
// A live relay writes many events a second.
constexpr Duration kSilenceOfDeath = 1s;

bool has_peer(const FaultNote& fault, RelayId server) {
  return fault.kind == FaultKind::kPartition && std::ranges::count(fault.peer_servers, server) != 0;
}

// A relay lives from its last event until the kill or pause that the lab noted, if there is one soon after.
TrueTime time_of_death(const ScannedLog& log, const Faults& faults) {
  TrueTime killed = kForever;
  for (const FaultNote* fault : faults) {
    if ((fault->kind == FaultKind::kKill || fault->kind == FaultKind::kPause) &&
        fault->until > log.written.until) {
      killed = std::min(killed, std::max(fault->from, log.written.until));
    }
  }
  return killed - log.written.until < kSilenceOfDeath ? killed : log.written.until;
}

void close_log(ScannedLog& log, TrueTime died) {
  int seats = 0;
  for (const SeatChange& seat : log.seat_changes) {
    seats += seat.change;
  }
  log.seat_changes.push_back({died, -seats});
  for (auto& [id, session] : log.sessions) {
    session.died = died;
    session.ended = std::min(session.ended, died);
  }
  for (auto& [viewer, trace] : log.traces) {
    for (Membership& membership : trace.memberships) {
      membership.span.until = std::min(membership.span.until, died);
    }
  }
}

}  // namespace

Fleet::Fleet(const World& world, const Stream& stream, std::vector<ScannedLog>& logs, Duration clock_error,
             Findings& findings)
    : world_(world), clock_error_(clock_error) {
  for (ScannedLog& log : logs) {
    if (log.owner.role == NodeRole::kRelay) {
      RelayHistory& relay = relays_[log.owner.relay];
      relay.logs.push_back(&log);
      for (auto& [id, session] : log.sessions) {
        relay.sessions.push_back(&session);
        sessions_[id] = &session;
      }
    }
  }
  if (sessions_.empty() && !world.is_described()) {
    throw std::runtime_error("the relays' records are missing or empty");
  }
  for (const auto& [id, note] : world.relays) {
    if (!relays_.contains(id)) {
      throw std::runtime_error(fmt::format("the records of relay {} are missing", raw(id)));
    }
  }
  end_sessions(stream.session_ends);
  for (auto& [id, relay] : relays_) {
    std::ranges::stable_sort(relay.sessions, {}, &Session::attached);
    close_dead_logs(relay);
  }
  std::vector<TimeSpan> memberships;
  for (const ScannedLog& log : logs) {
    end_sessions(log.session_ends);
    for (const auto& [viewer, trace] : log.traces) {
      for (const Membership& membership : trace.memberships) {
        memberships.push_back(membership.span);
      }
    }
  }
  populated_ = SpanSet(std::move(memberships));
  for (auto& [id, relay] : relays_) {
    collect_blocks(id, {-kForever, kForever}, 0, relay.blocks);
  }
  for (std::uint32_t index = 0; index < stream.declarations.size(); ++index) {
    follow(stream.declarations[index].cited, {.declaration = index, .at = stream.declarations[index].at},
           findings);
  }
}

const std::vector<Block>& Fleet::blocks_of(RelayId relay) const {
  static const std::vector<Block> none;
  const auto found = relays_.find(relay);
  return found == relays_.end() ? none : found->second.blocks;
}

void Fleet::close_dead_logs(RelayHistory& relay) {
  for (ScannedLog* log : relay.logs) {
    const bool replaced = std::ranges::any_of(relay.logs, [&](const ScannedLog* other) {
      return other != log && other->events != 0 && other->written.from >= log->written.until;
    });
    if (log->events != 0 &&
        (replaced || log->written.until + kSilenceOfDeath + clock_error_ < world_.run.until)) {
      close_log(*log, time_of_death(*log, world_.faults_of(log->owner.relay)));
    }
  }
}

void Fleet::end_sessions(const std::vector<SessionEnd>& ends) {
  for (const SessionEnd& end : ends) {
    if (const auto found = sessions_.find(end.session); found != sessions_.end()) {
      found->second->ended = std::min(found->second->ended, end.at);
    }
  }
}

// A relay hangs from its last parent until it attaches to another.
void Fleet::collect_blocks(RelayId relay, TimeSpan span, int depth, std::vector<Block>& out) const {
  const auto add = [&](RelayId server, TimeSpan during, auto acts) {
    for (const FaultNote* fault : world_.faults_of(server)) {
      if (meets(span_of(*fault), during) && acts(*fault)) {
        out.push_back({clip(span_of(*fault), during), fault});
      }
    }
  };
  const auto history = relays_.find(relay);
  if (history == relays_.end() || depth == kMaxDepth) {
    return;
  }
  add(relay, span, [](const FaultNote& fault) { return fault.kind != FaultKind::kPartition; });
  const std::vector<const Session*>& sessions = history->second.sessions;
  for (std::size_t next = 0; next <= sessions.size(); ++next) {
    const RelayId parent = next == 0 ? kRoot : sessions[next - 1]->parent;
    const TimeSpan during = clip(span, {next == 0 ? -kForever : sessions[next - 1]->attached,
                                        next == sessions.size() ? kForever : sessions[next]->attached});
    if (during.from < during.until) {
      add(relay, during, [&](const FaultNote& fault) { return has_peer(fault, parent); });
      add(parent, during, [&](const FaultNote& fault) { return has_peer(fault, relay); });
      collect_blocks(parent, during, depth + 1, out);
    }
  }
}

void Fleet::follow(const std::vector<Citation>& cited, const Descent& descent, Findings& findings) {
  for (const Citation& citation : cited) {
    const auto found = sessions_.find(citation.session);
    Session* session = found == sessions_.end() ? nullptr : found->second;
    if (session == nullptr || !session->reports.contains(citation.report) ||
        session->reports[citation.report].at > descent.at + clock_error_ || descent.depth == kMaxDepth) {
      findings.add(Check::kCommon, descent.at,
                   "a declaration cites report {} of session {:016x}, which no relay had sent",
                   citation.report, raw(citation.session));
      continue;
    }
    const SentReport& report = session->reports[citation.report];
    Descent below = descent;
    below.round_trip += world_.round_trip(descent.parent, session->relay);
    below.parent = session->relay;
    ++below.depth;
    session->countings.push_back({descent.declaration, report.view, below.round_trip});
    follow(report.cited, below, findings);
  }
}

}  // namespace holdfast::check
