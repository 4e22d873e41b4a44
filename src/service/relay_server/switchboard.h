#pragma once

#include <map>

#include "control/bulletin/bulletin.h"
#include "service/relay_server/request_router.h"

namespace holdfast::inline service {

// Gives each request on the public port to the router of its stream. Thread-safe.
class Switchboard {
 public:
  struct Lines {
    std::shared_ptr<RequestRouter> front;      // for what is of no stream, or with no campus for everything
    std::shared_ptr<const Bulletin> bulletin;  // of a campus
    std::map<std::string, std::shared_ptr<RequestRouter>> by_stream;
    std::vector<ListedRecorder> recorders;  // with no campus
  };

  void connect(Lines lines) { lines_.publish(std::make_shared<Lines>(std::move(lines))); }
  // Before any request comes.
  void open_launch_door(HttpHandler door) { launch_door_ = std::move(door); }
  void open_instructor_door(HttpHandler door) { instructor_door_ = std::move(door); }
  // While it may not know who has been revoked, /join waits and /watch is refused.
  void hold_viewers(bool holds) { holds_viewers_ = holds; }
  // Until then /join says that handshakes wait, and players do not race theirs by TCP.
  void say_busy(Instant until) { busy_until_ = until; }
  // For an encoder that looks for its twin.
  void tell_fleet_port(std::uint16_t port) { fleet_port_ = port; }

  [[nodiscard]] HttpResponse answer(const HttpRequest& request) const;
  [[nodiscard]] WatchDecision watch(const HttpRequest& request) const;

 private:
  [[nodiscard]] HttpResponse hold(const HttpRequest& request, Instant until) const;

  Snapshot<std::shared_ptr<const Lines>> lines_;
  HttpHandler launch_door_;
  HttpHandler instructor_door_;
  std::atomic<bool> holds_viewers_ = false;
  std::atomic<Instant> busy_until_ = kLongAgo;
  std::atomic<std::uint16_t> fleet_port_ = 0;
};

}  // namespace holdfast::inline service
