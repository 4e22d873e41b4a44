#include "core/fleet/upward.h"

#include "core/base/fleet_datagram.h"

namespace holdfast::inline core {
namespace {

// A second, and the time by which a message may leave later than the clock was read for it.
constexpr Duration kWindow = 1020ms;
// A message that can wait leaves room for those that cannot, and they leave room for reports.
constexpr std::size_t kKeptForReports = 2;
constexpr std::size_t kKeptFromPaced = 4;

}  // namespace

std::uint32_t peer_label(const Address& address) {
  std::uint32_t label = address.port;
  for (const std::uint8_t byte : address.ip) label = label * 65599 + byte;
  return label;
}

Instant Upward::Window::open_at(std::size_t spare) const {
  const std::size_t room = limit_ - spare;
  return sent_.size() < room ? kLongAgo : sent_[room - 1] + kWindow;
}

void Upward::Window::add(Instant now) {
  sent_.insert(sent_.begin(), now);
  if (sent_.size() > limit_) sent_.pop_back();
}

Instant Upward::ready_at(const Address& to, double balance) const {
  const auto within = [&](const Budget& budget) {
    return std::max(budget.pace.ready_at(balance),
                    budget.window.open_at(balance < kUsual ? kKeptForReports : kKeptFromPaced));
  };
  const auto found = each_.find(to);
  return std::max(within(all_), found == each_.end() ? kLongAgo : within(found->second));
}

void Upward::send_written(Instant now, const Address& to, SessionId session, ByteView message) {
  send_at_own_pace(now, to, session, message);
  each_[to].pace.spend(now, 1);
  all_.pace.spend(now, 1);
}

void Upward::send_at_own_pace(Instant now, const Address& to, SessionId session, ByteView message) {
  if (!admit(now, to, kKeptForReports)) return;
  recorder_.record({.kind = EventKind::kSentUpward,
                    .bytes = static_cast<std::uint32_t>(kFleetIdsBytes + message.size()),
                    .peer = peer_label(to)});
  send_in_session(port_, to, session, message);
}

bool Upward::admit_report(Instant now, const Address& to) {
  return admit(now, to, 0);
}

bool Upward::admit(Instant now, const Address& to, std::size_t spare) {
  std::erase_if(each_, [&](const auto& each) { return each.second.window.is_empty(now); });
  Window& own = each_[to].window;
  if (now < std::max(own.open_at(spare), all_.window.open_at(spare))) return false;
  own.add(now);
  all_.window.add(now);
  return true;
}

}  // namespace holdfast::inline core
