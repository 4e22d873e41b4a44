#pragma once

#include <cstdint>
#include <span>

#include "core/base/time.h"

// Lets an ingest host see the queue of a sender that it has never heard, with no word from anyone.
namespace holdfast::inline control {

// A stamp of a sender's MPEG-TS, and when that was sent.
struct StampTime {
  std::uint32_t stamp_ms = 0;
  std::uint64_t sent_ms = 0;  // since 1970, or zero if there has been none

  friend bool operator==(const StampTime&, const StampTime&) = default;
};

// How much later `other` was sent than `known` foretells.
Duration lateness_by(const StampTime& known, const StampTime& other);

// How late a call's first stamp is, if it goes on from any that is known to have been on time. Else zero.
Duration queue_before(const StampTime& first, std::span<const StampTime> on_time);

}  // namespace holdfast::inline control
