#pragma once

#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "lab/swarm/web_client.h"
#include "lab/world/world.h"
#include "transport/net/contact.h"

namespace holdfast::inline lab {

// How to reach a fleet.
struct FleetAccess {
  std::vector<std::string> relays;  // `HOST:PORT` or `https://HOST:PORT`, in the order of World::relays()
  std::string ticket;
  std::string ca_file;
  // One for each of a scenario's `lectures`. `ticket` is then for a stream that every relay carries.
  std::vector<std::string> lecture_tickets;
};

// Gives the world's lectures the ids under which the campus has them open, and its servers record them.
void adopt_booked_ids(World& world, const FleetAccess& access);

// Where a contact leads.
struct Destination {
  RelayId relay{};
  Contact contact;
  WebTarget watch;
  bool has_websocket = true;  // not if the ticket would cross a network in the clear
};

// Each relay's contact, kept fresh from its join endpoint, since a restart changes the certificate.
// Any thread may call it.
class SwarmDirectory {
 public:
  // Throws std::runtime_error, naming the relay, unless all of them answer within a few seconds.
  // Of those whose contact can change, `homes` are asked every second, and the others in turn.
  SwarmDirectory(const World& world, const FleetAccess& access, std::set<RelayId> homes = {});

  [[nodiscard]] std::vector<std::string> contacts(const std::vector<RelayId>& relays) const;
  [[nodiscard]] std::vector<Address> addresses() const;
  // Nothing if it names no relay of the world.
  [[nodiscard]] std::optional<Destination> find(std::string_view contact, std::uint32_t lecture = 0) const;
  // The name that the relays give that lecture's stream.
  [[nodiscard]] const std::string& stream(std::uint32_t lecture = 0) const {
    return world_.names_lectures() ? world_.lectures()[lecture].name : stream_;
  }
  // At any relay.
  [[nodiscard]] bool has_websocket() const { return has_websocket_; }
  [[nodiscard]] const std::string& ca_file() const { return ca_file_; }

 private:
  struct Entry {
    WebTarget join;
    std::string stream;
    std::string contact;
    WebTarget watch;
    std::string trouble = "no answer";
    bool asking = false;
    bool is_settled = false;  // its contact has no pins, so no restart changes it
  };

  [[nodiscard]] bool would_expose_ticket(const WebTarget& target) const;
  void ask(Entry& entry);
  void learn(Entry& entry, const std::string& body);
  void ask_some();

  const World& world_;
  std::set<RelayId> homes_;
  std::string query_;
  std::vector<std::string> lecture_tickets_;
  std::string ca_file_;
  std::string stream_;
  bool has_websocket_ = false;
  mutable std::mutex mutex_;  // guards each entry's contact and watch
  std::vector<Entry> entries_;
  std::size_t next_asked_ = 0;
  WebClient client_;
  std::jthread thread_;
};

}  // namespace holdfast::inline lab
