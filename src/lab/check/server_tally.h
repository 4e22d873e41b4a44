#pragma once

#include <map>
#include <set>

#include "lab/check/evidence.h"
#include "lab/check/histogram.h"

namespace holdfast::inline lab::check {

// Sums the servers' work up into the figures of a report, lecture by lecture.
class ServerTally {
 public:
  void add(const Evidence& evidence);
  // `world` is that of the whole run.
  void write_to(const World& world, Report& report) const;

 private:
  void add_stream(const Stream& stream, TimeSpan run);

  Histogram anchor_bytes_;
  Histogram common_age_;
  std::uint64_t made_bytes_ = 0;
  std::uint64_t chain_bytes_ = 0;
  std::multiset<double> key_frames_at_s_;
  std::uint64_t join_keys_ = 0;
  std::uint64_t key_bytes_to_members_ = 0;
  double reports_per_s_ = 0;  // these two at the busiest lecture's encoders
  std::uint64_t reports_peak_ = 0;
  std::map<std::int64_t, std::uint64_t> confirmations_;  // by second
  std::set<RelayId> relays_;
};

}  // namespace holdfast::inline lab::check
