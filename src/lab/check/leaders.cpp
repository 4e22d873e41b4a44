#include "lab/check/leaders.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

RunUse use_of(const RelayHistory& relay, std::size_t run) {
  RunUse use;
  for (const ScannedLog* log : relay.logs) {
    use.add(log->runs_sent[run]);
  }
  return use;
}

// A relay stays with a replaced leader for as long as it passes on that leader's new frames.
void follow_leaders(const std::vector<Feed>& leaders, const std::vector<std::size_t>& runs,
                    RelayHistory& relay) {
  std::vector<TrueTime> ends(leaders.size());
  TrueTime moved_on = kForever;
  for (std::size_t index = leaders.size(); index-- > 0;) {
    const RunUse use = use_of(relay, runs[index]);
    const TrueTime replaced = leaders[index].span.until;
    ends[index] = replaced < std::min(use.newest_made, moved_on)
                      ? std::min(use.newest_made + kFeedingPause, moved_on)
                      : replaced;
    if (use.first_sent != kForever && replaced < moved_on) {
      relay.old_leaders.push_back({leaders[index].parent, {replaced, moved_on}});
    }
    moved_on = std::min(moved_on, use.first_sent);
  }
  std::ranges::reverse(relay.old_leaders);
  std::vector<TimeSpan> apart;
  TrueTime from = -kForever;
  for (std::size_t index = 0; index < leaders.size(); ++index) {
    const TrueTime until = std::max(from, ends[index]);
    relay.leaders.push_back({leaders[index].parent, {from, until}});
    if (const TrueTime replaced = std::max(from, leaders[index].span.until); replaced < until) {
      apart.push_back({replaced, until});
    }
    from = until;
  }
  relay.with_old_leader = SpanSet(std::move(apart));
}

}  // namespace

// An encoder leads from the first frame of a run that reached a viewer until that of the next such run.
std::vector<Feed> find_leaders(const Stream& stream, std::map<RelayId, RelayHistory>& relays) {
  std::vector<Feed> leaders;
  std::vector<std::size_t> runs;
  for (std::size_t index = 0; index < stream.runs.size(); ++index) {
    if (std::ranges::any_of(
            relays, [&](const auto& entry) { return use_of(entry.second, index).first_sent != kForever; })) {
      const Run& run = stream.runs[index];
      const TrueTime from = leaders.empty()
                                ? -kForever
                                : (leaders.back().span.until = std::max(run.began, leaders.back().span.from));
      leaders.push_back({encoder_id(run.log->owner.encoder), {from, kForever}});
      runs.push_back(index);
    }
  }
  if (leaders.empty()) {
    leaders.push_back({kRoot, {-kForever, kForever}});
  }
  for (auto& [id, relay] : relays) {
    if (runs.empty()) {
      relay.leaders = leaders;
    } else {
      follow_leaders(leaders, runs, relay);
    }
  }
  return leaders;
}

}  // namespace holdfast::inline lab::check
