#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/rules.h"
#include "lab/check/time/time_table.h"

namespace holdfast::inline lab {

struct Violation {
  double at_s = 0;  // from the start of the run
  std::string what;
  Rule rule{};
};

struct Verdict {
  std::uint64_t violations = 0;
  std::vector<Violation> first;  // the earliest few of each rule
};

struct WorstCase {
  double ms = 0;
  double at_s = 0;
  std::string who;
};

struct SoundFigures {
  Figure holes_per_min;
  Figure missing_ms_per_min;
  Spread skew_ms;  // between the capture times of the sound and the picture, weighted by time
  std::vector<WorstCase> worst_holes;
};

// The figures of one link class, or of all viewers.
struct Figures {
  std::uint64_t viewers = 0;
  std::uint64_t frames_displayed = 0;
  Figure fps_min;
  Figure fps_mean;
  Figure bytes_ratio;
  Figure share_over_250ms;
  Spread net_gap_ms;
  Spread recovery_gap_ms;  // only the net gaps to which check 5 applies
  Spread raw_gap_ms;       // the gaps that none of the viewer's own blocks touches, with nothing subtracted
  Figure share_raw_over_150ms;
  Figure share_raw_over_250ms;
  Figure share_raw_over_400ms;
  Spread age_ms;        // of the picture on the screen, over those gaps, weighted by time
  Figure uneven_share;  // of that time, in gaps of over 1.5 capture intervals
  Spread delay_ms;
  Spread join_ms;
  Spread failover_ms;
  Spread rejoin_ms;
  Spread catch_up_ms;
  SoundFigures sound;
  std::uint64_t freezes = 0;  // as WebRTC counts them, on net gaps
  double viewer_seconds = 0;
  std::uint64_t sent_bytes = 0;       // UDP or TCP payload
  std::uint64_t chain_bytes = 0;      // what a loss-free chain of deltas would have cost, with the sound
  std::uint64_t key_piece_bytes = 0;  // pieces as the relays recorded them, without the transport's overhead
  std::uint64_t other_piece_bytes = 0;
  std::vector<WorstCase> worst_gaps;  // of recovery_gap_ms
  std::vector<WorstCase> worst_raw_gaps;
  std::vector<WorstCase> worst_joins;
  std::vector<WorstCase> worst_failovers;
};

struct ViewerCounts {
  std::uint64_t asked = 0;
  std::uint64_t admitted = 0;    // ever had a seat
  std::uint64_t refused = 0;     // ever held a refusal
  std::uint64_t unrecorded = 0;  // known only from the relays' records, and in no other figure
};

struct RealTimeFigures {
  Figures all;
  std::map<std::string, Figures> links;
};

struct Report {
  bool is_described = false;  // by a lab's notes. Without them the timing promises cannot be judged.
  std::string scenario;
  std::uint64_t seed = 0;
  double duration_s = 0;
  double clock_error_ms = 0;
  std::int64_t clock_step_ms = 0;  // the largest step of a host's wall clock, which the times leave out
  std::uint64_t events = 0;
  std::uint32_t relays = 0;
  ViewerCounts viewers;
  std::array<Verdict, kCheckCount> verdicts;
  std::array<Verdict, kRuleCount> rules;            // the same violations, by rule
  std::array<std::uint64_t, kCheckCount> judged{};  // the cases that each check looked at
  std::optional<std::uint64_t> server_sent_bytes;   // UDP payload between servers
  std::uint64_t key_frames = 0;
  std::uint64_t join_keys = 0;
  std::vector<double> key_frames_at_s;
  std::uint64_t anchors = 0;
  std::uint64_t key_bytes_to_members = 0;
  std::uint64_t seats_taken = 0;
  std::uint64_t handshakes = 0;  // zero in records that do not tell of them
  double encoder_reports_per_s = 0;
  std::uint64_t encoder_reports_peak = 0;  // in the busiest second
  std::uint64_t confirmations_peak = 0;    // heard by relays, in the busiest second
  Figure relay_cpu_s;
  Figure made_bytes_ratio;  // the frames made, keys aside, over a plain chain
  Figure picture_share;     // of a synthetic screen
  Spread anchor_bytes;
  Spread common_age_ms;
  Figures all;
  std::map<std::string, Figures> links;
  std::map<std::string, Figures> lectures;   // none if the run had only one, and did not name it
  std::optional<RealTimeFigures> real_time;  // of those who were not in modelled time, if any were
  std::optional<TimeTable> time;

  [[nodiscard]] std::uint64_t violations(Check check) const {
    return verdicts.at(static_cast<std::size_t>(check)).violations;
  }
  [[nodiscard]] std::uint64_t violations(Rule rule) const { return rules.at(raw(rule)).violations; }
  [[nodiscard]] bool is_judged(Check check) const {
    return is_described || check < Check::kRecovery || check == Check::kKeyFrames || check == Check::kMerging;
  }
  [[nodiscard]] bool passed() const {
    return std::ranges::all_of(verdicts, [](const Verdict& verdict) { return verdict.violations == 0; });
  }
};

}  // namespace holdfast::inline lab
