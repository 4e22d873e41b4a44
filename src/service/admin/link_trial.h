#pragma once

#include <optional>
#include <vector>

#include "core/fleet/envelope.h"
#include "core/wire/heartbeat.h"

namespace holdfast::inline service {

// A standby sends next to nothing, so nothing shows whether its link could carry the stream. After its start,
// and after it has led, it sends the other encoder trains of full datagrams, until two in a row come through
// fast enough.
class LinkProver {
 public:
  // `stream_bytes` is the running count of the frames that either encoder has made, and `copies` is how many
  // relays a leader feeds.
  void note_need(Instant now, std::uint64_t stream_bytes, std::uint32_t copies);
  // `own` is this process's stamp now.
  void on_turn(const wire::HeartbeatStamp& own, bool leads, const Address& peer, ServerPort& port);
  void on_pass(const wire::LinkPass& pass);
  [[nodiscard]] bool is_in_doubt() const { return passes_ < kPassesNeeded; }

 private:
  static constexpr int kPassesNeeded = 2;

  int passes_ = 0;
  std::optional<wire::HeartbeatStamp> unanswered_;
  std::optional<Instant> counted_at_;
  std::uint64_t stream_bytes_ = 0;
  double bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;  // a link must carry the busy parts of a lecture too
  std::uint32_t copies_ = 1;
};

// The other encoder's side.
class LinkJudge {
 public:
  void on_trial(Instant now, const Address& from, const wire::LinkTrial& trial);
  void on_turn(Instant now, ServerPort& port);

 private:
  wire::HeartbeatStamp train_;
  std::uint32_t needed_kbps_ = 0;
  Address from_;
  std::vector<Instant> arrivals_;
};

}  // namespace holdfast::inline service
