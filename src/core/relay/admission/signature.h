#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::inline core {

// The first 64 bits of an HMAC of `text`, by which any relay of the fleet knows another's word.
std::uint64_t sign(std::string_view secret, std::string_view text);

}  // namespace holdfast::inline core
