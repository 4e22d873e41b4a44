#include "service/encoder_server/sender_watch.h"

#include <sys/socket.h>

#include <utility>

#include "transport/net/addresses.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline service {
namespace {

// One that is cut off closes its port too, but only after SRT's 5 s.
constexpr Duration kLatestRefusal = 3s;

}  // namespace

void SenderWatch::probe(Instant now, const std::string& place, Instant heard_until) {
  if (std::exchange(place_, place) != place) {
    refused_at_ = kNever;
    socket_.reset();
    const auto address = parse_address(place);
    if (!address) return;
    const int family = is_ipv4(*address) ? AF_INET : AF_INET6;
    const SocketAddress name = to_socket_address(*address, family);
    socket_.emplace(socket(family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (connect(socket_->get(), &name.any, socket_address_size(family)) != 0) socket_.reset();
  }
  if (!socket_ || refused_at_ != kNever || heard_until < now - kLatestRefusal) return;
  if (send(socket_->get(), "", 0, 0) < 0 && errno == ECONNREFUSED) refused_at_ = now;
}

// A firewall may refuse while the sender goes on.
bool SenderWatch::has_died(const std::string& place, Instant heard_until) const {
  return place == place_ && refused_at_ != kNever && heard_until <= refused_at_;
}

}  // namespace holdfast::inline service
