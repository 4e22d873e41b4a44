#pragma once

#include <list>
#include <stop_token>

#include "service/control_server/control_api.h"
#include "service/server/server_basics.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// Holds the catalogue, hears the hosts, and places each lecture at its time. It takes over the process's
// signals.
class ControlServer {
 public:
  // `settings` have passed require_fit(). Listens at once, or throws with one line that names the cause.
  ControlServer(const ControlSettings& settings, ServerClock& clock);

  [[nodiscard]] std::uint16_t port() const { return listener_.port(); }
  // Until SIGINT or SIGTERM.
  void run();

 private:
  ServerBasics basics_;
  std::shared_ptr<Board> board_;
  std::unique_ptr<CopyDesk> copies_;  // with SQLite
  SideThread clock_note_;
  SideThread helm_;
  std::stop_source stop_;
  SideThread sweeper_;
  std::optional<SideThread> standby_watch_;
  ControlApi api_;
  HttpServer listener_;
  std::list<SideThread> feed_followers_;
};

}  // namespace holdfast::inline service
