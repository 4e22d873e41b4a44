#pragma once

#include "service/access/ticket.h"

// What opens the instructor's page of one course. It is a ticket that control has signed for a stream which
// cannot exist, so it seats nobody, and no link to watch with can pass for one.
namespace holdfast::inline service {

std::string sign_instructor_key(Ticket ticket, const ControlKey& key);
// Nothing is verified.
bool claims_to_be_instructor_key(std::string_view text);
// The ticket that it gives has the course's own stream.
tl::expected<VerifiedTicket, TicketFault> verify_instructor_key(const Keyring& keys, std::string_view text,
                                                                const Revocations& revoked,
                                                                std::chrono::sys_seconds now);
// `url` is fleet.url.
std::string instructor_link(std::string_view url, const std::string& key);

}  // namespace holdfast::inline service
