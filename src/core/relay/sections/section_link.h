#pragma once

#include <deque>

#include "core/relay/sections/messages.h"

namespace holdfast::inline core {

// What a trunk knows of one section on another worker, and what it has yet to tell it. It never waits for it.
class SectionLink {
 public:
  explicit SectionLink(WorkerIndex worker) : worker_(worker) {}

  void on_frame(const SharedFrame& frame);
  void on_upheaval(Upheaval upheaval);
  // Adds what is this section's own. False if it is so far behind that it is sent nothing.
  bool address(TrunkNews& news, const FrameCache& cache);

  void hear(SectionAnswer answer);
  // It has just failed to answer for as long as a member may trail, so its members are lost.
  bool falls_out(Duration lag_limit);
  // For a report. Returns the view that the report then counts, if any.
  std::optional<std::uint32_t> add_holdings(Instant now, const Stream& stream, wire::Holdings& sum);
  void add_link_sample(LinkGauge::Sample& sum);

  [[nodiscard]] WorkerIndex worker() const { return worker_; }
  [[nodiscard]] const SectionAnswer& answer() const { return answer_; }
  [[nodiscard]] bool is_left_out() const { return is_left_out_; }
  [[nodiscard]] std::size_t waiting() const { return answer_.status.connections - answer_.seats.size(); }

  std::size_t seated = 0;  // granted, and not given back
  wire::Requests requests;

 private:
  struct Use {
    Instant reported_at;
    Instant answered_at;
  };

  WorkerIndex worker_;
  std::vector<SharedFrame> frames_;
  std::uint64_t last_sound_ = 0;  // its serial
  bool needs_whole_cache_ = true;
  std::uint32_t upheavals_ = 0;
  // Lateness is counted in these, since the trunk may have stood still too.
  int unanswered_ = 0;
  bool is_left_out_ = false;
  SectionAnswer answer_;
  std::deque<Use> uses_;  // that are not yet known to have reached the root
  Instant reached_root_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
