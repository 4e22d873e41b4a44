#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::inline core::wire {

// Stands for a stream's name in what servers send outside any session, where nothing else has checked it.
std::uint32_t stream_tag(std::string_view name);

}  // namespace holdfast::inline core::wire
