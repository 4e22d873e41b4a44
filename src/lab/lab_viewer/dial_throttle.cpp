#include "lab/lab_viewer/dial_throttle.h"

#include <algorithm>
#include <cmath>

#include "lab/world/world.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kMostCounted = 64;
constexpr Duration kFailureCountsFor = 300s;
constexpr Duration kSuccessCountsFor = 10ms;
constexpr double kFirstDelayMs = 10;
constexpr double kLongestDelayMs = 60'000;

constexpr Duration kSocketMemory = 240s;
constexpr int kMostSocketDoublings = 16;
constexpr Range kLongestSocketDelayMs{1000, 5000};

}  // namespace

bool DialThrottle::ask(TrueTime now, Dial dial) {
  forgive(now);
  if (dial.carrier == Carrier::kWebSocket) {
    const TrueTime at = now + socket_delay();
    unopened_sockets_.insert(dial.id);
    delayed_sockets_.emplace(at, std::move(dial));
    return true;
  }
  if (handshakes_.size() + counted_until_.size() + line_.size() >= kMostCounted) return false;
  if (line_.empty()) move_up(now);
  line_.push_back({std::move(dial)});
  return true;
}

std::optional<DialThrottle::Dial> DialThrottle::take(TrueTime now) {
  if (!delayed_sockets_.empty() && delayed_sockets_.begin()->first <= now) {
    return std::move(delayed_sockets_.extract(delayed_sockets_.begin()).mapped());
  }
  if (!line_.empty()) forgive(now);
  while (head_due() <= now) {
    Waiting head = std::move(line_.front());
    line_.pop_front();
    move_up(now);
    if (!head.given_up) {
      handshakes_.insert(head.dial.id);
      return std::move(head.dial);
    }
    counted_until_.insert(now + kFailureCountsFor);
  }
  return std::nullopt;
}

TrueTime DialThrottle::due() const {
  TrueTime due = head_due();
  if (!line_.empty() && !counted_until_.empty()) due = std::min(due, *counted_until_.begin());
  return delayed_sockets_.empty() ? due : std::min(due, delayed_sockets_.begin()->first);
}

void DialThrottle::on_opened(TrueTime now, ConnectionId id) {
  if (handshakes_.erase(id) > 0) counted_until_.insert(now + kSuccessCountsFor);
  if (unopened_sockets_.erase(id) > 0) socket_outcomes_.emplace_back(now, true);
}

void DialThrottle::on_ended(TrueTime now, ConnectionId id) {
  if (handshakes_.erase(id) > 0) counted_until_.insert(now + kFailureCountsFor);
  if (unopened_sockets_.erase(id) > 0) socket_outcomes_.emplace_back(now, false);
  std::erase_if(delayed_sockets_, [id](const auto& delayed) { return delayed.second.id == id; });
  // It keeps its place in the line, and fails when its turn comes.
  for (Waiting& waiting : line_) waiting.given_up |= waiting.dial.id == id;
}

void DialThrottle::forgive(TrueTime now) {
  counted_until_.erase(counted_until_.begin(), counted_until_.upper_bound(now));
  std::erase_if(socket_outcomes_,
                [now](const auto& outcome) { return outcome.first + kSocketMemory <= now; });
}

void DialThrottle::move_up(TrueTime now) {
  head_since_ = now;
  head_factor_ = 0.5 + random_.unit();
}

TrueTime DialThrottle::head_due() const {
  if (line_.empty()) return kForever;
  const auto counted = static_cast<int>(handshakes_.size() + counted_until_.size());
  const double delay_ms =
      counted == 0 ? 0 : std::min(std::ldexp(kFirstDelayMs, counted - 1), kLongestDelayMs);
  return head_since_ + from_milliseconds(delay_ms * head_factor_);
}

Duration DialThrottle::socket_delay() {
  const auto opened =
      std::ranges::count_if(socket_outcomes_, [](const auto& outcome) { return outcome.second; });
  const auto failed = std::ssize(socket_outcomes_) - opened;
  const auto doublings = static_cast<int>(std::ssize(unopened_sockets_) + failed / (opened + 1));
  const double longest_ms = kLongestSocketDelayMs.draw(random_);
  return from_milliseconds(std::floor(std::ldexp(longest_ms, std::min(doublings - kMostSocketDoublings, 0))));
}

}  // namespace holdfast::inline lab
