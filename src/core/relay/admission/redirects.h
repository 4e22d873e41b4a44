#pragma once

#include <map>

#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// A viewer that cannot reach the seats that it is offered gives up by itself, and tells no relay. But it asks
// again.
class Redirects {
 public:
  // Returns whether it had been sent away before, and has gained nothing by that.
  bool was_in_vain(Instant now, const wire::Hello& hello) {
    if (now - aged_at_ > kMemory) {
      std::erase_if(sent_, [&](const auto& each) { return now - each.second.at > kMemory; });
      aged_at_ = now;
    }
    const Sent sent{now, hello.report.confirmed.newest};
    if (sent_.size() >= kMostRemembered && !sent_.contains(hello.viewer)) return false;
    Sent& before = sent_.try_emplace(hello.viewer, sent).first->second;
    const bool is_same_search = before.newest == sent.newest && now - before.at <= kMemory;
    if (is_same_search && now - before.at < kLongestChain) return false;
    before = sent;
    return is_same_search;
  }

 private:
  // By then a viewer has followed its offers, or holds a refusal.
  static constexpr Duration kLongestChain = 3s;
  static constexpr Duration kMemory = 20s;
  static constexpr std::size_t kMostRemembered = 8192;

  struct Sent {
    Instant at;
    FrameId newest{};
  };

  std::map<ViewerId, Sent> sent_;
  Instant aged_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
