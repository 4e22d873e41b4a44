#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "core/base/random.h"
#include "core/repair/path.h"
#include "core/repair/rate_controller.h"

namespace holdfast {

// Viewers' rate controllers, and perhaps a TCP Reno download, behind one tail-drop queue.
struct TestBottleneck {
  double mbps = 0;
  Duration queue = 100ms;
  Duration round_trip = 40ms;
  double loss = 0;
  std::size_t viewers = 1;
  double demand_mbps = 2.3;
  bool has_tcp = false;
};

// Over the last 30 of 40 seconds.
struct Shares {
  std::vector<double> viewer_mbps;
  double tcp_mbps = 0;
  double mean_queue_ms = 0;
  double overflow = 0;
};

class BottleneckRun {
 public:
  explicit BottleneckRun(const TestBottleneck& setup) : setup_(setup), flows_(setup.viewers + 1) {}

  Shares run() {
    for (Instant now{}; now < kEnd; now += kTick) {
      for (std::size_t at = 0; at < setup_.viewers; ++at) {
        if (now >= Instant{at * 150ms}) step_viewer(now, flows_[at]);
      }
      if (setup_.has_tcp) step_tcp(now, flows_.back());
    }
    Shares shares{.mean_queue_ms = queue_ms_ / sent_, .overflow = overflowed_ / sent_};
    for (const Flow& flow : flows_) shares.viewer_mbps.push_back(flow.delivered * 8 / 30e6);
    shares.tcp_mbps = shares.viewer_mbps.back();
    shares.viewer_mbps.pop_back();
    return shares;
  }

 private:
  static constexpr Instant kSettled{10s};
  static constexpr Instant kEnd{40s};
  static constexpr Duration kTick = 500us;
  static constexpr std::size_t kPacket = 1200;

  struct Packet {
    Instant sent_at;
    Instant arrives_at;
    bool lost;
  };
  struct Flow {
    RateController controller{{.floor = 0.1e6 / 8, .usual = 20e6 / 8, .ceiling = 64e6 / 8}, 20e6 / 8};
    Path path{40ms};
    std::deque<Packet> unanswered;
    bool is_new = true;
    double backlog = 0;
    double credit = 0;
    double delivered = 0;
    Instant next_frame_at{};
    Instant next_feedback_at{};
  };

  Duration serialization() const { return from_seconds(kPacket * 8 / (setup_.mbps * 1e6)); }

  void send(Instant now, Flow& flow) {
    const Duration wait = std::max(free_at_ - now, Duration{});
    const bool overflows = wait > setup_.queue;
    if (!overflows) free_at_ = now + wait + serialization();
    const bool lost = overflows || random_.unit() < setup_.loss;
    flow.unanswered.push_back({now, std::max(free_at_, now) + setup_.round_trip / 2, lost});
    if (now < kSettled) return;
    ++sent_;
    overflowed_ += overflows ? 1 : 0;
    queue_ms_ += to_seconds(wait) * 1000;
    flow.delivered += lost ? 0 : kPacket;
  }

  void step_viewer(Instant now, Flow& flow) {
    const double rate = flow.controller.bytes_per_second();
    if (now >= flow.next_frame_at) {
      flow.next_frame_at = Instant{(now.time_since_epoch() / 33333us + 1) * 33333us};
      if (flow.backlog < rate * 0.1) flow.backlog += setup_.demand_mbps * 1e6 / 8 / 30;  // else it is skipped
    }
    flow.credit = std::min(flow.credit + flow.controller.pace() * to_seconds(kTick),
                           std::max(2.0 * kPacket, rate * 5e-3));
    const double window = rate * to_seconds(setup_.round_trip + 120ms) / kPacket + 2;  // as in Sender
    while (flow.backlog > 0 && flow.credit >= kPacket &&
           (static_cast<double>(flow.unanswered.size()) <= window ||
            now - flow.unanswered.back().sent_at > 100ms)) {
      flow.backlog -= kPacket;
      flow.credit -= kPacket;
      send(now, flow);
    }

    if (now < flow.next_feedback_at) return;
    flow.next_feedback_at = now + 12ms;
    Delivery delivery;
    std::size_t told = 0;
    for (std::size_t at = 0; at < flow.unanswered.size(); ++at) {
      const Packet& packet = flow.unanswered[at];
      if (packet.arrives_at + setup_.round_trip / 2 > now) break;
      if (packet.lost) continue;
      delivery = {now.time_since_epoch(),
                  packet.sent_at,
                  packet.arrives_at.time_since_epoch(),
                  packet.arrives_at - packet.sent_at + setup_.round_trip / 2,
                  kPacket,
                  delivery.arrived_bytes + kPacket};
      told = at + 1;
    }
    if (told == 0) return;
    delivery.lost_bytes = told * kPacket - delivery.arrived_bytes;
    flow.unanswered.erase(flow.unanswered.begin(),
                          flow.unanswered.begin() + static_cast<std::ptrdiff_t>(told));
    flow.path.add_outcomes(delivery.arrived_bytes / kPacket, delivery.lost_bytes / kPacket);
    // A relay's notices are small, and show the delay without a piece's time on the wire.
    if (std::exchange(flow.is_new, false)) {
      flow.controller.add(
          now,
          {delivery.fleet_time, delivery.newest_sent_at, delivery.newest_arrived_at - serialization(),
           delivery.round_trip - serialization(), 76},
          0);
    }
    flow.controller.add(now, delivery, flow.path.loss());
  }

  void step_tcp(Instant now, Flow& flow) {
    while (!flow.unanswered.empty() && flow.unanswered.front().arrives_at + setup_.round_trip / 2 <= now) {
      const Packet packet = flow.unanswered.front();
      flow.unanswered.pop_front();
      if (!packet.lost) {
        window_ += halved_at_ == kLongAgo ? 1 : 1 / window_;
      } else if (packet.sent_at > halved_at_) {
        window_ = std::max(2.0, window_ / 2);
        halved_at_ = now;
      }
    }
    while (static_cast<double>(flow.unanswered.size()) < window_) send(now, flow);
  }

  TestBottleneck setup_;
  std::vector<Flow> flows_;
  Random random_{7};
  Instant free_at_{};
  double window_ = 10;
  Instant halved_at_ = kLongAgo;
  double sent_ = 0;
  double overflowed_ = 0;
  double queue_ms_ = 0;
};

}  // namespace holdfast
