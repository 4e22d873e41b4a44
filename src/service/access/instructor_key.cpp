#include "service/access/instructor_key.h"

namespace holdfast::inline service {
namespace {

// No stream's name has a space.
constexpr std::string_view kInstructorOf = "instructor of ";

}  // namespace

std::string sign_instructor_key(Ticket ticket, const ControlKey& key) {
  ticket.stream.insert(0, kInstructorOf);
  return sign_ticket(ticket, key);
}

bool claims_to_be_instructor_key(std::string_view text) {
  return claimed_stream(text).value_or("").starts_with(kInstructorOf);
}

tl::expected<VerifiedTicket, TicketFault> verify_instructor_key(const Keyring& keys, std::string_view text,
                                                                const Revocations& revoked,
                                                                std::chrono::sys_seconds now) {
  const std::string claimed = claimed_stream(text).value_or("");
  auto verified = keys.verify(text, claimed, {}, now);
  if (!verified) return verified;
  // Any host can sign a pass, and a platform can name any stream.
  if (!verified->is_of_control) return tl::unexpected(TicketFault::kForged);
  if (!claimed.starts_with(kInstructorOf)) return tl::unexpected(TicketFault::kWrongStream);
  verified->ticket.stream.erase(0, kInstructorOf.size());
  if (is_revoked(verified->ticket, revoked)) return tl::unexpected(TicketFault::kRevoked);
  return verified;
}

std::string instructor_link(std::string_view url, const std::string& key) {
  return std::string(url) + (url.ends_with('/') ? "" : "/") + "teach#ticket=" + key;
}

}  // namespace holdfast::inline service
