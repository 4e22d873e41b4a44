#pragma once

#include <chrono>
#include <optional>

#include "core/base/time.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline transport {

// The latency in which SRT can resend what such a link loses. It is never under SRT's default.
std::chrono::milliseconds fitting_latency(Duration round_trip);
// For a presenter's own calls to each of two encoders, which must play at the same time and cannot compare
// their links before they answer. It fits a round trip of 100 ms.
inline constexpr std::chrono::milliseconds kLatencyOfAPair = 500ms;
bool sets_latency(const SrtUrl& url);
// Times a listener's answer to the first request of a handshake, which commits it to nothing. Waits up to 1
// s.
std::optional<Duration> measure_round_trip(const SrtUrl& listener);

}  // namespace holdfast::inline transport
