#include "service/admin/heartbeat_detour.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline service {

void HeartbeatDetour::hold(Instant now, const Address& from, wire::RelayHeartbeat heartbeat) {
  heartbeat.is_detoured = true;
  const auto known = find(heartbeat.stamp.life);
  if (known == senders_.end()) {
    senders_.push_back({from, std::move(heartbeat), now});
  } else if (heartbeat.stamp.uptime > known->heartbeat.stamp.uptime) {
    *known = {from, std::move(heartbeat), now, true, known->way_back};
  }
}

std::optional<wire::RelayHeartbeat> HeartbeatDetour::take_next(Instant now, Duration turn) {
  // What a relay said before it died must not vouch for it.
  std::erase_if(senders_,
                [&](const Sender& sender) { return now - sender.heard_at > 2 * sender.heartbeat.interval; });
  const auto next = std::ranges::find_if(senders_, &Sender::is_waiting);
  if (next == senders_.end()) return std::nullopt;
  next->is_waiting = false;
  next->way_back = next->from;
  std::rotate(next, next + 1, senders_.end());
  wire::RelayHeartbeat heartbeat = senders_.back().heartbeat;
  heartbeat.interval = std::max(heartbeat.interval, turn * std::ssize(senders_));
  return heartbeat;
}

std::optional<Address> HeartbeatDetour::take_way_back(std::uint64_t life) {
  const auto known = find(life);
  return known == senders_.end() ? std::nullopt : std::exchange(known->way_back, std::nullopt);
}

std::deque<HeartbeatDetour::Sender>::iterator HeartbeatDetour::find(std::uint64_t life) {
  return std::ranges::find(senders_, life, [](const Sender& sender) { return sender.heartbeat.stamp.life; });
}

}  // namespace holdfast::inline service
