#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "core/encoder/encoder.h"
#include "core/encoder/leadership/replica.h"
#include "core/encoder/leadership/roster.h"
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
  SenderStamp shown;        // of that one
  std::uint32_t recent_audience = 0;
};

// When the newest frame that a relay has was captured, or a little later.
inline Instant newest_captured_at(const Child& relay) {
  return relay.progress_at() - (relay.progress()->source_now - relay.progress()->newest_captured);
}

// An epoch's clock begins here, since a source may offer a capture from just before.
inline constexpr SourceTime kFirstSourceTime = 1s;

// Keeps an encoder that does not lead able to: fetches the spine from a relay, and follows the stream's
// clock.
class SpineFetcher {
 public:
  SpineFetcher(Instant now, const EncoderConfig& config, Random random, const Roster& roster,
               FrameCache& cache, Replica& replica, Source& source, ServerPort& port);

  // Returns false if the message is not from the relay that feeds it.
  bool on_message(Instant now, const Address& from, const Envelope& envelope);
  // Finds out what the roster's relays have. All that follows goes by it, and must come at the same instant.
  void look(Instant now);
  void fetch(Instant now);
  // Ends the fetching.
  Inheritance hand_over(Instant now);
  [[nodiscard]] Instant deadline() const { return feed_ ? feed_->deadline() : kNever; }

  [[nodiscard]] bool knows_of_picture() const { return sight_.newest.newest_spine != FrameId{}; }
  // When the newest frame that any relay has was captured.
  [[nodiscard]] Instant shown_until() const { return sight_.shown_until; }
  [[nodiscard]] bool is_up_to_date() const;
  // It is not ready while each new spine frame is fetched and decoded, which is no news to an operator.
  [[nodiscard]] bool was_ready_lately(Instant now) const { return now - ready_at_ < kCutOffAfter; }

 private:
  using DonorRank = std::tuple<bool, bool, Duration, FrameId, FrameId, Duration>;
  struct Sight {
    std::uint64_t relays = 0;
    std::uint64_t ahead = 0;  // of this encoder's picture
    std::uint32_t recent_audience = 0;
    wire::Progress newest;  // of the run that was heard last
    Instant shown_until = kLongAgo;
    Term highest_term{};
    const Child* donor = nullptr;  // the best to fetch from
    FrameId fed_from{};            // start_at() the relay that feeds it
  };

  void on_beacon(Instant now, const wire::Beacon& beacon);
  void choose_run();
  // The frame from which it would replay that relay's spine.
  [[nodiscard]] FrameId start_at(const Child& child) const;
  // Whether that relay's cache can bring this encoder to its newest frame.
  [[nodiscard]] bool leads_on(const Child& child) const;
  [[nodiscard]] DonorRank donor_rank(Instant now, const Child& child) const;
  void drop_feed(Instant now);
  [[nodiscard]] bool is_replay_too_slow(Instant now) const;
  [[nodiscard]] bool is_ready() const;

  const EncoderConfig& config_;
  Random random_;
  const Roster& roster_;
  FrameCache& cache_;
  Replica& replica_;
  Source& source_;
  NullRecorder unrecorded_;
  Upward upward_;
  std::optional<ParentLink> feed_;
  RelayId feeder_{};
  std::map<RelayId, Instant> failed_at_;  // when each relay last stopped feeding it, if that was lately
  Assembler assembler_;
  SourceClock clock_;
  bool knows_way_round_ = false;
  Sight sight_;
  Instant progressed_at_;
  Instant ready_at_ = kLongAgo;
  Instant replaying_since_;
};

}  // namespace holdfast::inline core
