#pragma once

#include <fmt/format.h>

#include <string_view>

#include "service/records/event_codec.h"

namespace holdfast::inline service {

std::string_view event_name(EventKind kind);
std::string_view frame_kind_name(FrameKind kind);

// Appends `"event":"...",...`: the kind, and the fields that it fills.
void append_event_json(const Event& event, fmt::memory_buffer& out);

}  // namespace holdfast::inline service
