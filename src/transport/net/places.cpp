#include "transport/net/places.h"

#include <cerrno>

#include "transport/net/descriptor.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline transport {

tl::expected<HostPort, std::string> parse_advertised(std::string_view text, std::uint16_t default_port) {
  const bool has_port = text.find(':') != std::string_view::npos && !text.ends_with(']');
  return parse_host_port(std::string(text) + (has_port ? "" : ':' + std::to_string(default_port)));
}

tl::expected<HostPort, std::string> parse_page_url(std::string_view text) {
  const bool is_secure = text.starts_with("https://");
  if (is_secure || text.starts_with("http://")) {
    text.remove_prefix(text.find("//") + 2);
    if (text.ends_with('/')) text.remove_suffix(1);
    if (text.find_first_of("/?#@") == std::string_view::npos)
      return parse_advertised(text, is_secure ? 443 : 80);
  }
  return tl::unexpected<std::string>("must be https://HOST or https://HOST:PORT, with no path");
}

bool is_loopback(const HostPort& place) {
  const auto address = parse_address(format_host_port(place));
  return address ? is_loopback(*address) : place.host == "localhost";
}

bool is_wildcard(const HostPort& place) {
  const auto address = parse_address(format_host_port(place));
  return address && is_wildcard(*address);
}

Address local_address_toward(const Address& peer) {
  if (is_loopback(peer)) return is_ipv4(peer) ? loopback_address(0) : Address{.ip = peer.ip};
  return parse_address(is_ipv4(peer) ? "0.0.0.0:0" : "[::]:0").value();
}

Address bindable(const Address& local) {
  if (local.ip != Address().ip) return local;
  const Descriptor trial(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool lacks_ipv6 = trial.get() < 0 && errno == EAFNOSUPPORT;
  return lacks_ipv6 ? parse_address(format_host_port({"0.0.0.0", local.port})).value() : local;
}

std::optional<Address> source_toward(const Address& peer) {
  const int family = is_ipv4(peer) ? AF_INET : AF_INET6;
  const Descriptor trial(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress name = to_socket_address(peer, family);
  socklen_t size = socket_address_size(family);
  if (trial.get() < 0 || connect(trial.get(), &name.any, size) != 0 ||
      getsockname(trial.get(), &name.any, &size) != 0)
    return std::nullopt;
  return from_socket_address(name.any);
}

bool has_route_to(const Address& peer) {
  return source_toward(peer).has_value();
}

}  // namespace holdfast::inline transport
