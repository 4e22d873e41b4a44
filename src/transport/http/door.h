#pragma once

#include "transport/http/input_budget.h"
#include "transport/http/session.h"
#include "transport/http/session_thread.h"

namespace holdfast::inline transport {

// A thread for handshakes, requests and files. It may use all of an idle core. Where the server has
// WebSockets, it runs at a lower priority than the threads that stream.
class Door {
 public:
  explicit Door(HttpCommons& commons);

  [[nodiscard]] boost::asio::io_context& io() { return thread_.io(); }
  // From any thread. `socket` must be of io().
  void admit(ConnectionId id, TlsSocket socket);
  // Calls `first` on its thread, ends its connections, and waits for that.
  void stop(const std::function<void()>& first);

 private:
  bool make_room(const Address& newcomer);
  std::optional<ConnectionId> choose_loser(const Address& newcomer);
  void forget(ConnectionId id);

  HttpCommons& commons_;
  InputBudgets input_;
  SessionThread<RequestSession> thread_;
  Downloads downloads_;
  std::map<Address, std::size_t> connections_of_;  // by host
};

}  // namespace holdfast::inline transport
