#pragma once

#include "service/settings/server_settings.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

// Where a server must listen for others to reach it by the name in `place`. It may block.
tl::expected<Address, std::string> find_own_address(const HostPort& place, const ServerSettings& settings,
                                                    const Address& known = {});
// The same for the HOST:PORT of a setting. Throws with that setting's name and the cause.
Address own_address(std::string_view name, const std::string& text, const ServerSettings& settings);

}  // namespace holdfast::inline service
