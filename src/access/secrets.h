#pragma once

#include <string>
#include <string_view>

namespace holdfast {

// 256 random bits, in hexadecimal.
std::string make_secret();

// Shows that its maker holds `secret`, for `purpose` alone: HMAC-SHA-256, in hexadecimal.
std::string make_proof(std::string_view secret, std::string_view purpose);

// Takes the same time wherever the two differ.
bool same_secret(std::string_view one, std::string_view other);

}  // namespace holdfast
