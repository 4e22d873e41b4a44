#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "core/fleet/envelope.h"
#include "core/wire/heartbeat.h"
#include "service/admin/trial_turn.h"

namespace holdfast::inline service {

// A standby sends next to nothing, so nothing shows whether its link could carry the stream. It tries that
// link after its start, after it has led, and whenever the last trial is old or the stream has outgrown it.
//
// A trial is a run of short trains of full datagrams, each shared among a few relays, which time it. Timing
// a burst gives the link's width even while the leader shares that link, and the whole run empties a
// shaper's bucket. No train leaves while an earlier one is overdue, so the leader waits behind no more
// than a round trip's worth. A policer drops the end of each burst, but so does a wide link with a short
// queue. So every other attempt spreads its trains out, and only the policer drops those too.
//
// A trial that has passed goes on, to empty a large bucket, for as long as the link has room for it beside a
// leader, unless many of the host's standbys are trying it.
class LinkProver {
 public:
  // `stream_bytes` is the running count of the frames that this encoder has made, and `copies` is how many
  // relays a leader feeds.
  void note_need(Instant now, std::uint64_t stream_bytes, std::uint32_t copies);
  void note_peers_peak(std::uint32_t kbps) { peers_peak_kbps_ = std::max(peers_peak_kbps_, kbps); }
  [[nodiscard]] std::uint32_t own_peak_kbps() const { return own_peak_kbps_; }
  // Those that it would feed as the leader.
  void set_relays(std::vector<Address> relays) { relays_ = std::move(relays); }
  // With the other standbys of its host.
  void take_turns() { takes_turns_ = true; }
  void forget();
  // `own` is this process's stamp now. Returns the uptime at which to call it again, if no answer comes.
  std::optional<Duration> poll(const wire::HeartbeatStamp& own, ServerPort& port);
  void on_verdict(Duration uptime, const wire::LinkVerdict& verdict);
  [[nodiscard]] bool is_in_doubt() const { return !proven_kbps_; }

 private:
  struct Train {
    wire::HeartbeatStamp stamp;
    std::vector<std::optional<bool>> was_fast;  // by each judge's word

    // Once enough of them have spoken.
    [[nodiscard]] std::optional<bool> outcome() const;
  };

  struct Trial {
    std::optional<TrialTurn> turn;
    double kbps = 0;  // the need as it began
    std::vector<Address> judges;
    wire::LinkTrial datagram;  // the newest train is copies of it
    std::size_t sent = 0;      // of those copies
    Duration spread{};         // over which they leave
    std::deque<Train> unjudged;
    std::optional<Duration> round_trip;  // of its quickest answer
    int fast_trains = 0;
    int slow_trains = 0;
    bool is_spread = false;
    // Once it has passed:
    int slow_in_a_row = 0;
    bool asks_for_room = false;  // beside a leader
    bool had_room = false;
    int last_train = 0;  // of the fast ones
  };

  [[nodiscard]] double needed_kbps() const;
  void begin(std::optional<TrialTurn> turn);
  void plan_train(const wire::HeartbeatStamp& own);
  // Returns the uptime at which more of the train is due, or nothing once it has left.
  std::optional<Duration> send_train(Duration uptime, ServerPort& port);
  // Returns the uptime until which the next train must wait, if it must.
  std::optional<Duration> await_trains(Duration uptime);
  void count_train(Duration uptime, bool was_fast);
  void count_later_train(Duration uptime, bool was_fast);
  void prove(Duration uptime);
  void end(Duration uptime, bool has_passed);

  std::vector<Address> relays_;
  std::optional<Trial> trial_;
  std::optional<double> proven_kbps_;
  Duration proven_at_{};
  int failed_trials_ = 0;  // in a row
  bool takes_turns_ = false;
  bool has_met_bucket_ = false;  // so only a whole trial counts
  Duration rests_until_{};
  std::optional<Duration> waits_since_;  // for a turn
  std::optional<Instant> counted_at_;
  std::uint64_t stream_bytes_ = 0;
  double bytes_per_second_ = 0;
  // A link must carry the busy parts of a lecture too.
  std::uint32_t own_peak_kbps_ = 0;
  std::uint32_t peers_peak_kbps_ = 0;
  std::uint32_t copies_ = 1;
};

// A relay's side, for one encoder.
class LinkJudge {
 public:
  // Each train has one verdict, when it is whole or overdue, or when the next begins.
  std::optional<wire::LinkVerdict> on_trial(Instant now, const wire::LinkTrial& trial);
  std::optional<wire::LinkVerdict> take_verdict(Instant now);

 private:
  std::optional<wire::LinkVerdict> close_train();

  wire::LinkTrial newest_;
  std::vector<Instant> arrivals_;
};

}  // namespace holdfast::inline service
