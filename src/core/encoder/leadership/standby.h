#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "core/encoder/encoder.h"
#include "core/encoder/leadership/inputs.h"
#include "core/encoder/leadership/replica.h"
#include "core/fleet/children.h"
#include "core/fleet/parent_link.h"

namespace holdfast::inline core {

// What an encoder starts its term with.
struct Inheritance {
  Term term{};
  bool is_elected = false;               // by most of the fleet, and not for want of any other leader
  std::optional<SourceTime> source_now;  // none for a new epoch
  std::optional<FrameHeader> picture;    // the spine frame to go on from; without it, a shared key is needed
  std::uint64_t picture_checksum = 0;
  FrameId newest_known{};  // the newest frame that it or a relay has, and when it was captured
  SourceTime newest_captured{};
  SourceTime sent_until{};  // relays have the captures up to this one
  std::uint32_t recent_audience = 0;
};

// An encoder that does not lead: a standby, or a lone one that has just started. It fetches the spine from a
// relay, and judges by what the relays say whether to take over. It never judges by its own view of the
// leader, since it may be the one that is cut off.
class Standby {
 public:
  Standby(Instant now, const EncoderConfig& config, Random random, const Children& children,
          FrameCache& cache, Replica& replica, ServerPort& port);

  // Returns false if the message is not from the relay that feeds it.
  bool on_message(Instant now, const Address& from, const Envelope& envelope);
  // Gives something when this encoder should lead.
  std::optional<Inheritance> poll(Instant now, const Inputs& inputs, bool is_source_idle);
  [[nodiscard]] Instant deadline() const;
  // Gives something for each word of a living leader that plays a recording.
  std::optional<RecordingPlace> take_leaders_place() { return std::exchange(leaders_place_, {}); }

  [[nodiscard]] bool hears_of_leader() const { return survey_.witnesses > 0 && leaderless_since_ == kNever; }
  // It is not ready while each new spine frame is fetched and decoded, which is no news to an operator.
  [[nodiscard]] bool was_ready_lately(Instant now) const { return now - ready_at_ < 500ms; }
  [[nodiscard]] bool hears_enough_to_be_elected() const { return is_most_of(survey_.fleet, survey_.heard); }

 private:
  // The counts are of relays, with each child standing for its subtree.
  struct Survey {
    std::uint64_t heard = 0;
    std::uint64_t witnesses = 0;  // heard for long enough to tell whether there is a leader
    std::uint64_t leaderless = 0;
    std::uint64_t deserted = 0;  // leaderless, and not just for a bad link
    std::uint64_t starved = 0;
    std::uint64_t underfed = 0;
    std::uint64_t ahead = 0;  // of this encoder's picture
    std::uint64_t fleet = 0;
    std::uint32_t recent_audience = 0;
    wire::Progress newest;            // of the run that was heard last
    Instant starved_from = kLongAgo;  // the last that any starved relay heard of the leader
    Term highest_term{};
    const Child* donor = nullptr;  // the best to fetch from; valid during poll()

    // Not their sum, since on a lossy link some relay is always starved for a moment.
    [[nodiscard]] std::uint64_t votes() const { return std::max(deserted, underfed); }
  };

  void on_beacon(Instant now, const wire::Beacon& beacon);
  void choose_run(Instant now);
  void take_survey(Instant now, wire::Input input);
  [[nodiscard]] bool is_witness(Instant now, const Child& child) const;
  // Whether that relay's cache can bring this encoder to its newest frame.
  [[nodiscard]] bool leads_on(const Child& child) const;
  [[nodiscard]] std::tuple<bool, bool, Duration, FrameId, Duration> donor_rank(const Child& child) const;
  void fetch(Instant now);
  void drop_feed(Instant now);
  [[nodiscard]] bool is_replay_too_slow(Instant now) const;
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool is_up_to_date() const;
  [[nodiscard]] bool is_most_of(std::uint64_t fleet, std::uint64_t relays) const;
  [[nodiscard]] bool is_elected() const;
  [[nodiscard]] bool may_have_lost_source(Instant now, Instant heard_until) const;
  [[nodiscard]] bool should_lead(Instant now, bool is_rival_candidate) const;
  [[nodiscard]] Inheritance inheritance(Instant now) const;

  const EncoderConfig& config_;
  Random random_;
  const Children& children_;
  FrameCache& cache_;
  Replica& replica_;
  NullRecorder unrecorded_;
  Upward upward_;
  std::optional<ParentLink> feed_;
  RelayId feeder_{};
  std::map<RelayId, Instant> failed_at_;  // when each relay last stopped feeding it, if that was lately
  Assembler assembler_;
  SourceClock clock_;
  bool knows_way_round_ = false;
  Survey survey_;
  std::optional<RecordingPlace> leaders_place_;
  std::uint64_t recent_fleet_ = 0;  // the most relays that a leader has counted lately
  Instant recent_fleet_at_ = kLongAgo;
  Instant won_at_ = kNever;  // since when it has had the votes
  Instant leaderless_since_ = kNever;
  Instant polled_at_ = kLongAgo;
  Instant began_at_;
  Instant progressed_at_;
  Instant ready_at_ = kLongAgo;
  Instant replaying_since_;
  bool only_fetches_;  // it has stepped down for a later picture, and not for a living rival
};

}  // namespace holdfast::inline core
