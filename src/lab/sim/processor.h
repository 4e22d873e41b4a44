#pragma once

#include <deque>
#include <functional>

#include "lab/sim/packet.h"
#include "lab/world/time_slices.h"

namespace holdfast::inline lab::sim {

// A server's CPU, and the sockets in which packets wait for it. Unless the scenario gives the server's cores
// or slows it down, its work takes no time.
//
// A part of a core stands for a relay with a whole one, and so many times the viewers. So its traffic with
// other servers takes the same time as there, and its handshakes hold the other work up for no longer at a
// stretch.
class Processor {
 public:
  // In microseconds of one core. journal/overload.md fits them to the real relay.
  static constexpr double kHandshake = 800;
  static constexpr double kReceivedMessage = 5;  // with the bare acknowledgement that comes for each
  static constexpr double kSentBatch = 3.5;
  static constexpr double kSentMessage = 0.25;
  static constexpr double kSentByte = 0.0003;

  explicit Processor(std::optional<double> cores) : cores_(cores) {}

  void slow_down(const Fault& fault) { slices_.slow_down(fault.share, fault.until); }
  [[nodiscard]] bool is_modelled(TrueTime now) const {
    return cores_ || now < free_at_ || has_input() || slices_.is_slow(now);
  }
  [[nodiscard]] double cores() const { return cores_.value_or(1); }

  // What does not fit its socket is lost.
  void queue(TrueTime now, Packet&& packet);
  [[nodiscard]] bool has_input() const { return !messages_.empty() || !hellos_.empty() || owed_us_ > 0; }
  // When it could next begin a round of work.
  [[nodiscard]] TrueTime ready_at(TrueTime now) const;
  // Begins a round, and gives `handle` all the messages and as many hellos as a relay's gate would.
  void take_input(TrueTime now, const std::function<void(const Packet&)>& handle);
  void shake_hands() {
    ++handshakes_;
    owed_us_ += kHandshake;
  }
  [[nodiscard]] std::uint64_t handshakes() const { return handshakes_; }
  // Returns when the packet leaves.
  TrueTime send(const Packet& packet);
  void kill(TrueTime now);
  // In all, with the time in which it had work and could not run.
  [[nodiscard]] Duration busy(TrueTime now) const { return busy_ - std::max(free_at_ - now, Duration{}); }
  // It has work from then on.
  void wake(TrueTime now);

 private:
  [[nodiscard]] double scale() const { return std::min(cores(), 1.0); }
  void work(double microseconds);
  void occupy_until(TrueTime until);

  std::optional<double> cores_;
  TimeSlices slices_;
  std::vector<Packet> messages_;
  std::array<std::size_t, 2> queued_{};  // from viewers, and from servers
  std::deque<Packet> hellos_;
  TrueTime free_at_{};
  double unspent_us_ = 0;
  double worked_us_ = 0;  // since the last hellos
  double owed_us_ = 0;    // to handshakes that have begun
  Duration busy_{};
  std::uint64_t handshakes_ = 0;
  Party batch_to_;
  std::size_t in_batch_ = 0;
};

}  // namespace holdfast::inline lab::sim
