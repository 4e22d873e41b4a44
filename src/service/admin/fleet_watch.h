#pragma once

#include <deque>
#include <map>

#include "service/admin/heartbeat.h"
#include "service/admin/streak.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

inline constexpr double kLossyServerLink = 0.05;

// One period of the fleet's life. Counts are of what happened within it.
struct FleetSample {
  bool knows_stream = false;   // this encoder led, or heard the one that did
  bool knows_viewers = false;  // it had had time to hear the relays
  bool has_room = false;       // a joiner who reached every relay would have got a seat
  double fps = 0;
  double mbps = 0;
  Duration common_age{};
  Census census;
  std::uint64_t frames = 0;
  std::uint64_t skipped = 0;
  std::uint64_t anchors = 0;
  std::uint64_t keys = 0;
  std::uint64_t wrong_pictures = 0;
  std::uint64_t freezes = 0;
  std::uint64_t refusals = 0;
  std::uint64_t silent_visits = 0;
};

template <typename Heartbeat>
struct WatchedServer {
  Heartbeat heartbeat;  // the newest
  std::optional<Instant> heard_at;
  bool is_silent = false;  // it was heard, and its heartbeats have stopped
  Outage pause;
  Outage restart;  // from the last heartbeat of one process to the first of the next

  [[nodiscard]] bool is_present() const { return heard_at && !is_silent; }
};

// Before its first heartbeat, `heartbeat` holds what the config says of it.
struct WatchedRelay : WatchedServer<wire::RelayHeartbeat> {
  bool is_listed = false;
  std::optional<Duration> round_trip;  // known if this encoder feeds it
  std::deque<std::uint32_t> recent_freezes;
  PathQueues queues;
  Jam outward_jam;
  Jam inward_jam;
  std::uint32_t dropped = 0;  // the viewers that it still had when its last process ended in a drain
  Instant doubled_at = kLongAgo;
  Outage told_starved;
  std::optional<Outage> unjudged;  // a starvation that news of another server may yet explain
  Outage starved;                  // one that nothing explained
  Recurrence restarts;             // with no drain
  Recurrence starvations;
  Streak draining;
  Streak unattached{kSettling};
  Streak detoured{kSettling};  // it is heard only through other relays
  Streak underfed{kSettling};  // it gets far fewer frames in time than another relay does
  Streak lossy;
  Streak overloaded;
  Streak slow_link;
  Streak poor_links;  // most of its viewers have them
  Streak trailing;    // most of its viewers are guests
  Streak freezing;    // most of its viewers have frozen

  // It is there to vote, or to feed other relays.
  [[nodiscard]] bool takes_no_viewers() const {
    return heartbeat.capacity == Capacity{0, RefusalReason::kSeats};
  }
};

// The evidence on a fleet over time: rates, a short history, and every server that it should have.
class FleetWatch {
 public:
  FleetWatch(Instant now, const std::vector<ListedRelay>& listed, std::uint32_t own_id = 1);

  // Call it once each kWatchPeriod.
  void observe(Instant now, EncoderStatus status, HeartbeatNews news);

  [[nodiscard]] Instant now() const { return now_; }
  // An encoder that has been replaced does not lead here, whatever it believes.
  [[nodiscard]] const EncoderStatus& status() const { return status_; }
  [[nodiscard]] const std::map<RelayId, WatchedRelay>& relays() const { return relays_; }
  // Of the relays that are present.
  [[nodiscard]] const Census& census() const { return census_; }
  [[nodiscard]] std::uint32_t attached_relays() const { return attached_relays_; }
  [[nodiscard]] std::uint64_t free_seats() const { return free_seats_; }
  // Under a tenth of the seats are free for a joiner.
  [[nodiscard]] bool are_seats_tight() const;
  // Oldest first.
  [[nodiscard]] const std::deque<FleetSample>& history() const { return history_; }
  // The sum of a count over the last `samples`.
  [[nodiscard]] std::uint64_t recent(std::uint64_t FleetSample::* count,
                                     std::size_t samples = kRecentSamples) const;
  // These do not fall when a relay restarts.
  [[nodiscard]] std::uint64_t freezes() const { return freezes_; }
  [[nodiscard]] std::uint64_t refusals() const { return refusals_; }
  // Whichever encoder made them.
  [[nodiscard]] std::uint64_t anchors() const { return anchors_; }
  [[nodiscard]] std::uint64_t keys() const { return keys_; }
  // Those that were heard lately.
  [[nodiscard]] const std::map<Address, OtherVersion>& other_versions() const { return other_versions_; }

  // This encoder.
  struct Own {
    std::uint32_t id = 1;
    Instant started_at;
    Instant awake_at;             // its loop's last turn
    std::deque<Outage> pauses;    // of the last minute
    Outage pause;                 // the newest
    Outage restart;               // with no standby, what its start cost a class that was watching
    Instant claimed_at = kNever;  // since when it has believed that it leads
    Outage unheard;               // most relays were starved at once, and no server had stopped
    Instant changed_role_at = kLongAgo;
    Instant takeover_at = kLongAgo;  // the last such change that replaced a leader
    bool lacks_link = false;
    bool hears_itself = false;  // in place of the other encoder
    SoundReading sound;
  };
  [[nodiscard]] const Own& own() const { return own_; }
  [[nodiscard]] bool is_hung() const { return now_ - own_.awake_at > kRollTick + kPauseGap; }
  // The last start, pause or change of leader. Relays take a few seconds to find an encoder again.
  [[nodiscard]] Instant steady_since() const;
  // Every server that is present has been heard since then.
  [[nodiscard]] Instant all_heard_since() const;
  // The last time that a fault of the source or of a server gave viewers cause to freeze.
  [[nodiscard]] Instant disturbed_at() const { return disturbed_at_; }

  // Nothing if the fleet has one encoder.
  [[nodiscard]] const std::optional<WatchedServer<wire::EncoderHeartbeat>>& peer() const { return peer_; }
  [[nodiscard]] std::uint32_t peer_id() const { return 3 - own_.id; }
  // Nothing unless exactly one is known to lead.
  [[nodiscard]] std::optional<std::uint32_t> leader_id() const;
  // The leader's, or zero if no leader is heard.
  [[nodiscard]] Duration common_age() const {
    return history_.empty() ? Duration{} : history_.back().common_age;
  }
  // The leader's, or nothing if no leader is heard.
  [[nodiscard]] std::optional<SourceState> source() const;
  // There is a standby that is ready, and has a live source.
  [[nodiscard]] bool can_take_over() const;
  // By the word of either encoder.
  [[nodiscard]] bool are_keys_blocked() const {
    return says_either(status_.keys_blocked, &wire::EncoderHeartbeat::keys_blocked);
  }
  [[nodiscard]] bool do_voters_differ() const {
    return says_either(status_.voters_differ, &wire::EncoderHeartbeat::voters_differ);
  }
  [[nodiscard]] const Jam& leaders_jam() const { return leaders_jam_; }
  // When all the relays that an encoder feeds were last seen to lose packets together.
  [[nodiscard]] Instant shared_loss_at() const { return shared_loss_at_; }

  // A class that fell silent at once, in mid-lecture and with no fault of a server.
  struct LostClass {
    std::uint32_t viewers = 0;
    Instant at;
  };
  [[nodiscard]] const std::optional<LostClass>& lost_class() const { return lost_class_; }

  struct Troubles {
    Streak source_lost{0s};
    Streak no_frames{0s};  // in kLasting, from a live source
    Streak skipping{0s};   // over a third of the captures in kLasting
    Streak old_common_frame{kSettling};
    Streak underfeeding{kSettling};  // no relay gets more than a few of the frames in time
    Streak shared_loss;
    Streak keys_blocked;
    Streak no_single_leader{kSettling};
    Streak peer_silent{0s};
    Streak standby_without_source{kSettling};
    Streak standby_without_relays{kSettling};
    Streak standby_without_voters{kSettling};
    Streak standby_without_link{kSettling};
    Streak standby_unready{kSettling};
  };
  [[nodiscard]] const Troubles& troubles() const { return troubles_; }
  // The last kLastingSamples say what the source gives.
  [[nodiscard]] bool knows_frame_rate() const;

 private:
  [[nodiscard]] bool says_either(bool own, bool wire::EncoderHeartbeat::* peers) const {
    return own || (peer_ && peer_->is_present() && peer_->heartbeat.*peers);
  }
  [[nodiscard]] FleetSample sample_stream(Instant now, const EncoderStatus& status,
                                          const HeartbeatNews& news) const;
  void remember(const FleetSample& sample, Duration since_last);
  void settle_claims(Instant now, EncoderStatus& status, HeartbeatNews& news);
  void observe_own(const HeartbeatNews& news);
  void observe_encoders(const EncoderStatus& status, const HeartbeatNews& news);
  [[nodiscard]] bool does_peer_lead(const EncoderStatus& status) const;
  void observe_delivery();
  void observe_class();
  void observe_standby(const EncoderStatus& status);
  void observe_stream(const FleetSample& sample);
  void hear(const Heard<wire::RelayHeartbeat>& heard, FleetSample& sample);
  void review(WatchedRelay& relay);
  [[nodiscard]] bool is_loss_shared() const;
  void judge_starvations();
  [[nodiscard]] std::vector<Outage> stops() const;
  [[nodiscard]] Duration silence(Instant heard_at) const;

  Instant now_;
  EncoderStatus status_;
  Own own_;
  std::optional<WatchedServer<wire::EncoderHeartbeat>> peer_;
  Jam leaders_jam_;
  Instant shared_loss_at_ = kLongAgo;
  bool has_had_leader_ = false;
  bool is_source_awaited_ = false;  // by a class that watched it before this process started
  Troubles troubles_;
  std::optional<LostClass> lost_class_;
  std::vector<Outage> past_stops_;  // of any server, in the last minute
  std::map<RelayId, WatchedRelay> relays_;
  std::map<Address, OtherVersion> other_versions_;
  Census census_;
  std::uint32_t attached_relays_ = 0;
  std::uint64_t free_seats_ = 0;
  std::deque<FleetSample> history_;
  Instant disturbed_at_;
  std::uint64_t freezes_ = 0;
  std::uint64_t refusals_ = 0;
  std::uint64_t anchors_ = 0;
  std::uint64_t keys_ = 0;
};

}  // namespace holdfast::inline service
