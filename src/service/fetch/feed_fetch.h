#pragma once

#include <string>

namespace holdfast::inline service {

// Gives a calendar's text. Throws ServerError, which has the cause and never the address.
std::string fetch_feed(const std::string& url);

}  // namespace holdfast::inline service
