#pragma once

#include <deque>
#include <vector>

#include "service/admin/timeline.h"

namespace holdfast::inline service {

// The process that watches. What it has not heard says nothing while it has not listened.
class Watcher {
 public:
  explicit Watcher(Instant now) : now_(now), started_at_(now), awake_at_(now) {}

  void observe(Instant now, const HeartbeatNews& news);

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] Instant started_at() const { return started_at_; }
  // Its loop's last turn.
  [[nodiscard]] Instant awake_at() const { return awake_at_; }
  [[nodiscard]] const Outage& last_pause() const { return last_pause_; }
  [[nodiscard]] bool is_hung() const { return now_ - awake_at_ > kRollTick + kPauseGap; }
  // Every server that runs has had time to be heard.
  [[nodiscard]] bool has_listened() const { return awake_at_ - started_at_ >= kSettling; }
  // Without the time in which this process stood still.
  [[nodiscard]] Duration silence(Instant heard_at) const;
  // The times when it did not run: before its start, and in the last minute.
  [[nodiscard]] std::vector<Outage> stops() const;

 private:
  Instant now_;
  Instant started_at_;
  Instant awake_at_;
  std::deque<Outage> pauses_;
  Outage last_pause_;
};

// An episode is told again and again. Only the sender's own clock shows which it is, since a heartbeat may
// have waited before it was read.
template <typename Heartbeat>
bool is_news(const Heartbeat& before, const Heartbeat& after, wire::Episode Heartbeat::* episode) {
  const auto end = [&](const Heartbeat& each) { return each.stamp.uptime - (each.*episode).ended_ago; };
  return (after.*episode).length > Duration{} &&
         (before.stamp.life != after.stamp.life || (before.*episode).length == Duration{} ||
          end(after) > end(before) + kRollTick / 2);
}

template <typename Heartbeat>
struct WatchedServer {
  Heartbeat heartbeat;  // the newest
  std::optional<Instant> heard_at;
  bool is_silent = false;  // it was heard, and its heartbeats have stopped
  Outage pause;
  Outage restart;                     // from the last heartbeat of one process to the first of the next
  std::vector<Outage> recent_pauses;  // of about the last minute

  [[nodiscard]] bool is_present() const { return heard_at && !is_silent; }

  // Returns whether the heartbeat is from the same process as the last one.
  bool take(const Heard<Heartbeat>& heard) {
    const bool is_same_life = heard_at && heartbeat.stamp.life == heard.heartbeat.stamp.life;
    if (heard_at && !is_same_life) {
      restart = {heard.at - *heard_at, heard.at};
      pause = {};
    }
    std::erase_if(recent_pauses, [&](const Outage& old) { return heard.at - old.ended_at > kFaultMemory; });
    if (is_news(heartbeat, heard.heartbeat, &Heartbeat::pause))
      pause = recent_pauses.emplace_back(Outage::from(heard.heartbeat.pause, heard.at));
    heartbeat = heard.heartbeat;
    heard_at = heard.at;
    is_silent = false;
    return is_same_life;
  }

  void add_stops(std::vector<Outage>& stops) const {
    stops.insert(stops.end(), recent_pauses.begin(), recent_pauses.end());
    if (is_silent) stops.push_back({.ended_at = heard_at.value_or(kLongAgo)});
    if (restart.length > Duration{}) stops.push_back(restart);
  }
};

}  // namespace holdfast::inline service
