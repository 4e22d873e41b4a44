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

// Counts as one of a personal ticket's connections until its last copy is destroyed.
using TicketHold = std::shared_ptr<void>;

struct JoinDecision {
  TicketFault fault{};
  std::string
      pass;  // a ticket to use from now on, good for this visit to this lecture; empty if none is needed
};

struct EarlyDecision {
  TicketFault fault{};
  LectureId only{};  // the one lecture that the ticket is for, if it names one
  std::string pass;  // to wait with, if the ticket may not last
};

// Who has opened a connection.
struct Bearer {
  std::vector<RevocationId> ids;                                            // as ids_of()
  std::chrono::sys_seconds since;                                           // as the ticket's
  std::chrono::sys_seconds latest_start = std::chrono::sys_seconds::max();  // the same
  // Of a personal ticket:
  std::string holder;
  bool is_instructor = false;
  HoldersDevice device;
};

struct ConnectDecision {
  TicketFault fault{};
  TicketHold hold;
  Bearer bearer;
};

// Judges the tickets shown to one relay. With no keys configured it lets everyone in. Thread-safe.
class TicketVerifier {
 public:
  // Reads the platform's public keys. Throws std::runtime_error that names a bad one.
  // With a `sibling`, which is of another stream, it shares that one's keys and counts instead.
  explicit TicketVerifier(const RelaySettings& settings, const TicketVerifier* sibling = nullptr);
  ~TicketVerifier();

  // Takes new keys. Connections already made are kept, and stay counted.
  // Throws std::runtime_error if they would turn tickets on or off.
  void reload(const Keyring& keys);
  // Its siblings refuse them too.
  void refuse(std::shared_ptr<const Revocations> revocations);
  // It and its siblings then take that in place of `now`. `origin` is that time at the monotonic clock's
  // zero.
  void go_by_campus_time(WallTime origin);

  // For GET /join.
  [[nodiscard]] JoinDecision join(WallTime now, CurrentLecture lecture, std::string_view ticket,
                                  TabKey tab = {}) const;
  // For each WebTransport or WebSocket /watch. One with no `tab` is a device of its own.
  [[nodiscard]] ConnectDecision connect(WallTime now, CurrentLecture lecture, std::string_view ticket,
                                        TabKey tab = {});

  // For a ticket of any stream that has no lecture open. `last` is the one that ended last.
  [[nodiscard]] EarlyDecision come_early(WallTime now, std::string_view ticket, LectureId last = {}) const;

  // Refuses these holders, and no others, as having too many devices.
  void bar(HolderRoll::Barred holders);
  [[nodiscard]] std::uint32_t max_devices() const;

  [[nodiscard]] std::uint64_t refusals(TicketFault fault) const;

 private:
  struct Common;
  class State;
  std::shared_ptr<Common> common_;
  std::shared_ptr<State> state_;
};

}  // namespace holdfast::inline service
