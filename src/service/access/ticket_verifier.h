#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "service/access/holder_seats.h"
#include "service/access/ticket.h"
#include "service/settings/settings.h"
#include "transport/net/certificate.h"

namespace holdfast::inline service {

// A viewer races handshakes and keeps a standby, so one device holds several connections.
inline constexpr std::uint32_t kConnectionsPerDevice = 4;

// Counts as one of a personal ticket's connections until its last copy is destroyed.
using TicketHold = std::shared_ptr<void>;

struct JoinDecision {
  TicketFault fault{};
  std::string
      pass;  // a ticket to use from now on, good for this visit to this lecture; empty if none is needed
};

struct ConnectDecision {
  TicketFault fault{};
  TicketHold hold;
  std::optional<HolderTag> holder;  // of a personal ticket
};

// Judges the tickets shown to one relay. With no keys configured it lets everyone in. Thread-safe.
class TicketVerifier {
 public:
  // Reads the platform's public keys. Throws std::runtime_error that names a bad one.
  explicit TicketVerifier(const RelaySettings& settings);
  ~TicketVerifier();

  // Takes new keys. Connections already made are kept, and stay counted.
  // Throws std::runtime_error if they would turn tickets on or off.
  void reload(const Keyring& keys);

  // For GET /join.
  [[nodiscard]] JoinDecision join(WallTime now, CurrentLecture lecture, std::string_view ticket) const;
  // For each WebTransport or WebSocket /watch.
  [[nodiscard]] ConnectDecision connect(WallTime now, CurrentLecture lecture, std::string_view ticket);

  // Refuses these holders, and no others, as having too many devices.
  void bar(std::vector<HolderTag> holders);
  // Of one holder: its connections here, and its seats in the fleet.
  [[nodiscard]] std::uint32_t limit() const;

  [[nodiscard]] std::uint64_t refusals(TicketFault fault) const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace holdfast::inline service
