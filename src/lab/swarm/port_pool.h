#pragma once

#include <memory>

#include "core/base/address.h"
#include "lab/swarm/run_clock.h"
#include "lab/swarm/viewer_socket.h"

namespace holdfast::inline lab {

// The UDP ports that the connections of one thread share. No relay sees two connections at one address, since
// it would send their packets in one batch, and seem cheaper than it is. Toward IPv4's loopback each viewer
// has an address of its own, so a few ports do. Elsewhere a port serves one connection to each relay.
class PortPool {
 public:
  // Called with 0 and then with 1, a few batches before the receiver is.
  using Prefetch = std::function<void(int depth)>;

  // `clock` must outlive it, and it must outlive its sockets.
  explicit PortPool(const RunClock& clock);
  ~PortPool();

  static bool gives_own_addresses(const Address& relay);

  // While another of the viewer's sockets to that relay is open, the new one differs from it only in its
  // port. Throws std::system_error.
  std::unique_ptr<ViewerSocket> open(
      std::uint32_t viewer, const Address& relay, ViewerSocket::Receiver receiver,
      Prefetch prefetch = [](int /*depth*/) {});
  // Hands over what has come, with the kernel's time for each batch. Returns the time up to which that is
  // all.
  // `after_some` comes after every few batches, and may open and close sockets.
  TrueTime read(const std::function<void()>& after_some = [] {});
  // Its sockets' packets wait for this, or for a few dozen more.
  void flush();

  [[nodiscard]] std::size_t ports() const;
  // That the kernel dropped because they were not read in time.
  [[nodiscard]] std::uint64_t overflowed_batches() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline lab
