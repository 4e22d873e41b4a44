#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "encoder/encoder.h"
#include "relay/relay.h"
#include "wire/roll_call.h"

namespace holdfast {

// How often each server's loop must give its part here a turn.
inline constexpr Duration kRollTick = 250ms;
// A loop that has not run for this long has made a pause that students may have seen.
inline constexpr Duration kPauseGap = 300ms;

struct Outage {
  Duration length{};
  Instant ended_at = kLongAgo;

  [[nodiscard]] wire::Spell as_told(Instant now) const;
  static Outage from(const wire::Spell& spell, Instant heard_at);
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

// A relay's side: tells each encoder how it is, less often the larger the fleet.
class RollCaller {
 public:
  RollCaller(Instant now, std::uint64_t life, RelayId relay, std::string site, const std::string& contact,
             ServerPort& port, Recorder& recorder);

  Instant on_wake(Instant now) { return pauses_.on_wake(now); }
  void on_turn(Instant now, const RelayStatus& status, std::span<const Address> encoders);

 private:
  void watch_uplink(Instant now, const RelayStatus& status);

  ServerPort& port_;
  Recorder& recorder_;
  Instant began_at_;
  Instant due_at_;
  wire::RelayCall call_;
  PauseGauge pauses_;
  std::optional<Instant> fed_at_;
  std::uint32_t failed_parents_ = 0;
  Outage starved_;
};

template <typename Call>
struct Heard {
  Call call;
  Instant at;
};

// What an encoder's loop has learnt since it was last asked.
struct RollNews {
  Instant awake_at;
  Outage pause;
  bool has_peer = false;
  bool ready = false;  // as a standby, at some turn lately
  std::optional<Heard<wire::EncoderCall>> peer;
  std::map<RelayId, Heard<wire::RelayCall>> relays;
};

// An encoder's side. Its loop feeds it, and the admin thread takes the news.
class RollKeeper {
 public:
  RollKeeper(Instant now, std::uint64_t life, bool has_peer, ServerPort& port);

  // False if the datagram is not a call.
  bool on_datagram(Instant now, ByteView datagram);
  Instant on_wake(Instant now) { return pauses_.on_wake(now); }
  void on_turn(Instant now, const EncoderStatus& status, const std::optional<Address>& peer);
  RollNews take_news();

 private:
  // Tells a sender's newest call from one that is late or played again.
  struct Freshness {
    wire::CallStamp newest;
    wire::CallStamp earlier;  // the last of the process before

    bool accepts(const wire::CallStamp& stamp);
  };

  ServerPort& port_;
  Instant began_at_;
  std::uint64_t life_;
  PauseGauge pauses_;
  Instant ready_at_ = kLongAgo;
  Freshness peer_;
  std::map<RelayId, Freshness> relays_;
  std::mutex mutex_;
  RollNews news_;
};

}  // namespace holdfast
