#pragma once

#include <chrono>
#include <optional>

#include "core/base/time.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline transport {

// The latency in which SRT can resend what such a link loses. It is never under SRT's default.
std::chrono::milliseconds fitting_latency(Duration round_trip);
bool sets_latency(const SrtUrl& url);
// Times a listener's answer to the first request of a handshake, which commits it to nothing. Waits up to 1
// s.
std::optional<Duration> measure_round_trip(const SrtUrl& listener);

}  // namespace holdfast::inline transport
