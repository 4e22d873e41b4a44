#pragma once

#include <fmt/format.h>

#include <optional>
#include <random>
#include <string>
#include <string_view>

#include "transport/net/addresses.h"

// A relay's call to an encoder has a name, in SRT's stream id. It gives the presenter's address, and it lets
// the encoder refuse a call that it has turned away when that is dialled again.
namespace holdfast::inline transport {

inline constexpr std::string_view kCopyPrefix = "holdfast-copy/";

inline std::string draw_copy_name(const Address& presenter) {
  return fmt::format("{}{:08x}/{}", kCopyPrefix, std::random_device()(), format_address(presenter));
}

// Nothing if a presenter has called directly.
inline std::optional<Address> presenter_of_copy(std::string_view stream_id) {
  if (!stream_id.starts_with(kCopyPrefix)) return std::nullopt;
  const auto presenter = parse_address(stream_id.substr(stream_id.rfind('/') + 1));
  return presenter ? std::optional(*presenter) : std::nullopt;
}

}  // namespace holdfast::inline transport
