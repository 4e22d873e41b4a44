#pragma once

#include <map>
#include <vector>

#include "core/encoder/leadership/lateness.h"
#include "core/fleet/children.h"

namespace holdfast::inline core {

// The lecture's relays as an encoder knows them: which of them it hears, and how many there are in all. Each
// relay that it hears stands for its subtree.
class Roster {
 public:
  explicit Roster(const Children& children) : children_(children) {}

  // `led` is the run that this encoder leads, or none.
  void call(Instant now, const Run& led, Instant peer_heard_at);

  // One session of each relay that is heard now. Valid until the children change.
  [[nodiscard]] const std::vector<const Child*>& present() const { return present_; }
  // The relays in the fleet, as the leader has told those that are present.
  [[nodiscard]] std::uint64_t size() const { return size_; }
  // A leader stops counting a relay just as that relay finds itself cut off. This is the size before that.
  [[nodiscard]] std::uint64_t recent_size() const { return recent_size_; }

  // These two overlook the moment in which a relay with no leader begins its session again.
  [[nodiscard]] bool hears(RelayId relay) const { return heard_.contains(relay); }
  // Every relay that there was when the other encoder was last heard of is on this side of any split.
  [[nodiscard]] bool hears_all() const;
  [[nodiscard]] const Lateness& lateness() const { return lateness_; }

 private:
  struct Subtree {
    Instant at;  // when it was last heard
    std::uint32_t relays = 0;
  };

  const Children& children_;
  Lateness lateness_;
  std::vector<const Child*> present_;
  std::map<RelayId, Subtree> heard_;
  std::uint64_t size_ = 0;
  std::uint64_t recent_size_ = 0;
  Instant recent_size_at_ = kLongAgo;
  std::uint32_t size_with_peer_ = 0;
  Instant peer_heard_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
