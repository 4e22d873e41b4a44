#pragma once

#include <queue>

#include "core/relay/connection_table.h"
#include "core/relay/link_share.h"

namespace holdfast::inline core {

// Serves each seat when it is due, as far as the link allows. Keys that yield have a last line.
class Turns {
 public:
  Turns(const RelayConfig& config, const ConnectionTable& table, SeatContext& context);

  // After anything that may have brought its seat's deadline forward.
  void queue(Instant now, ViewerConnection& connection);
  void serve(Instant now);
  [[nodiscard]] Instant deadline() const;
  // Child relays are served first, and viewers share the rest of the link.
  void charge_egress(Instant now, std::uint64_t bytes) { egress_.spend(now, static_cast<double>(bytes)); }
  // A child relay takes only short bursts, so the next must not wait for a round.
  void keep_deadline(Instant now, Instant due) const {
    if (due < now + context_.round) context_.host.hurry(std::max(due, now) - now);
  }
  // Each level of the tree would add a stretched round to the frames' delay.
  void keep_pace(Duration span) const { context_.host.keep_pace(span); }
  void set_link_part(Instant now, double part) { egress_.set_part(now, part); }
  // When a key last found no room.
  [[nodiscard]] Instant key_waited_at() const { return key_waited_at_; }

 private:
  using Turn = std::pair<Instant, ConnectionId>;

  using Line = std::priority_queue<Turn, std::vector<Turn>, std::greater<>>;  // some turns are out of date

  ViewerConnection* first_in(Line& line);
  Line& next_line(Instant now);
  bool serve_frames(Instant now);
  bool serve_key(Instant now);
  void end_turn(Instant now, ViewerConnection& connection);

  const ConnectionTable& table_;
  SeatContext& context_;
  LinkShare egress_;
  Instant served_at_ = kLongAgo;
  Instant link_busy_from_ = kLongAgo;
  Instant link_busy_until_ = kLongAgo;
  Line turns_;
  Line early_turns_;
  Line keys_;  // by when they are needed. One at a time is whole sooner than all by turns.
  Instant key_waited_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
