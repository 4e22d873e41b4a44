#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "control/bulletin/control_key.h"
#include "control/bulletin/revocations.h"
#include "core/base/ids.h"
#include "service/access/public_keys.h"
#include "service/access/student_id.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

inline constexpr std::size_t kMaxTicketBytes = 4096;

enum class TicketFault : std::uint8_t {
  kNone,
  kMissing,
  kMalformed,
  kForged,
  kExpired,
  kNotYetValid,
  kWrongStream,
  kWrongAudience,
  kTooManyConnections,
  kEnded,
  kRevoked,
};
inline constexpr std::size_t kTicketFaultCount = 11;

// A short label for logs and metrics, such as "expired".
const char* name(TicketFault fault);
// One sentence for the student.
const char* explain(TicketFault fault);
int http_status(TicketFault fault);

// The lecture that a stream has now.
struct CurrentLecture {
  LectureId id{};  // none if it has none, and a ticket may then name any
  std::chrono::sys_seconds last_end = std::chrono::sys_seconds::max();
  std::chrono::sys_seconds began;  // zero if it is not known, and the greatest time if it surely has not
  std::chrono::sys_seconds counted_since;  // as in LecturePlan
  // When a newcomer counts as having come, unless the last picture may have passed. That is compared with the
  // end by an encoder's clock, so a relay's own will not do.
  std::optional<std::chrono::sys_seconds> arrival;
  std::chrono::seconds clock_ahead{};  // as PlanExchange's, for when it may have

  // Whoever came after the last lecture was on has been waiting for this one, whatever id it was told.
  [[nodiscard]] bool is_awaited_by(LectureId told, std::chrono::sys_seconds came_at) const;
};

// What a ticket says. On the wire it is a JWT.
struct Ticket {
  std::string stream;
  std::string holder;  // empty on a course link, which a whole class shares
  std::chrono::sys_seconds starts;
  std::chrono::sys_seconds expires;
  bool is_pass = false;               // given out by a relay for one visit, and never extended
  LectureId lecture{};                // none if it is for any lecture of the stream
  std::chrono::sys_seconds given_at;  // of a pass, or a hall's link, that may be for more than one lecture
  std::uint32_t serial = 0;  // tells it from a link that says the same, so that each is revoked alone
  RevocationId link{};       // once it has been read: its own, or that of the link behind a pass
  // Of a hall's link, and of its passes:
  std::chrono::sys_seconds made_at;    // zero if it has a start of its own and names no lecture
  std::chrono::sys_seconds link_ends;  // zero if it names a lecture
  LectureId follows{};                 // of an early pass: the last of its stream that had ended
  bool is_of_instructor = false;

  // It was given with no lecture in view, and is exchanged for a lecture's pass that lasts no longer.
  [[nodiscard]] bool is_early_pass() const { return is_pass && lecture == LectureId{}; }
  // In a hall, its holder belongs to no lecture whose last picture came before this.
  [[nodiscard]] std::chrono::sys_seconds since() const {
    if (!is_pass && lecture != LectureId{}) return {};
    return starts != std::chrono::sys_seconds{} ? starts : given_at;
  }
  // It does not open that lecture if that begins later. A link that has had none yet may wait for its first.
  [[nodiscard]] std::chrono::sys_seconds latest_start(const CurrentLecture& current) const {
    return link_ends == std::chrono::sys_seconds{} || made_at > current.last_end
               ? std::chrono::sys_seconds::max()
               : link_ends;
  }
};

// Why a ticket does not open a lecture that was on from `from` until `until`, if it does not. Relays and
// recorders both go by this.
TicketFault fault_at_lecture(const Ticket& ticket, const CurrentLecture& lecture,
                             std::chrono::sys_seconds from, std::chrono::sys_seconds until);

// With no stream, of all streams.
RevocationId student_id(const std::string& holder, std::string_view stream = "");
// To revoke any of these is to shut the ticket out.
std::vector<RevocationId> ids_of(const Ticket& ticket);
bool is_revoked(const Ticket& ticket, const Revocations& revocations);
// What a whole ticket says, with nothing verified.
std::optional<Ticket> claimed_ticket(std::string_view text);
// The ticket in a link, or the text itself if it is no link.
std::string_view ticket_in(std::string_view link);

std::string sign_ticket(const Ticket& ticket, std::string_view signing_key);
std::string sign_ticket(const Ticket& ticket, const ControlKey& key);

// What a ticket claims, before anything is verified: empty if it names no stream, and nothing if it is no
// ticket.
std::optional<std::string> claimed_stream(std::string_view text);

// Its `follows`, if it claims to be an early pass.
std::optional<LectureId> claimed_to_follow(std::string_view text);

struct VerifiedTicket {
  Ticket ticket;
  // Signs this ticket's passes, so that retiring a key ends them along with its links, and no others.
  std::string_view pass_key;
  bool is_of_control = false;
  bool is_of_platform = false;
};

// All the keys whose tickets a relay honours.
class Keyring {
 public:
  // Reads the platform's public keys. Throws std::runtime_error that names a bad one.
  explicit Keyring(AccessSettings settings, const std::string& fleet_secret = "");

  [[nodiscard]] const AccessSettings& settings() const { return settings_; }
  [[nodiscard]] tl::expected<VerifiedTicket, TicketFault> verify(std::string_view text,
                                                                 std::string_view stream,
                                                                 CurrentLecture lecture,
                                                                 std::chrono::sys_seconds now) const;

 private:
  AccessSettings settings_;
  std::vector<PublicKey> public_keys_;
  std::vector<std::string> platform_pass_keys_;  // the first signs
  std::vector<std::string> control_pass_keys_;   // one for each of control's keys
};

}  // namespace holdfast::inline service
