#pragma once

#include <memory>

#include "core/base/token_bucket.h"

namespace holdfast::inline core {

// What one lecture may send on a link that it shares with others on its thread. It is sure of its own part,
// and borrows whatever the others leave.
class LinkShare {
 public:
  static std::shared_ptr<TokenBucket> whole_link(double mbps) {
    return std::make_shared<TokenBucket>(rate_of(mbps), burst_of(mbps));
  }

  // Each of several workers has its own, for its sections' parts together.
  static void resize(TokenBucket& whole, Instant now, double mbps) {
    whole.reshape(now, rate_of(mbps), burst_of(mbps));
  }

  // With no `whole`, the lecture is alone.
  LinkShare(double mbps, std::shared_ptr<TokenBucket> whole)
      : mbps_(mbps),
        whole_(whole ? std::move(whole) : whole_link(mbps)),
        own_(rate_of(mbps), burst_of(mbps)) {}

  // The parts of all lectures add up to 1.
  void set_part(Instant now, double part) { resize(own_, now, mbps_ * part); }

  [[nodiscard]] bool is_open(Instant now) const { return whole_->tokens(now) > 0 || own_.tokens(now) > 0; }
  [[nodiscard]] Instant opens_at() const { return std::min(own_.ready_at(1), whole_->ready_at(1)); }

  void spend(Instant now, double bytes) {
    const bool borrows = own_.tokens(now) <= 0 && whole_->tokens(now) > 0;
    if (!borrows) own_.spend(now, bytes);
    whole_->spend(now, bytes);
  }

 private:
  static double rate_of(double mbps) { return 0.97 * mbps * 1e6 / 8; }
  static double burst_of(double mbps) { return 0.02 * mbps * 1e6 / 8; }

  double mbps_;
  std::shared_ptr<TokenBucket> whole_;
  TokenBucket own_;
};

}  // namespace holdfast::inline core
