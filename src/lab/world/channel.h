#pragma once

#include <array>
#include <cstdint>

#include "lab/world/world.h"

// The parts that links are made of.
namespace holdfast::inline lab {

// A link carries these beside each UDP payload. The lab's paths are IPv6, whose header is the larger.
inline constexpr std::size_t kUdpHeaderBytes = 48;

// When the copies of one packet arrive: none if it is lost, and several if it is duplicated or replayed.
class Arrivals {
 public:
  Arrivals() = default;
  explicit Arrivals(TrueTime at) { add(at); }

  void add(TrueTime at) {
    if (count_ < times_.size()) times_[count_++] = at;
  }
  void delay(Duration by) {
    for (std::size_t copy = 0; copy < count_; ++copy) times_[copy] += by;
  }
  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] const TrueTime* begin() const { return times_.data(); }
  [[nodiscard]] const TrueTime* end() const { return times_.data() + count_; }

 private:
  std::array<TrueTime, 4> times_;
  std::size_t count_ = 0;
};

// A rate with a tail-drop queue that holds `depth` at that rate.
class Bottleneck {
 public:
  explicit Bottleneck(Duration depth) : depth_us_(static_cast<double>(depth.count())) {}

  // When the packet's last bit leaves, or nothing if the queue is full.
  std::optional<TrueTime> pass(TrueTime now, std::size_t wire_bytes, double mbps) {
    const auto now_us = static_cast<double>(now.count());
    const double done_us = std::max(free_us_, now_us) + static_cast<double>(wire_bytes * 8) / mbps;
    if (free_us_ > now_us && done_us - now_us > depth_us_) return std::nullopt;
    free_us_ = done_us;
    return TrueTime{static_cast<std::int64_t>(done_us) + 1};
  }

  [[nodiscard]] TrueTime free_at() const { return TrueTime{static_cast<std::int64_t>(free_us_)}; }
  [[nodiscard]] Duration depth() const { return Duration{static_cast<std::int64_t>(depth_us_)}; }

 private:
  double depth_us_;
  double free_us_ = 0;
};

// Bernoulli or Gilbert-Elliott loss. The spells depend on time alone, never on the packets.
class Loss {
 public:
  Loss(const LossSpec& spec, Random random);

  bool loses(TrueTime now) {
    while (now >= spell_ends_) next_spell();
    return packets_.unit() < chance_[bad_ ? 1 : 0];
  }

 private:
  void next_spell();

  Random packets_;
  TrueTime spell_ends_ = kForever;
  std::array<double, 2> chance_{};
  bool bad_ = false;
  Random spells_;
  std::array<double, 2> mean_ms_{};
  double bad_max_ms_ = 0;
};

// A log-normal extra delay, drawn again every 100 ms.
class Jitter {
 public:
  // `shape` draws the three parameters, and `draws` the delays.
  Jitter(const JitterSpec& spec, Random shape, Random draws);

  Duration at(TrueTime now) {
    if (now >= period_ends_) redraw(now);
    return delay_;
  }

 private:
  void redraw(TrueTime now);

  TrueTime period_ends_{};
  Duration delay_{};
  Random draws_;
  Duration phase_{};
  double median_ms_ = 0;
  double sigma_ = 0;
  double max_ms_ = 0;
};

}  // namespace holdfast::inline lab
