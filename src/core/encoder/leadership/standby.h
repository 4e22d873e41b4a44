#pragma once

#include <optional>

#include "core/encoder/leadership/election.h"
#include "core/encoder/leadership/inputs.h"
#include "core/encoder/leadership/spine_fetcher.h"

namespace holdfast::inline core {

// An encoder that does not lead: a standby, or a lone one that has just started. It keeps up with the stream,
// and puts what the relays say to the election.
class Standby {
 public:
  Standby(Instant now, const EncoderConfig& config, Random random, const Roster& roster, FrameCache& cache,
          Replica& replica, Source& source, ServerPort& port);

  // Returns false if the message is not from the relay that feeds it.
  bool on_message(Instant now, const Address& from, const Envelope& envelope) {
    return fetcher_.on_message(now, from, envelope);
  }
  // Gives something when this encoder should lead.
  std::optional<Inheritance> poll(Instant now, const Inputs& inputs, bool holds_slot, bool is_source_idle,
                                  Succession succession);
  [[nodiscard]] Instant deadline() const;

  [[nodiscard]] bool hears_of_leader() const { return survey_.witnesses > 0 && leaderless_since_ == kNever; }
  // Most of the relays that it hears need a leader.
  [[nodiscard]] bool is_called_for() const { return leaderless_since_ != kNever; }
  [[nodiscard]] Instant shown_until() const { return fetcher_.shown_until(); }
  [[nodiscard]] bool was_ready_lately(Instant now) const { return fetcher_.was_ready_lately(now); }
  [[nodiscard]] bool hears_enough_to_be_elected() const {
    return survey_.heard > 0 && is_most_of(survey_.fleet, survey_.heard, candidate_);
  }
  // And it has heard them for long enough that their votes count.
  [[nodiscard]] bool has_enough_witnesses() const {
    return survey_.witnesses > 0 && is_most_of(survey_.fleet, survey_.witnesses, candidate_);
  }
  // It could take over now, with no key that would not be needed anyway.
  [[nodiscard]] bool has_picture() const { return candidate_.is_up_to_date || !candidate_.knows_of_picture; }

 private:
  void take_survey(Instant now, const wire::Merit& own);
  [[nodiscard]] bool is_as_late(const wire::Progress& relay, const wire::Merit& own) const;
  [[nodiscard]] bool is_witness(Instant now, const Child& child) const;
  [[nodiscard]] bool may_have_lost_source(Instant now, Instant heard_until) const;
  Spells time_spells(Instant now);

  const EncoderConfig& config_;
  const Roster& roster_;
  SpineFetcher fetcher_;
  Survey survey_;
  Candidate candidate_;
  Instant starved_from_ = kLongAgo;  // the last that any starved relay heard of the leader
  Instant won_at_ = kNever;
  Instant leaderless_since_ = kNever;
  Instant polled_at_ = kLongAgo;
  Instant began_at_;
};

}  // namespace holdfast::inline core
