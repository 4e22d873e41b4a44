#include "core/viewer/failover/effort.h"

#include <algorithm>
#include <ranges>

namespace holdfast::inline core {
namespace {

constexpr Duration kFleetsMemory = 40s;
constexpr Duration kBrowsersMemory = 300s;
constexpr Duration kLongestWait = 8s;

}  // namespace

struct Effort::Ration {
  bool is_of_handshakes = true;
  int free = 0;
  Duration first_wait{};
  int growth = 2;
  Duration longest_wait{};
  double share_of_wait = 1;
};

void Effort::on_tried(Instant now, std::optional<ConnectionId> handshake) {
  std::erase_if(tries_, [&](const Try& each) {
    return now - each.at >= (each.handshake ? kBrowsersMemory : kFleetsMemory);
  });
  tries_.push_back({now, handshake});
  share_of_wait_ = draw_share();
  if (handshake) is_network_proven_ = false;
}

void Effort::on_opened(ConnectionId id) {
  for (Try& each : tries_) {
    if (each.handshake == id) each.handshake.reset();
  }
}

Instant Effort::next_at(Instant now, Duration longest) const {
  return next_at(now, {.is_of_handshakes = false,
                       .free = 14,
                       .first_wait = 250ms,
                       .longest_wait = std::min(longest, kLongestWait),
                       .share_of_wait = share_of_wait_});
}

Instant Effort::next_handshake_at(Instant now, bool is_blind) const {
  if (is_blind && !is_network_proven_)
    return next_at(now, {.free = 3, .first_wait = kBrowsersMemory, .longest_wait = kBrowsersMemory});
  return next_at(now, {.free = 4, .first_wait = 2s, .growth = 4, .longest_wait = 128s});
}

Instant Effort::next_lone_handshake_at(Instant now) const {
  if (is_network_proven_) return kLongAgo;
  return next_at(now, {.free = 1, .first_wait = kBrowsersMemory / 1024, .longest_wait = kBrowsersMemory / 8});
}

Instant Effort::next_at(Instant now, const Ration& ration) const {
  const Duration memory = ration.is_of_handshakes ? kBrowsersMemory : kFleetsMemory;
  Instant newest_at = kLongAgo;
  Instant free_again_at = kLongAgo;
  Duration wait = ration.first_wait;
  int count = 0;
  for (const Try& each : std::views::reverse(tries_)) {
    if (now - each.at >= memory) break;
    if (ration.is_of_handshakes && !each.handshake) continue;
    newest_at = std::max(newest_at, each.at);
    if (++count == ration.free) free_again_at = each.at + memory;
    if (count > ration.free) wait = std::min(wait * ration.growth, ration.longest_wait);
  }
  return std::min(free_again_at, newest_at + from_seconds(to_seconds(wait) * ration.share_of_wait));
}

}  // namespace holdfast::inline core
