#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/time.h"
#include "core/relay/admission/byte_bias.h"

namespace holdfast::inline core {

// Running totals of a relay and of its busiest thread, and how things stand now.
struct CpuSample {
  Instant at;
  Duration idle{};
  Duration http_cpu{};  // what WebSocket viewers take of their own thread, which may be the busier
  std::uint64_t sent_bytes = 0;
  std::uint64_t handshakes = 0;
  std::uint32_t viewers = 0;
  double stream_cap_mbps = 0;  // zero if unknown
  bool has_sound = false;
  std::uint32_t connections = 0;  // with those that only wait, as spares
  double core_share = 1;  // what a quota leaves the thread, which runs at full speed until that is spent
  std::uint32_t trunks = 0;
  bool feeds_other_threads = false;
};

// How many viewers a relay's CPU can carry with the stream at its cap. It knows the usual costs of a viewer,
// a byte and a handshake, and measures how much slower than that this machine would now be at the cap. How
// busy the relay is says little alone, since the screen may be still. With too little load to tell, it goes
// by what is usual for the host.
class CpuGauge {
 public:
  explicit CpuGauge(const CpuSample& first, double threads = 1, double usual_slowness = 1);

  void add(const CpuSample& sample);

  [[nodiscard]] std::uint32_t seats() const;
  [[nodiscard]] std::uint32_t seats_lost_to_trunks() const;
  // Of the stream that they are counted for.
  [[nodiscard]] double stream_cap_mbps() const;
  [[nodiscard]] bool has_sound() const { return last_.has_sound; }
  // How many may be seated before the next sample. Only a load shows what a viewer costs, so a rush comes in
  // by steps.
  [[nodiscard]] std::uint32_t seats_for_now() const;
  // It follows what lasts under load, and is worth keeping across a restart.
  [[nodiscard]] double usual_slowness() const { return usual_slowness_; }
  [[nodiscard]] double planned_slowness() const { return planned_slowness_; }
  // Over the last sample: the share of time that the thread spent working or waiting for a core.
  [[nodiscard]] double busy() const { return busy_; }
  // The same, less what handshakes would give up to the stream.
  [[nodiscard]] double pressed() const { return pressed_; }
  [[nodiscard]] double sent_mbps() const { return sent_mbps_; }

 private:
  struct Reading {
    double slowness = 1;
    double weight = 1e-4;
    double below_cap = 0;  // by how much the share of bytes in its work was
  };

  struct Moment {
    double busy = 1;
    double work = 0;
  };

  [[nodiscard]] double work(double viewers, double bytes_per_s, double handshakes_per_s) const;
  [[nodiscard]] double byte_share(double viewers, double bytes_per_s) const;
  void learn(Reading reading, double seconds);
  void plan(const CpuSample& sample, double work, double seconds);

  double threads_;
  CpuSample last_;
  double busy_ = 0;
  double pressed_ = 0;
  Moment calmest_;
  double sent_mbps_ = 0;
  std::array<Reading, 5> readings_{};  // oldest first
  ByteBias bias_;
  double slowness_;
  double usual_slowness_;
  std::optional<double> before_passing_;  // what was usual before a step that may pass
  double planned_slowness_;               // which the seats are counted for
};

}  // namespace holdfast::inline core
