#pragma once

#include "core/base/ids.h"
#include "core/base/terms.h"

namespace holdfast::inline core {

// Between servers, a message follows the ids of its lecture and its session. With the envelope this too fits
// an IPv6 path of 1,280 bytes.
inline constexpr std::size_t kFleetIdsBytes = sizeof(LectureId) + sizeof(SessionId);
inline constexpr std::size_t kMaxFleetDatagramBytes = kFleetIdsBytes + kMaxMessageBytes;

}  // namespace holdfast::inline core
