#pragma once

#include <memory>
#include <optional>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "transport/http/identity.h"

namespace holdfast::inline transport {
class TlsSocket;
}

namespace holdfast::inline service {

// A connection that has a thread to itself. It breaks once the caller's host has answered nothing for 5 s.
class TcpCall {
 public:
  explicit TcpCall(std::shared_ptr<TlsSocket> socket);

  [[nodiscard]] const Address& peer() const { return peer_; }
  // As SrtCall::read().
  std::optional<std::size_t> read(std::span<std::uint8_t> into);
  // It does not wait, so it fails for a caller who has long read nothing.
  bool write(ByteView bytes);

 private:
  std::shared_ptr<TlsSocket> socket_;
  Address peer_;
  bool has_shaken_hands_ = false;
};

// Its calls must not outlive it.
class TcpPort {
 public:
  // Listens at once, or throws std::runtime_error.
  explicit TcpPort(const Address& place);
  ~TcpPort();

  // Waits up to 50 ms. With no `identity` the call has no TLS.
  std::optional<TcpCall> accept(HttpsIdentity identity);

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace holdfast::inline service
