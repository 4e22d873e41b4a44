#pragma once

#include <list>

#include "control/plan/plan_exchange.h"
#include "service/control_server/control_api.h"
#include "service/server/address_book.h"
#include "service/server/fleet_socket.h"
#include "service/server/server_basics.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// Holds the catalogue, and opens and ends each lecture at its time. To the encoders it is one more server
// with a plan, so nothing waits for it. It takes over the process's signals.
class ControlServer {
 public:
  // Listens at once, or throws with one line that names the cause.
  ControlServer(const ControlSettings& settings, ServerClock& clock);

  [[nodiscard]] std::uint16_t port() const { return api_.port(); }
  // Until SIGINT or SIGTERM.
  void run();

 private:
  struct Course {
    Course(ControlServer& server, const std::string& stream, const std::vector<std::string>& places,
           const PlanKey& key);

    AddressBook encoders;
    PlanExchange plans;
    Instant changed_at = kLongAgo;  // by this server
    LecturePlan confirmed;          // by an encoder
  };

  std::list<Course> open_courses(const ControlSettings& settings);
  void on_datagram(const Address& from, ByteView datagram);
  void steer(Instant now, Course& course);
  void publish(Instant now, const std::list<Course>& courses);

  ServerBasics basics_;
  Catalogue catalogue_;
  FleetSocket fleet_;
  Snapshot<StreamViews> views_;
  std::list<Course> courses_;
  AdminListener api_;
};

}  // namespace holdfast::inline service
