#include "lab/check/paths.h"

#include <span>

#include "lab/check/leaders.h"

namespace holdfast::inline lab::check {
namespace {

using Relays = std::map<RelayId, RelayHistory>;

// Of feeds that follow one another, those that meet `span`.
std::span<const Feed> overlapping(const std::vector<Feed>& feeds, TimeSpan span) {
  const auto first =
      std::ranges::upper_bound(feeds, span.from, {}, [](const Feed& feed) { return feed.span.until; });
  return {first,
          std::find_if(first, feeds.end(), [&](const Feed& feed) { return feed.span.from >= span.until; })};
}

// A relay hangs from its last parent until it attaches to another.
std::vector<Feed> counted_parents(const RelayHistory& relay) {
  std::vector<Feed> parents{{kRoot, {-kForever, kForever}}};
  for (const Session* session : relay.sessions) {
    parents.back().span.until = session->attached;
    parents.push_back({session->parent, {session->attached, kForever}});
  }
  return parents;
}

// Likewise it hangs from the last that fed it. Records that name no feeder have only the counted parent.
std::vector<Feed> feeding_parents(const RelayHistory& relay) {
  std::vector<Feed> feeds;
  for (const ScannedLog* log : relay.logs) {
    feeds.insert(feeds.end(), log->feeds.begin(), log->feeds.end());
  }
  if (feeds.empty()) {
    return relay.counted_parents;
  }
  feeds.push_back({kRoot, {-kForever, -kForever}});
  std::ranges::stable_sort(feeds, {}, [](const Feed& feed) { return feed.span.from; });
  Feed* last = feeds.data();
  for (Feed& feed : feeds) {
    last->span.until = std::max(last->span.until, feed.span.from);
    last = feed.span.until >= last->span.until ? &feed : last;
  }
  last->span.until = kForever;
  return feeds;
}

// Its feeds in `span` that do not lead back to a relay `below`. With none, it hangs from its counted parent.
std::vector<Feed> ways_up(const RelayHistory& relay, TimeSpan span, const std::vector<RelayId>& below) {
  std::vector<Feed> ways;
  std::vector<TimeSpan> fed;
  for (const Feed& feed : relay.feeds) {
    if (const TimeSpan during = clip(span, feed.span);
        during.from < during.until && std::ranges::count(below, feed.parent) == 0) {
      ways.push_back({feed.parent, during});
      fed.push_back(during);
    }
  }
  for (const TimeSpan& unfed : SpanSet(std::move(fed)).holes(span)) {
    for (const auto& [parent, counted] : overlapping(relay.counted_parents, unfed)) {
      if (const TimeSpan during = clip(unfed, counted); during.from < during.until) {
        ways.push_back({std::ranges::count(below, parent) == 0 ? parent : kRoot, during});
      }
    }
  }
  return ways;
}

class Tracer {
 public:
  Tracer(const World& world, const Relays& relays, std::vector<Feed> leaders)
      : world_(world), relays_(relays), leaders_(std::move(leaders)) {}

  [[nodiscard]] std::vector<Block> source_blocks() const {
    std::vector<Block> found;
    for (const Feed& leader : leaders_) {
      std::vector<Block> own;
      add_own(leader.parent, leader.span, own);
      found.insert(found.end(), own.begin(), own.end());
      for (const auto& [server, faults] : world_.server_faults) {
        if (is_encoder(server) && server != leader.parent) {
          for (const Block& block : own) {
            add_own(server, block.span, found);
          }
        }
      }
    }
    return found;
  }

  void add_report_blocks(RelayId relay, TimeSpan span, int depth, std::vector<Block>& out) const {
    const auto history = relays_.find(relay);
    if (history == relays_.end() || depth == kMaxDepth) {
      return;
    }
    add_own(relay, span, out);
    for (const Feed& parent : overlapping(history->second.counted_parents, span)) {
      if (const TimeSpan during = clip(span, parent.span); during.from < during.until) {
        add_cuts(parent.parent, relay, during, out);
        add_report_blocks(parent.parent, during, depth + 1, out);
      }
    }
  }

  // Siblings may feed each other, so `below` has the relays that this path has already passed.
  void add_stream_blocks(RelayId relay, TimeSpan span, std::vector<RelayId> below,
                         std::vector<Block>& out) const {
    const auto history = relays_.find(relay);
    if (history == relays_.end() || below.size() == kMaxDepth) {
      return;
    }
    below.push_back(relay);
    add_own(relay, span, out);
    std::vector<Block> on_any;
    std::vector<TimeSpan> open;
    for (const auto& [parent, during] : ways_up(history->second, span, below)) {
      const std::vector<Block> on_this = blocks_through(parent, during, below);
      const std::vector<TimeSpan> holes = spans_of(on_this).holes(during);
      open.insert(open.end(), holes.begin(), holes.end());
      on_any.insert(on_any.end(), on_this.begin(), on_this.end());
    }
    const SpanSet fed(std::move(open));
    for (const Block& block : on_any) {
      add_outside(fed, block, out);
    }
  }

  // A replaced leader's faults still block a relay that carries its stream, or that the new one cannot feed.
  void add_old_leaders_blocks(RelayHistory& relay) const {
    std::vector<TimeSpan> unreached = spans_of(relay.blocks).spans();
    std::ranges::copy(relay.with_old_leader.spans(), std::back_inserter(unreached));
    const SpanSet apart(std::move(unreached));
    for (const TimeSpan& span : apart.spans()) {
      for (const Feed& leader : overlapping(relay.old_leaders, span)) {
        add_own(leader.parent, clip(leader.span, span), relay.blocks);
      }
    }
  }

 private:
  [[nodiscard]] std::vector<Block> blocks_through(RelayId parent, TimeSpan during,
                                                  const std::vector<RelayId>& below) const {
    std::vector<Block> found;
    if (is_encoder(parent)) {
      for (const Feed& leader : overlapping(relays_.at(below.front()).leaders, during)) {
        add_cuts(leader.parent, below.back(), clip(leader.span, during), found);
      }
    } else {
      add_cuts(parent, below.back(), during, found);
      add_stream_blocks(parent, during, below, found);
    }
    return found;
  }

  void add(RelayId server, TimeSpan during, std::vector<Block>& out, auto acts) const {
    for (const FaultNote* fault : world_.faults_of(server)) {
      if (during.from < during.until && meets(span_of(*fault), during) && acts(*fault)) {
        out.push_back({clip(span_of(*fault), during), fault});
      }
    }
  }

  void add_own(RelayId server, TimeSpan during, std::vector<Block>& out) const {
    add(server, during, out, [](const FaultNote& fault) { return fault.kind != FaultKind::kPartition; });
  }

  void add_cuts(RelayId parent, RelayId child, TimeSpan during, std::vector<Block>& out) const {
    add(child, during, out, [&](const FaultNote& fault) { return has_peer(fault, parent); });
    add(parent, during, out, [&](const FaultNote& fault) { return has_peer(fault, child); });
  }

  const World& world_;
  const Relays& relays_;
  std::vector<Feed> leaders_;
};

}  // namespace

std::vector<Block> trace_blocks(const World& world, const Stream& stream, Relays& relays) {
  for (auto& [id, relay] : relays) {
    relay.counted_parents = counted_parents(relay);
    relay.feeds = feeding_parents(relay);
  }
  const Tracer tracer(world, relays, find_leaders(stream, relays));
  // Paths multiply with every spare parent, so they are followed only while some fault acts.
  std::vector<TimeSpan> faulty;
  for (const FaultNote* fault : world.all_server_faults) {
    faulty.push_back({fault->from, fault->until + 1us});
  }
  const SpanSet troubled(std::move(faulty));
  for (auto& [id, relay] : relays) {
    for (const TimeSpan& span : troubled.spans()) {
      tracer.add_stream_blocks(id, span, {}, relay.blocks);
      tracer.add_report_blocks(id, span, 0, relay.report_blocks);
    }
    tracer.add_old_leaders_blocks(relay);
  }
  return tracer.source_blocks();
}

}  // namespace holdfast::inline lab::check
