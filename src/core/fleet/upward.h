#pragma once

#include <map>

#include "core/base/event.h"
#include "core/base/fleet_datagram.h"
#include "core/base/token_bucket.h"
#include "core/fleet/envelope.h"

namespace holdfast::inline core {

// Tells destinations apart in the records.
inline std::uint32_t peer_label(const Address& address) {
  std::uint32_t label = address.port;
  for (const std::uint8_t byte : address.ip) label = label * 65599 + byte;
  return label;
}

// Everything that a server sends toward the encoders passes here, is recorded, and is kept within the promise
// of 60 messages a second to any one server and 130 in all. Reports and pages of the map have a pace of their
// own, and the allowances leave room for them.
class Upward {
 public:
  Upward(ServerPort& port, Recorder& recorder) : port_(port), recorder_(recorder) {}

  // An urgent message may run the allowance into debt, which the others then pay off.
  static constexpr double kUsual = 1;
  static constexpr double kUrgent = -1;

  [[nodiscard]] Instant ready_at(const Address& to, double balance = kUsual) const {
    const auto found = each_.find(to);
    return std::max(all_.ready_at(balance),
                    found == each_.end() ? kLongAgo : found->second.ready_at(balance));
  }

  // For a message that goes out whether or not there is room.
  void charge(Instant now, const Address& to) {
    std::erase_if(each_, [&](const auto& each) { return each.second.tokens(now) >= kBurst; });
    each_.try_emplace(to, kPerServer, kBurst).first->second.spend(now, 1);
    all_.spend(now, 1);
  }

  template <typename Message>
  void send(Instant now, const Address& to, SessionId session, const Message& message) {
    charge(now, to);
    send_uncharged(to, session, message);
  }

  template <typename Message>
  void send_uncharged(const Address& to, SessionId session, const Message& message) {
    send_written(to, session, wire::write(message).view());
  }

  void send_written(const Address& to, SessionId session, ByteView message) {
    recorder_.record({.kind = EventKind::kSentUpward,
                      .bytes = static_cast<std::uint32_t>(kFleetIdsBytes + message.size()),
                      .peer = peer_label(to)});
    send_in_session(port_, to, session, message);
  }

 private:
  static constexpr double kPerServer = 33;
  static constexpr double kInAll = 90;
  static constexpr double kBurst = 3;

  ServerPort& port_;
  Recorder& recorder_;
  std::map<Address, TokenBucket> each_;
  TokenBucket all_{kInAll, 2 * kBurst};
};

}  // namespace holdfast::inline core
