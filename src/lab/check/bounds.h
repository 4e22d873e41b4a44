#pragma once

#include <cstdint>

#include "core/base/time.h"

// The numbers in the promises. The cores have their own, so that changing one of those cannot move a check.
namespace holdfast::inline lab::check {

inline constexpr std::uint32_t kMaxReferences = 8;
inline constexpr Duration kMaxCommonAge = 4s;
inline constexpr Duration kLease = 1500ms;
inline constexpr Duration kJoinedBlocks = 150ms;       // and the link's round trip
inline constexpr Duration kMaxTrail = kLease + 250ms;  // and the path's round trip
inline constexpr Duration kSettled = 5s;
inline constexpr Duration kShortBlock = 1300ms;
inline constexpr Duration kMaxNetGap = 500ms;
inline constexpr Duration kNoticeableGap = 250ms;
inline constexpr Duration kJoinBase = 2500ms;
inline constexpr int kJoinRoundTrips = 3;
inline constexpr Duration kReturnExtra = 1500ms;
inline constexpr Duration kStuck = 10s;
inline constexpr Duration kCalmAfter = 10s;
inline constexpr Duration kLongestCalmWait = 2s;
inline constexpr Duration kCatchUp = 4s;
inline constexpr Duration kLive = 1000ms;
inline constexpr double kMinFps = 20;
inline constexpr double kMinWitnessFps = 28;
inline constexpr std::int64_t kTooFarBack = 60;
inline constexpr Duration kKeySpacing = 2000ms;
inline constexpr std::size_t kMaxReportsPerSecond = 60;
inline constexpr std::size_t kMaxUpwardPerSecond = 130;
inline constexpr std::uint32_t kMaxReportBytes = 256;
inline constexpr Duration kSeatKept = 5s;
inline constexpr Duration kLongestSeatedFault = 30s;

// Where the promises give no number. README.md gives the reasons.
inline constexpr Duration kFeedingPause = 250ms;

inline constexpr Duration kSameMoment = 100ms;

// Servers may have run, and served another swarm, long before a run. Their logs agree so soon after that.
inline constexpr Duration kRunUp = 3s;
inline constexpr Duration kKeyCauseLasts = 4s;
inline constexpr Duration kGroundsLast = 10s;
inline constexpr Duration kShortestRatedWatch = 1s;
inline constexpr Duration kServedWithin = 1s;
inline constexpr Duration kUnknownRoundTrip = 250ms;

}  // namespace holdfast::inline lab::check
