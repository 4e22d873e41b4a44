#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <utility>

#include "core/encoder/encoder.h"
#include "core/relay/relay.h"
#include "core/wire/heartbeat.h"
#include "core/wire/lecture_plan.h"
#include "service/admin/heartbeat_detour.h"
#include "service/admin/link_trial.h"
#include "service/admin/queue_gauge.h"

namespace holdfast::inline service {

// How often each server's loop must give its part here a turn.
inline constexpr Duration kRollTick = 250ms;
// A loop that has not run for this long has made a pause that students may have seen.
inline constexpr Duration kPauseGap = 300ms;

struct Outage {
  Duration length{};
  Instant ended_at = kLongAgo;

  [[nodiscard]] wire::Episode as_told(Instant now) const;
  static Outage from(const wire::Episode& episode, Instant heard_at);
};

// A process's own evidence that it stood still.
class PauseGauge {
 public:
  // At every wake of the loop. Returns the latest that the next may come.
  Instant on_wake(Instant now);
  [[nodiscard]] const Outage& last_pause() const { return last_pause_; }

 private:
  std::optional<Instant> awake_at_;
  Outage last_pause_;
};

// A sender's memory of one encoder's newest reply.
class ReplyMemory {
 public:
  // `own` is the sender's stamp now. False for a reply to another process, or one that is played again.
  bool take(const wire::HeartbeatReply& reply, const wire::HeartbeatStamp& own);
  [[nodiscard]] const wire::ReplyEcho& echo() const { return echo_; }

 private:
  std::optional<Duration> answered_;  // the uptime of the newest heartbeat that has its reply
  wire::ReplyEcho echo_;
};

// A relay's side: tells each encoder how it is, less often the larger the fleet.
class HeartbeatSender {
 public:
  // Counts the message against the relay's limit on messages upward.
  using SendUpward = std::function<void(const Address& to, ByteView message)>;

  HeartbeatSender(Instant now, std::uint64_t life, std::string_view stream, RelayId relay, std::string site,
                  const std::string& contact, ServerPort& port, SendUpward send_upward);

  void set_listed(bool is_listed) { heartbeat_.is_listed = is_listed; }
  void set_copies_source(bool does) { heartbeat_.copies_source = does; }
  void note_silent_visit() { ++heartbeat_.silent_visits; }
  void set_certificate_lapsed(bool has_lapsed) { heartbeat_.has_lapsed_certificate = has_lapsed; }
  // A relay attaches anew for each lecture, which is no outage.
  void note_new_lecture() { fed_at_.reset(); }
  // False if the datagram is not for the heartbeats or for a standby's trial of its link.
  bool on_datagram(Instant now, const Address& from, ByteView datagram);
  Instant on_wake(Instant now);
  void on_turn(Instant now, const RelayStatus& status, std::span<const Address> encoders);

 private:
  struct Route {
    ReplyMemory reply;
    int unanswered = 0;  // heartbeats that went straight to the encoder
    HeartbeatDetour detour;
    Address encoder;
    LinkJudge judge;

    [[nodiscard]] bool is_broken() const { return unanswered > 2; }
  };

  void on_reply(Instant now, const wire::HeartbeatReply& reply);
  void on_trial(Instant now, const wire::LinkTrial& trial);
  void judge_trains(Instant now);
  void beat(Instant now, const RelayStatus& status, std::span<const Address> encoders);
  void watch_uplink(Instant now, const RelayStatus& status);

  ServerPort& port_;
  SendUpward send_upward_;
  Instant began_at_;
  Instant due_at_;
  wire::RelayHeartbeat heartbeat_;
  std::array<Route, 2> routes_;
  PauseGauge pauses_;
  std::optional<Instant> fed_at_;
  std::uint32_t failed_parents_ = 0;
  Outage starved_;
};

template <typename Heartbeat>
struct Heard {
  Heartbeat heartbeat;
  Instant at;
  PathQueues queues;
  Instant doubled_at = kLongAgo;  // when two processes were last heard to run under its name
  Instant sent_after = kLongAgo;  // by its echo, however long it waited to be read
};

// A server that asked to attach with another version of the protocol.
struct OtherVersion {
  Instant at;
  Address from;
  int protocol = 0;
  std::optional<RelayId> relay;  // if its request can be read
};

// What an encoder's loop has learnt since it was last asked.
struct HeartbeatNews {
  Instant awake_at;
  std::vector<Outage> pauses;
  bool has_peer = false;
  bool ready = false;  // as a standby, at some turn lately
  bool lacks_link = false;
  Instant heard_itself_at = kLongAgo;  // at the address that it has for the other encoder
  Duration link_queue{};               // what it sends waits this long on the way to most relays
  SoundReading sound;
  std::optional<std::vector<PlannedRelay>> planned;  // on a campus, the relays that it should have now
  std::map<Address, OtherVersion> other_versions;
  std::optional<Heard<wire::EncoderHeartbeat>> peer;
  std::map<RelayId, Heard<wire::RelayHeartbeat>> relays;
};

// An encoder's side. Its loop feeds it, and the admin thread takes the news.
class HeartbeatCollector {
 public:
  HeartbeatCollector(Instant now, std::uint64_t life, std::string_view stream, bool has_peer,
                     ServerPort& port);

  void take_turns_at_link() { prover_.take_turns(); }
  // False if the datagram is not for the heartbeats alone.
  bool on_datagram(Instant now, const Address& from, ByteView datagram);
  Instant on_wake(Instant now) { return pauses_.on_wake(now); }
  void on_turn(Instant now, const EncoderStatus& status, const std::optional<Address>& peer,
               const SoundReading& sound = {});
  // At every wake of the loop. Returns the latest that the next may come.
  Instant try_link(Instant now);
  void set_admin_address(const std::string& address);
  void set_generation(std::uint32_t generation) { generation_ = generation; }
  void set_input_mark(std::uint32_t mark) { input_mark_ = mark; }
  void set_place(Duration place) { place_ = place; }
  void set_planned(const std::vector<PlannedRelay>& relays);
  HeartbeatNews take_news();
  // For the loop: what the other encoder last said that it plays, if it led then.
  [[nodiscard]] const RecordingMark& leaders_recording() const { return leaders_recording_; }
  // The same, whether it led or not, and only once.
  Duration take_peers_place() { return std::exchange(peers_place_, {}); }
  [[nodiscard]] Instant peer_heard_at() const { return peer_.heard_at.value_or(kLongAgo); }

 private:
  struct Sender {
    wire::HeartbeatStamp newest;
    std::optional<std::uint64_t> former_life;
    Instant life_taken_at = kNever;
    Instant doubled_at = kLongAgo;
    std::optional<Instant> heard_at;
    QueueGauge gauge;
    bool is_at_top = false;
    Address from;
    Instant reachable_until = kLongAgo;  // there, by its last heartbeat that came straight
    std::optional<std::string> address;  // of the last relay of this stream that had the number
  };

  // Replies to a heartbeat. False for one that is late or played again.
  bool answer(Instant now, const Address& from, Sender& sender, const auto& heartbeat,
              wire::HeartbeatReply reply);
  void note_other_version(Instant now, const Address& from, ByteView message);
  [[nodiscard]] Duration link_queue(Instant now) const;
  void prepare_trial(Instant now, const EncoderStatus& status);
  [[nodiscard]] wire::HeartbeatStamp stamp(Instant now) const { return {life_, now - began_at_}; }

  ServerPort& port_;
  Instant began_at_;
  std::uint64_t life_;
  std::uint32_t stream_;
  std::string admin_address_;
  std::uint32_t generation_ = 0;
  PauseGauge pauses_;
  Instant ready_at_ = kLongAgo;
  std::uint64_t skipped_ = 0;
  Instant skipped_at_ = kLongAgo;
  LinkProver prover_;
  ReplyMemory peers_reply_;
  RecordingMark leaders_recording_;
  std::uint32_t input_mark_ = 0;
  Duration place_{};
  Duration peers_place_{};
  Sender peer_;
  std::map<RelayId, Sender> relays_;
  std::mutex mutex_;
  HeartbeatNews news_;
};

wire::MadeCounts made_by(const EncoderStatus& status);

}  // namespace holdfast::inline service
