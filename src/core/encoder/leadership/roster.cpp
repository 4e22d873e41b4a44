#include "core/encoder/leadership/roster.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// By then the relays that the leader cannot hear are counted through others, if they can be.
constexpr Duration kFleetMemory = 2s;

Duration queue_to_most(std::vector<const Child*> relays) {
  const auto middle = relays.begin() + (std::ssize(relays) - 1) / 2;
  std::ranges::nth_element(relays, middle, {}, &Child::queue);
  return (*middle)->queue();
}

}  // namespace

void Roster::call(Instant now, const Run& led, Instant peer_heard_at) {
  present_.clear();
  for (const auto& child : children_.list()) {  // in the order of their ids
    if (!child->is_heard(now)) continue;
    // A relay that has changed its parent may have left a session behind, which must not speak for it.
    if (present_.empty() || present_.back()->attach().relay != child->attach().relay) {
      present_.push_back(child.get());
    } else if (child->progress_at() > present_.back()->progress_at()) {
      present_.back() = child.get();
    }
  }

  // Their beacons are what keeps its turns close together.
  if (!present_.empty()) lateness_.note(now, queue_to_most(present_));

  const bool has_news_of_peer = std::exchange(peer_heard_at_, peer_heard_at) != peer_heard_at;
  if (has_news_of_peer) size_with_peer_ = 0;
  size_ = 0;
  for (const Child* child : present_) {
    const wire::Progress& its = *child->progress();
    heard_[child->attach().relay] = {now, its.relays};
    size_ = std::max<std::uint64_t>(size_, its.fleet_relays);
    if (has_news_of_peer || its.run != led) size_with_peer_ = std::max(size_with_peer_, its.fleet_relays);
  }
  std::erase_if(heard_, [&](const auto& each) { return now - each.second.at > kCutOffAfter; });
  if (size_ >= recent_size_ || now - recent_size_at_ > kFleetMemory) {
    recent_size_ = size_;
    recent_size_at_ = now;
  }
}

bool Roster::hears_all() const {
  std::uint64_t heard = 0;
  for (const auto& [relay, subtree] : heard_) heard += subtree.relays;
  return heard >= size_with_peer_;
}

}  // namespace holdfast::inline core
