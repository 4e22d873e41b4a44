#include "lab/check/occupancy.h"

#include <set>

namespace holdfast::inline lab::check {
namespace {

// Whole numbers, so that the order of adding cannot matter.
constexpr std::int64_t kSharesPerSeat = 1'000'000;

// While it is admitted, and from the first to the last piece that it is sent without that in each second.
SpanSet presence(const Trace& trace) {
  std::vector<TimeSpan> spans;
  bool is_admitted = false;
  TrueTime last_unadmitted = -kForever;
  for (const Step& step : trace.steps) {
    if (step.kind == EventKind::kAdmitted && !is_admitted) {
      spans.push_back({step.at, trace.relay_died});
      is_admitted = true;
    } else if (step.kind == EventKind::kReleased && is_admitted) {
      spans.back().until = step.at;
      is_admitted = false;
      last_unadmitted = -kForever;
    } else if (step.kind == EventKind::kSent && !is_admitted) {
      spans.push_back({step.at - last_unadmitted < 1s ? last_unadmitted : step.at, step.at});
      last_unadmitted = step.at;
    }
  }
  return SpanSet(std::move(spans));
}

std::uint64_t bytes_in(const Trace& trace, std::int64_t second) {
  const auto found = std::ranges::lower_bound(trace.bytes_by_second, std::pair(second, std::uint64_t{0}));
  return found != trace.bytes_by_second.end() && found->first == second ? found->second : 0;
}

}  // namespace

void Occupancy::add(const Life& life) {
  std::vector<SpanSet> present;
  std::set<TrueTime> edges;
  for (const Trace* trace : life.at_relays) {
    for (const TimeSpan& span : present.emplace_back(presence(*trace)).spans()) {
      edges.insert({span.from, span.until});
    }
    if (life.at_relays.size() > 1) {
      for (const auto& [second, bytes] : trace->bytes_by_second) {
        edges.insert({second * 1s, (second + 1) * 1s});
      }
    }
  }
  for (auto edge = edges.begin(); edge != edges.end() && std::next(edge) != edges.end(); ++edge) {
    std::vector<const Trace*> relays;
    for (std::size_t index = 0; index < present.size(); ++index) {
      if (present[index].contains(*edge)) {
        relays.push_back(life.at_relays[index]);
      }
    }
    take_seat(relays, {*edge, *std::next(edge)});
  }
}

void Occupancy::take_seat(const std::vector<const Trace*>& relays, TimeSpan span) {
  std::uint64_t total = 0;
  for (const Trace* trace : relays) {
    total += bytes_in(*trace, span.from / 1s);
  }
  for (const Trace* trace : relays) {
    const auto shares =
        static_cast<std::int64_t>(total == 0 ? kSharesPerSeat / relays.size()
                                             : kSharesPerSeat * bytes_in(*trace, span.from / 1s) / total);
    std::vector<Change>& changes = changes_[trace->relay];
    if (!changes.empty() && changes.back().at == span.from && changes.back().shares == -shares) {
      changes.back().at = span.until;
    } else if (shares != 0) {
      changes.insert(changes.end(), {{span.from, shares}, {span.until, -shares}});
    }
  }
}

void Occupancy::merge(const Occupancy& other) {
  for (const auto& [relay, changes] : other.changes_) {
    changes_[relay].insert(changes_[relay].end(), changes.begin(), changes.end());
  }
}

std::map<TrueTime, std::int64_t> Occupancy::net_of(const std::vector<Change>& changes) {
  std::map<TrueTime, std::int64_t> net;
  for (const Change& change : changes) net[change.at] += change.shares;
  return net;
}

std::map<TrueTime, double> Occupancy::changes_at(RelayId relay) const {
  std::map<TrueTime, double> seats;
  if (!changes_.contains(relay)) return seats;
  for (const auto& [at, shares] : net_of(changes_.at(relay)))
    seats[at] = static_cast<double>(shares) / kSharesPerSeat;
  return seats;
}

void Occupancy::judge(const World& world, Findings& findings) const {
  for (const auto& [relay, changes] : changes_) {
    const auto note = world.relays.find(relay);
    std::int64_t taken = 0;
    for (const auto& [at, shares] : net_of(changes)) {
      taken += shares;
      if (shares > 0 && note != world.relays.end() && taken > note->second->max_viewers * kSharesPerSeat) {
        findings.add(Rule::kMaxViewers, at, "relay {} seated {:g} viewers, over its max_viewers of {}",
                     raw(relay), static_cast<double>(taken) / kSharesPerSeat, note->second->max_viewers);
      }
    }
  }
}

}  // namespace holdfast::inline lab::check
