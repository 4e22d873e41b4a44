// Relays choose who leads, and an encoder leads while relays need it.
//
// A relay stays with its run while that delivers frames, unless it hears a live one of greater standing. An
// encoder starts to lead when most relays that it hears need a leader, or most of the fleet votes for it, and
// stops when a rival serves them all. Terms only order the runs for viewers, who never go back to an earlier
// one. So a leader whom someone cannot follow takes a new term, and goes on from its own picture.
// The encoder's side of this is in encoder/leadership/election.h and rivalry.h.
#pragma once

#include <tuple>

#include "core/fleet/timing.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// Each is a StreamStatus or a Progress.
bool outranks(const auto& one, const auto& other) {
  if (have_same_encoder(one.run, other.run)) return one.run.term > other.run.term;
  return std::tie(one.standing, one.run.term, one.run.epoch) >
         std::tie(other.standing, other.run.term, other.run.epoch);
}

inline bool is_starved(const wire::Progress& relay) {
  return relay.silence >= kStarvedAfter;
}

// `index` is that of the encoder that asks.
inline bool is_fed_by_other_encoder(const wire::Progress& relay, std::uint32_t index) {
  return relay.run != Run{} && !is_starved(relay) && slot_of(relay.run.term) != index;
}

// `own` is that of the encoder that asks.
inline bool needs_leader(const wire::Progress& relay, const wire::Merit& own) {
  return is_starved(relay) || relay.cut_off || own > relay.standing.merit;
}

// Such a relay would follow an elected leader, and no other.
inline bool wants_better_leader(const wire::Progress& relay, const wire::Merit& own) {
  return relay.underfed && own == relay.standing.merit;
}

}  // namespace holdfast::inline core
