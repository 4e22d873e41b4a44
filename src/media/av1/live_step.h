#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "core/base/live_mark.h"

namespace holdfast::inline media {

// Finds the leader's place in a pipe or a live playlist, which each encoder has joined by itself. Their
// timestamps need not agree, so it goes by a packet that both have had just once. Any thread may call.
class LiveStep {
 public:
  // The input has been opened anew, with other timestamps.
  void forget();
  void on_read(std::uint32_t print, Duration stamp);
  // `origin` is the instant at which timestamp 0 is played.
  void on_playing(Instant now, Instant origin);
  // This encoder leads. Gives what to tell the other.
  LiveMark lead(Instant now);
  void on_leader(Instant said_at, const LiveMark& mark);

  // When the leader played timestamp 0, for as long as it is heard.
  [[nodiscard]] std::optional<Instant> leaders_origin(Instant now) const;
  // How much later than the last leader it plays, if anyone would notice.
  [[nodiscard]] Duration lag() const;

 private:
  struct Sightings {
    int count = 0;
    Duration stamp{};  // of the newest
  };

  // These need the lock.
  void forget_told(Instant now);
  void look_for(std::uint32_t print, Instant leader_played_at);

  mutable std::mutex mutex_;
  std::deque<std::pair<std::uint32_t, Duration>> read_;
  std::map<std::uint32_t, Sightings> sightings_;  // among those
  std::deque<std::pair<std::uint32_t, Instant>> told_;
  std::optional<Instant> origin_;
  std::optional<Instant> leaders_origin_;
  std::uint32_t found_by_ = 0;
  Duration found_at_{};  // the stamp of that packet
  Duration next_age_{};
  Instant heard_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
