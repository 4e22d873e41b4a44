#include "lab/check/losses.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

std::vector<TimeSpan> losses_of(const Watch& watch, RelayId relay, Duration round_trip, LostTo whom) {
  const Evidence& evidence = watch.evidence;
  std::vector<Block> blocks =
      whom == LostTo::kEncoder ? evidence.fleet.blocks_of(relay) : watch.blocks_via(relay);
  std::ranges::copy(evidence.fleet.report_blocks_of(relay), std::back_inserter(blocks));
  for (const Block& block : evidence.fleet.source_blocks()) {
    add_outside(evidence.fleet.with_old_leader(relay), block, blocks);
  }
  const Duration slack = kJoinedBlocks + round_trip - 1us;
  std::vector<TimeSpan> losses;
  for (Block& block : blocks) {
    const FaultNote& fault = *block.fault;
    if (fault.kind == FaultKind::kKill && fault.target == FaultTarget::kRelay && RelayId{fault.id} == relay) {
      // A process that is killed while paused has written nothing since the pause began.
      TimeSpan loss = block.span;
      for (const FaultNote* other : evidence.world.faults_of(relay)) {
        if (other->kind == FaultKind::kPause && other->until > fault.from) {
          loss.from = std::min(loss.from, other->from);
        }
      }
      losses.push_back(loss);
    }
    block.span.until += slack;
  }
  const SpanSet joined = spans_of(blocks);
  for (const TimeSpan& span : joined.spans()) {
    if (length(span) - slack >= kLease) {
      losses.push_back({span.from, span.until - slack});
    }
  }
  return losses;
}

}  // namespace

std::vector<TimeSpan> counting_losses(const Watch& watch, LostTo whom) {
  std::map<std::pair<RelayId, Duration>, std::vector<TimeSpan>> known;
  std::map<RelayId, std::vector<TimeSpan>> by_relay;
  // The membership is lost at once, but the viewer may take a lease to learn that it needs a key.
  const Duration unnoticed = whom == LostTo::kEncoder ? Duration{} : kLease;
  for (const Membership* membership : watch.memberships) {
    const Session& session = *membership->session;
    const Duration round_trip = watch.evidence.world.round_trip(session.parent, session.relay);
    const auto [of_relay, is_new] = known.try_emplace({session.relay, round_trip});
    if (is_new) {
      of_relay->second = losses_of(watch, session.relay, round_trip, whom);
    }
    for (const TimeSpan& loss : of_relay->second) {
      if (meets(loss, {membership->span.from, membership->span.until + kSameMoment})) {
        // A key from before this membership cannot be the one that its loss demands.
        const TrueTime from = std::max(loss.from, membership->span.from);
        by_relay[session.relay].push_back(
            {from, std::max(from + 1us, std::min(loss.until, membership->span.until + unnoticed))});
      }
    }
  }
  std::vector<TimeSpan> losses;
  for (auto& [relay, spans] : by_relay) {
    std::ranges::copy(SpanSet(std::move(spans)).spans(), std::back_inserter(losses));
  }
  return losses;
}

}  // namespace holdfast::inline lab::check
