#include "transport/quic/peer_path.h"

#include <algorithm>

#include "transport/net/gnutls_support.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr Duration kTrialTime = 3s;
// Two answers fill a browser's window and hold up its feedback, so challenges are frequent only while the
// stream waits for one.
constexpr Duration kSpacingWhileWaiting = 60ms;
constexpr Duration kSpacingWhileSending = 300ms;

}  // namespace

std::optional<PeerPath::Challenge> PeerPath::follow(Instant now, const Address& from) {
  Challenge challenge{.to = from, .padded = from.ip == proved_.ip};
  destination_ = challenge.padded ? from : proved_;
  if (!trial_ || trial_->address != from) {
    trial_.reset();
    if (from == proved_) return std::nullopt;
    trial_ = Trial{.address = from, .ends = now + kTrialTime};
    fill_random(trial_->token);
    challenge.former = proved_;
  }
  if (now < trial_->next_challenge) return std::nullopt;
  trial_->next_challenge = now + (challenge.padded ? kSpacingWhileSending : kSpacingWhileWaiting);
  challenge.token = trial_->token;
  return challenge;
}

void PeerPath::on_response(ByteView token) {
  if (!trial_ || !std::ranges::equal(token, trial_->token)) return;
  const bool was_padded = trial_->address.ip == proved_.ip;
  destination_ = proved_ = trial_->address;
  if (was_padded) return trial_.reset();
  // The address is proved, but not that its path carries a full packet.
  trial_->next_challenge += kSpacingWhileSending;
  fill_random(trial_->token);
}

void PeerPath::expire(Instant now) {
  if (now < deadline()) return;
  trial_.reset();
  destination_ = proved_;
}

}  // namespace holdfast::inline transport::quic
