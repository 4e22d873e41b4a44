#include "transport/srt/srt_port.h"

#include <srt/access_control.h>
#include <srt/srt.h>

#include <array>
#include <system_error>
#include <utility>

#include "transport/srt/copy_name.h"
#include "transport/srt/srt_latency.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

// In the order of SrtPort::Refusal.
constexpr std::array kRejectReasons{SRT_REJX_NOTFOUND, SRT_REJX_FORBIDDEN, SRT_REJX_CONFLICT,
                                    SRT_REJX_OVERLOAD};

void set_latency(SRTSOCKET call, std::chrono::milliseconds latency) {
  const auto milliseconds = static_cast<int>(latency.count());
  srt_setsockflag(call, SRTO_RCVLATENCY, &milliseconds, sizeof milliseconds);
}

std::uint32_t alias_of(const sockaddr& peer) {
  return ntohl(reinterpret_cast<const sockaddr_in&>(peer).sin_addr.s_addr);
}

std::string last_error() {
  int system_error = 0;
  srt_getlasterror(&system_error);
  return system_error != 0 ? std::generic_category().message(system_error) : srt_getlasterror_str();
}

std::string stream_id_of(SRTSOCKET id) {
  constexpr int kLongestStreamId = 512;
  std::array<char, kLongestStreamId + 1> text{};
  int size = kLongestStreamId;
  srt_getsockflag(id, SRTO_STREAMID, text.data(), &size);
  return text.data();
}

}  // namespace

SrtPort::SrtPort(const SrtUrl& url, Screen screen)
    : screen_(std::move(screen)),
      fits_latency_(!sets_latency(url)),
      is_one_of_a_pair_(url.is_one_of_a_pair) {}

tl::expected<std::unique_ptr<SrtPort>, std::string> SrtPort::open(const SrtUrl& url, Screen screen,
                                                                  ServedCalls former) {
  const auto address = resolve_address(url.place);
  if (!address) return tl::unexpected(address.error());
  std::unique_ptr<SrtPort> port(new SrtPort(url, std::move(screen)));
  const auto socket = port->socket_ = std::make_shared<SrtSocket>(SRT_EPOLL_IN);
  if (const auto refused = configure_receiver(*socket, url))
    return tl::unexpected("bad value for " + *refused);

  const auto on_call = [](void* self, SRTSOCKET call, int, const sockaddr* peer, const char* stream_id) {
    return static_cast<SrtPort*>(self)->lets_in(call, alias_of(*peer), stream_id) ? 0 : -1;
  };
  srt_listen_callback(socket->id(), on_call, port.get());
  SocketAddress inner{.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}}};
  int size = sizeof inner.v4;
  if (srt_bind(socket->id(), &inner.any, size) != 0 || srt_getsockname(socket->id(), &inner.any, &size) != 0)
    return tl::unexpected(last_error());
  try {
    port->door_.emplace(*address, ntohs(inner.v4.sin_port), std::move(former));
  } catch (const std::system_error& error) {
    return tl::unexpected(error.code().message());
  }
  constexpr int kBacklog = 256;  // every hall calls at the same moment after a restart
  if (srt_listen(socket->id(), kBacklog) != 0) return tl::unexpected(last_error());
  return port;
}

bool SrtPort::lets_in(int call, std::uint32_t alias, std::string_view stream_id) {
  const auto passphrase = screen_(stream_id);
  if (!passphrase) {
    srt_setrejectreason(call, kRejectReasons.at(static_cast<std::size_t>(passphrase.error())));
    return false;
  }
  // The copies of one call must reach both encoders at the same time.
  if (fits_latency_ && !presenter_of_copy(stream_id))
    set_latency(call, is_one_of_a_pair_ ? kLatencyOfAPair : fitting_latency(door_->caller(alias).handshake));
  if (kind_of_call(stream_id).is_page()) deliver_all_at_once(call);
  return srt_setsockflag(call, SRTO_PASSPHRASE, passphrase->data(), static_cast<int>(passphrase->size())) ==
         0;
}

std::optional<SrtPort::Caller> SrtPort::accept(std::chrono::milliseconds patience) {
  if (!socket_->is_ready_within(static_cast<int>(patience.count()))) return std::nullopt;
  SocketAddress peer{};
  int size = sizeof peer;
  const SRTSOCKET id = srt_accept(socket_->id(), &peer.any, &size);
  if (id == SRT_INVALID_SOCK) return std::nullopt;
  const auto socket = std::make_shared<SrtSocket>(SRT_EPOLL_IN, id);
  socket->echo = door_->watch(alias_of(peer.any));
  return Caller{socket, door_->caller(alias_of(peer.any)).address, stream_id_of(id),
                socket->get(SRTO_RCVLATENCY)};
}

}  // namespace holdfast::inline transport
