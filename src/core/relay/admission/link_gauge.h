#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "core/base/time.h"

namespace holdfast::inline core {

// What a host's own link carries, which shows only while that link is full. A queue that also delays what
// the relay sends to its parent proves that at once. A link may drop packets with no such queue, so it is
// also taken to be full when most viewers have gone short for some seconds, and none has had the whole
// stream. All of a host's lectures report to one gauge, each once in a report's interval.
class LinkGauge {
 public:
  // What has been heard since the last one.
  struct Sample {
    Duration upward_queue{};
    std::vector<Duration> viewer_queues;  // of those that answered
    std::size_t arrived_bytes = 0;        // at viewers and at the relays that it feeds
    std::size_t short_viewers = 0;        // of those that answered
    std::size_t whole_viewers = 0;        // they have had every frame, with no more than a usual loss
  };

  // What was carried when the link was last full. It may be kept across a restart.
  struct Figure {
    double mbps = 0;
    Instant full_at = kLongAgo;
    std::uint32_t failed_tries = 0;  // of the link since it was first found so slow
    bool may_be_viewers = false;
    std::size_t viewers = 0;

    friend bool operator==(const Figure&, const Figure&) = default;
  };

  explicit LinkGauge(double told_mbps);

  void recall(const Figure& figure) { figure_ = figure; }
  [[nodiscard]] const Figure& figure() const { return figure_; }

  // `lecture` only tells one reporter from another.
  void add(Instant now, const Sample& sample, double cpu_busy, const void* lecture = nullptr);
  // The thread that takes the samples ran so long after it was due. One that waits for a core is not busy.
  void on_late(Duration by);
  // Nothing while it has no reason to doubt what it was told.
  [[nodiscard]] std::optional<double> mbps(Instant now) const;
  [[nodiscard]] bool was_full_lately(Instant now) const;
  // Whether a host with so many `viewers` may seat one more in spite of the figure, since nothing else could
  // disprove it. Each such trial that leaves the link full makes the next wait twice as long.
  bool try_one_more(Instant now, std::size_t viewers);
  // No queue has shown that the figure is of its own link, and not of one that all its viewers share.
  [[nodiscard]] bool may_be_viewers() const { return figure_.may_be_viewers; }

 private:
  struct Reading {
    Instant at;
    double arrived_bytes;
  };

  struct Trial {
    Instant at = kLongAgo;
    std::size_t viewers = 0;  // that it allows
    int failures = 0;         // before it
  };

  void judge(Instant now, const Sample& sample, double cpu_busy);
  void note_full(Instant now, double carried_mbps, std::size_t viewers);
  [[nodiscard]] bool is_trying(Instant now) const;
  [[nodiscard]] bool has_recovered(Instant now, const Sample& sample) const;
  [[nodiscard]] bool may_have_passed(Instant now, const Sample& sample) const;
  [[nodiscard]] bool have_most_stayed(const Sample& sample) const;
  [[nodiscard]] double arrived_mbps(std::size_t samples, std::size_t but_newest = 0) const;

  double told_mbps_;
  boost::circular_buffer<Reading> readings_;
  Sample gathered_;
  const void* pacer_ = nullptr;  // the lecture whose samples end the rounds
  Duration lateness_{};          // the worst, which fades
  // Samples in a row.
  std::size_t queued_ = 0;
  std::size_t short_ = 0;
  std::size_t calm_ = 0;
  std::size_t served_ = 0;  // calm, and with nobody who is seen to lack frames
  Figure figure_;
  Trial trial_;
  struct {
    Instant at = kLongAgo;
    int times = 0;  // each within a minute of the last
  } passed_;        // when a figure was last dropped
};

}  // namespace holdfast::inline core
