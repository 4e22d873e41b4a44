#include "core/encoder/leadership/rivalry.h"

#include "core/fleet/leadership.h"

namespace holdfast::inline core {
namespace {

bool is_served_by_rival(const wire::Progress& relay, const Run& own, const wire::Merit& merit) {
  return !have_same_encoder(relay.run, own) && !needs_leader(relay, merit);
}

}  // namespace

wire::Standing audience_of(Instant now, const Children& children, const Run& own) {
  wire::Standing sum;
  for (const auto& child : children.list()) {
    if (!child->is_counted() || !child->is_heard(now) || !have_same_encoder(child->progress()->run, own))
      continue;
    const Load& load = child->report()->load;
    sum.viewers += load.members + load.guests;
    sum.relays += load.relays;
  }
  return sum;
}

bool is_needless(Instant now, const Children& children, const Run& own, const wire::Merit& merit) {
  bool hears_any = false;
  for (const auto& child : children.list()) {
    if (!child->is_heard(now)) continue;
    const wire::Progress& relay = *child->progress();
    // A new term would go on from a picture that none of its viewers holds.
    const bool is_on_later_line = relay.run.epoch == own.epoch && term_of(relay.newest_spine) > own.term;
    if (!is_served_by_rival(relay, own, merit) && !is_on_later_line) return false;
    hears_any = true;
  }
  return hears_any;
}

Address pick_bridge(Instant now, const Children& children, const wire::StreamStatus& own, Random& random) {
  Address bridge;
  std::uint64_t seen = 0;
  for (const auto& child : children.list()) {
    if (!child->is_heard(now) || !is_served_by_rival(*child->progress(), own.run, {})) continue;
    if (outranks(*child->progress(), own) && random.below(++seen) == 0) bridge = child->address();
  }
  return bridge;
}

}  // namespace holdfast::inline core
