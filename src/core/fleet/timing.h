#pragma once

#include <algorithm>

#include "core/base/time.h"

// The fleet's time limits, together because each leaves room for the next.
namespace holdfast::inline core {

// Each end of a session speaks at least this often, from the first request for it on.
inline constexpr Duration kBeaconInterval = 50ms;
inline constexpr Duration kReportInterval = 105ms;
// A relay whose parent has confirmed nothing newer than this tells its viewers that it is cut off.
inline constexpr Duration kCutOffAfter = 500ms;
// With neither a new frame nor a new beat for this long, the leader is taken to be gone.
inline constexpr Duration kStarvedAfter = 110ms;
// The root needs this long to hear from all the relays, and to miss one that has gone.
inline constexpr Duration kFleetGathers = 500ms;
// A frame that is older when it reaches a relay may miss its turn on the screen.
inline constexpr Duration kFrameInTime = 180ms;
// The root counts nobody who is further behind than this.
inline constexpr Duration kRootLagLimit = 1500ms;
// A child stops counting sooner than its parent by this and their round trip, so that its report is still
// under the parent's limit when the next one replaces it.
inline constexpr Duration kLagMarginPerHop = kReportInterval + 45ms;
inline constexpr Duration kLeastLagLimit = 650ms;
// Members are promised a common frame under 4 s old. After a long stop there are none until it has caught up.
inline constexpr Duration kOldestCommonForMembers = 3700ms;
// Doubts about a few hold it back no longer, so that a newer one is declared before all are dropped.
inline constexpr Duration kOldestHeldCommon = kOldestCommonForMembers - 400ms;
// A guest must be this far inside the limit to become a member.
inline constexpr Duration kPromotionMargin = 350ms;
// Either side ends a session when the other has returned no newer stamp than this, which late or replayed
// messages do not. A break of 1,500 ms, with a beacon's and a receipt's wait on each side of it, stays within
// it. After one of 1,750 ms and a round trip, the relay's members need a key.
inline constexpr Duration kSessionLease = 1700ms;

constexpr Duration session_lease(Duration round_trip) {
  return kSessionLease + std::clamp<Duration>(round_trip, {}, 200ms);
}

// Encoders say this often that they live, and one that has not for several times that and a long round trip
// is taken to be gone.
inline constexpr Duration kHelloInterval = 200ms;
inline constexpr Duration kEncoderSilence = 6 * kHelloInterval;

// Another site is near if going through it adds no more than this to a viewer's round trip.
inline constexpr Duration kNearDetour = 30ms;

// A receipt says what will have been carried so much later, and the encoder waits until then. It may queue
// about as long behind a full class's frames, which would otherwise make that class's loan smaller.
inline constexpr Duration kCarriedAhead = 10ms;

}  // namespace holdfast::inline core
