#pragma once

#include <poll.h>

#include <memory>
#include <optional>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "transport/http/identity.h"

namespace holdfast::inline transport {
class TlsSocket;
}

namespace holdfast::inline service {

// No call of it waits. It breaks once the caller's host has answered nothing for 5 s.
class TcpCall {
 public:
  explicit TcpCall(std::shared_ptr<TlsSocket> socket);

  [[nodiscard]] const Address& peer() const { return peer_; }
  // Nothing once it has ended.
  std::optional<std::size_t> read(std::span<std::uint8_t> into);
  // What the next read should wait for. Nothing if it need not wait.
  [[nodiscard]] std::optional<pollfd> awaited() const { return awaited_; }
  // It fails for a caller who has long read nothing.
  bool write(ByteView bytes);

 private:
  std::shared_ptr<TlsSocket> socket_;
  Address peer_;
  std::optional<pollfd> awaited_;
  bool has_shaken_hands_ = false;
};

// Its calls must not outlive it.
class TcpPort {
 public:
  // Listens at once, or throws std::runtime_error.
  explicit TcpPort(const Address& place);
  ~TcpPort();

  // For a new call.
  [[nodiscard]] pollfd awaited() const;
  // It does not wait for one. With no `identity` the call has no TLS.
  std::optional<TcpCall> accept(HttpsIdentity identity);

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace holdfast::inline service
