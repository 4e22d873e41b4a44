#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast::inline control {

// As 2027-02-01T09:00+01:00, with or without seconds, and with a space for the T if need be.
std::optional<std::chrono::sys_seconds> read_time(std::string_view text);
// The same, but it throws std::invalid_argument that starts with `name`.
std::chrono::sys_seconds parse_time(std::string_view name, std::string_view text);
// In UTC, as 2027-02-01T08:00:00Z.
std::string format_time(std::chrono::sys_seconds time);

}  // namespace holdfast::inline control
