#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "core/base/ids.h"

namespace holdfast::inline lab {

enum class Check : std::uint8_t {
  kReferences,
  kChecksums,
  kCommon,
  kMembership,
  kRecovery,
  kReturn,
  kJoin,
  kNoHiding,
  kKeyFrames,
  kMerging,
  kSeats,
  kMasked,
};

inline constexpr std::size_t kCheckCount = 12;
inline constexpr std::array<std::string_view, kCheckCount> kCheckNames{
    "references", "checksums", "common",     "membership", "recovery", "return",
    "join",       "no_hiding", "key_frames", "merging",    "seats",    "masked"};

// The ways in which a check can fail. README.md words each.
enum class Rule : std::uint8_t {
  kUnconfirmedReference,
  kUnknownFrame,
  kMismatch,
  kBrokenChain,
  kEarlierRun,
  kOtherLecture,
  kNotCommon,
  kAnchor,
  kTooManyReferences,
  kCommonAge,
  kTrailing,
  kLostRelay,
  kNoKey,
  kLeftOut,
  kGap,
  kKeySent,
  kKeyCaused,
  kLateReturn,
  kStuck,
  kLeaders,
  kUnsettled,
  kLateJoin,
  kRefusals,
  kMinAdmitted,
  kMaxViewers,
  kOverLink,
  kOverdrawn,
  kEvicted,
  kEarlyEnd,
  kLateEnd,
  kCatchUp,
  kFrameRate,
  kDelay,
  kDistance,
  kKeySpacing,
  kKeyFree,
  kMessageRate,
  kMessageSize,
  kSeatLost,
  kMaskedGap,
  kMaskedPace,
  kSharedKey,
  kFromKey,
};

struct RuleName {
  Rule rule;
  Check check;
  std::string_view name;
};

inline constexpr auto kRules = std::to_array<RuleName>({
    {Rule::kUnconfirmedReference, Check::kReferences, "references.unconfirmed"},
    {Rule::kUnknownFrame, Check::kReferences, "references.unknown_frame"},
    {Rule::kMismatch, Check::kChecksums, "checksums.mismatch"},
    {Rule::kBrokenChain, Check::kChecksums, "checksums.chain"},
    {Rule::kEarlierRun, Check::kChecksums, "checksums.earlier_run"},
    {Rule::kOtherLecture, Check::kChecksums, "checksums.other_lecture"},
    {Rule::kNotCommon, Check::kCommon, "common.unconfirmed"},
    {Rule::kAnchor, Check::kCommon, "common.anchor"},
    {Rule::kTooManyReferences, Check::kCommon, "common.references"},
    {Rule::kCommonAge, Check::kCommon, "common.age"},
    {Rule::kTrailing, Check::kMembership, "membership.trailing"},
    {Rule::kLostRelay, Check::kMembership, "membership.lost_relay"},
    {Rule::kNoKey, Check::kMembership, "membership.no_key"},
    {Rule::kLeftOut, Check::kMembership, "membership.left_out"},
    {Rule::kGap, Check::kRecovery, "recovery.gap"},
    {Rule::kKeySent, Check::kRecovery, "recovery.key_sent"},
    {Rule::kKeyCaused, Check::kRecovery, "recovery.key_caused"},
    {Rule::kLateReturn, Check::kReturn, "return.late"},
    {Rule::kStuck, Check::kReturn, "return.stuck"},
    {Rule::kLeaders, Check::kReturn, "return.leaders"},
    {Rule::kUnsettled, Check::kReturn, "return.unsettled"},
    {Rule::kLateJoin, Check::kJoin, "join.late"},
    {Rule::kRefusals, Check::kJoin, "join.refusals"},
    {Rule::kMinAdmitted, Check::kJoin, "join.min_admitted"},
    {Rule::kMaxViewers, Check::kJoin, "join.max_viewers"},
    {Rule::kOverLink, Check::kJoin, "join.link"},
    {Rule::kOverdrawn, Check::kJoin, "join.window"},
    {Rule::kEvicted, Check::kJoin, "join.evicted"},
    {Rule::kEarlyEnd, Check::kJoin, "join.early_end"},
    {Rule::kLateEnd, Check::kJoin, "join.late_end"},
    {Rule::kCatchUp, Check::kNoHiding, "no_hiding.catch_up"},
    {Rule::kFrameRate, Check::kNoHiding, "no_hiding.frame_rate"},
    {Rule::kDelay, Check::kNoHiding, "no_hiding.delay"},
    {Rule::kDistance, Check::kNoHiding, "no_hiding.distance"},
    {Rule::kKeySpacing, Check::kKeyFrames, "key_frames.spacing"},
    {Rule::kKeyFree, Check::kKeyFrames, "key_frames.key_free"},
    {Rule::kMessageRate, Check::kMerging, "merging.rate"},
    {Rule::kMessageSize, Check::kMerging, "merging.size"},
    {Rule::kSeatLost, Check::kSeats, "seats.lost"},
    {Rule::kMaskedGap, Check::kMasked, "masked.gap"},
    {Rule::kMaskedPace, Check::kMasked, "masked.pace"},
    {Rule::kSharedKey, Check::kMasked, "masked.shared_key"},
    {Rule::kFromKey, Check::kMasked, "masked.from_key"},
});
inline constexpr std::size_t kRuleCount = kRules.size();
static_assert(std::ranges::all_of(kRules, [](const RuleName& entry) {
  return &entry == &kRules.at(raw(entry.rule));
}));

}  // namespace holdfast::inline lab
