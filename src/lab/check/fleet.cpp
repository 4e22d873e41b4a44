#include "lab/check/fleet.h"

#include <stdexcept>

#include "lab/check/paths.h"

namespace holdfast::inline lab::check {
namespace {

// A live relay writes many events a second.
constexpr Duration kSilenceOfDeath = 1s;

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
  for (auto& [id, session] : log.sessions) {
    session.died = died;
    session.ended = std::min(session.ended, died);
  }
  for (Feed& feed : log.feeds) {
    feed.span.until = std::min(feed.span.until, died);
  }
  for (auto& [viewer, trace] : log.traces) {
    trace.relay_died = died;
    for (Membership& membership : trace.memberships) {
      membership.span.until = std::min(membership.span.until, died);
    }
  }
}

void link_sessions(ScannedLog& log) {
  std::vector<Session*> newest_first;
  for (auto& [id, session] : log.sessions) {
    newest_first.push_back(&session);
  }
  std::ranges::sort(newest_first, std::greater(), &Session::attached);
  TrueTime heard = kForever;
  auto later = newest_first.begin();
  for (Session* session : newest_first) {
    for (; (*later)->attached > session->attached; ++later) {
      heard = std::min(heard, (*later)->heard.from);
    }
    session->heard_again = heard;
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
        sessions_[id].push_back(&session);
      }
      for (const auto& [key, use] : log.keys) {
        keys_[key].add(use);
      }
    }
  }
  if (sessions_.empty() && !world.is_described()) {
    throw std::runtime_error("the relays' records are missing or empty");
  }
  for (auto& [id, relay] : relays_) {
    std::ranges::stable_sort(relay.sessions, {}, &Session::attached);
    close_dead_logs(relay);
  }
  std::vector<TimeSpan> memberships;
  for (const ScannedLog& log : logs) {
    take_parents_word(log);
    for (const auto& [viewer, trace] : log.traces) {
      for (const Membership& membership : trace.memberships) {
        memberships.push_back(membership.span);
      }
    }
  }
  populated_ = SpanSet(std::move(memberships));
  for (ScannedLog& log : logs) {
    link_sessions(log);
  }
  source_blocks_ = trace_blocks(world, stream, relays_);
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

const std::vector<Block>& Fleet::report_blocks_of(RelayId relay) const {
  const auto found = relays_.find(relay);
  return found == relays_.end() ? blocks_of(relay) : found->second.report_blocks;
}

const SpanSet& Fleet::with_old_leader(RelayId relay) const {
  static const SpanSet never;
  const auto found = relays_.find(relay);
  return found == relays_.end() ? never : found->second.with_old_leader;
}

TrueTime Fleet::accepted_at(const Key& key) const {
  if (key.log->version == 1) {  // which does not say what the relays accepted
    return key.made;
  }
  const auto found = keys_.find({key.frame, key.is_join_key});
  const KeyUse use = found == keys_.end() ? KeyUse{} : found->second;
  return use.accepted == kForever ? use.sent : use.accepted;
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

Session* Fleet::find_session(SessionId id, TrueTime at) const {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) {
    return nullptr;
  }
  const auto next = std::ranges::upper_bound(found->second, at + clock_error_, {}, &Session::attached);
  return next == found->second.begin() ? *next : *std::prev(next);
}

void Fleet::take_parents_word(const ScannedLog& parent) {
  for (const ParentEvent& event : parent.as_parent) {
    Session* session = find_session(event.session, event.at);
    if (session == nullptr) {
      continue;
    }
    if (parent.owner.role == NodeRole::kEncoder && session->parent == kRoot) {
      session->parent = encoder_id(parent.owner.encoder);
    }
    if (event.kind == EventKind::kSessionEnded) {
      session->ended = std::min(session->ended, event.at);
    } else if (event.kind == EventKind::kReportHeard) {
      session->heard = {std::min(session->heard.from, event.at), std::max(session->heard.until, event.at)};
      if (const auto report = session->reports.find(event.report); report != session->reports.end()) {
        report->second.heard = std::min(report->second.heard, event.at);
      }
    }
  }
}

void Fleet::follow(const std::vector<Citation>& cited, const Descent& descent, Findings& findings) {
  for (const Citation& citation : cited) {
    Session* session = nullptr;
    if (const auto found = sessions_.find(citation.session); found != sessions_.end()) {
      for (Session* use : found->second) {
        const auto sent = use->reports.find(citation.report);
        session = sent != use->reports.end() && sent->second.at <= descent.at + clock_error_ ? use : session;
      }
    }
    if (session == nullptr || descent.depth == kMaxDepth) {
      findings.add(Rule::kNotCommon, descent.at,
                   "a declaration cites report {} of session {:016x}, which no relay had sent",
                   citation.report, raw(citation.session));
      continue;
    }
    const SentReport& report = session->reports[citation.report];
    Descent below = descent;
    below.round_trip += world_.round_trip(descent.parent, session->relay);
    below.parent = session->relay;
    ++below.depth;
    session->countings.push_back({descent.declaration, &report, below.round_trip});
    follow(report.cited, below, findings);
  }
}

}  // namespace holdfast::inline lab::check
