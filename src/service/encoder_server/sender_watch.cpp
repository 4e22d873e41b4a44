#include "service/encoder_server/sender_watch.h"

#include <sys/socket.h>

#include <utility>

#include "transport/net/addresses.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline service {
namespace {

// One that is cut off closes its port too, but only after SRT's 5 s.
constexpr Duration kLatestRefusal = 3s;
// So does one that a copier hangs up on, but then the call ends here too.
constexpr Duration kEndArrives = 500ms;
// What waited through a stall, here or at a copier, may be from a sender that has given up since.
constexpr Duration kBacklogArrives = 1s;

}  // namespace

void SenderWatch::probe(Instant now, const std::string& place, Instant heard_until) {
  if (place.ends_with(':')) return;
  if (std::exchange(place_, place) != place) {
    sending_at_ = now;
    has_outlasted_refusal_ = false;
    refused_at_ = kNever;
    socket_.reset();
    const auto address = parse_address(place);
    if (!address || address->port == 0) return;
    const int family = is_ipv4(*address) ? AF_INET : AF_INET6;
    const SocketAddress name = to_socket_address(*address, family);
    socket_.emplace(socket(family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (connect(socket_->get(), &name.any, socket_address_size(family)) != 0) socket_.reset();
  }
  if (heard_until > now - kBacklogArrives && std::exchange(sending_at_, now) < now - kLatestRefusal)
    resumed_at_ = now;
  if (heard_until < resumed_at_ + kBacklogArrives) return;
  has_outlasted_refusal_ = refused_at_ <= now - kEndArrives;
  if (!socket_ || refused_at_ != kNever || heard_until < now - kLatestRefusal) return;
  if (send(socket_->get(), "", 0, 0) < 0 && errno == ECONNREFUSED) refused_at_ = now;
}

// A firewall may refuse while the sender goes on.
bool SenderWatch::has_died(const std::string& place, Instant heard_until) const {
  return (place == place_ || place.ends_with(':')) && has_outlasted_refusal_ && heard_until <= refused_at_;
}

}  // namespace holdfast::inline service
