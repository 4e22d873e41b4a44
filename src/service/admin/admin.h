#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/encoder/encoder.h"
#include "core/relay/relay.h"
#include "service/access/ticket_verifier.h"
#include "service/admin/heartbeat.h"
#include "service/settings/settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// A figure of the process that no core knows. It is exported as holdfast_<name>.
struct Figure {
  std::string name;  // a counter's ends in _total
  std::string help;
  double value = 0;
  std::string label;  // optional, with its value: several figures may then share a name
  std::string label_value;
};

// Hooks are called on other threads, from the making of the handler until its end.
struct EncoderHooks {
  std::function<EncoderStatus()> status;
  std::function<HeartbeatNews()> news;
  std::vector<ListedRelay> relays;
  std::function<std::vector<Figure>()> figures;  // optional
  std::uint32_t id = 1;                          // which of the encoders it is
  std::vector<std::uint32_t> voters;
  std::function<bool()> declare_peer_dead;  // false if it is refused; optional
  std::string peer_host;                    // the other one's, if any
};

struct RelayHooks {
  RelayId id{};
  std::function<RelayStatus()> status;
  std::function<std::vector<Figure>()> figures;  // optional
  std::function<void()> drain;
  std::function<Duration()> drain_left = [] { return Duration{}; };  // all of its time, until a drain starts
  const TicketVerifier* verifier = nullptr;                          // optional
  std::function<bool()> is_hung = [] { return false; };              // its status is then an old one
  std::function<bool()> has_lapsed_certificate = [] { return false; };
  bool is_of_campus = false;  // then it may have no lecture, and control judges those that it has
};

// Each answers every request to a server's admin listener, which is apart from the one that students reach.
HttpHandler encoder_admin(const ServerSettings& settings, EncoderHooks hooks);
HttpHandler relay_admin(const ServerSettings& settings, RelayHooks hooks);

}  // namespace holdfast::inline service
