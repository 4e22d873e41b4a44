#pragma once

#include <cstddef>
#include <span>

#include "core/base/time.h"

namespace holdfast::inline media {

// What a resting standby does with the packets that it has not decoded. Each of the sender's keys makes those
// before it needless, so it decodes only what a takeover would have no time for. On a host with no cores to
// spare it does not decode even those. It has no clock. journal/resting-standby.md has the figures.
class Arrears {
 public:
  // What a takeover may be left to decode.
  static constexpr Duration kMostOwed = 70ms;
  // With keys that are further apart, it would decode nearly all anyway.
  static constexpr Duration kLongestKeySpacing = 3s;

  struct Packet {
    Instant due;
    std::size_t bytes = 0;
    bool is_fresh_start = false;
  };

  // The host counts as full with less than that share of its cores to spare.
  explicit Arrears(double least_spare) : least_spare_(least_spare) {}

  void on_decoded(int pixels, std::size_t bytes, Duration took);
  void on_fresh_start(Instant now);
  void on_spare_cores(double share) { is_host_full_ = is_host_full_ || share < least_spare_; }

  // In both, no picture from before `needed_from` will be coded.
  // How many of the first are never to be decoded.
  [[nodiscard]] static std::size_t needless(std::span<const Packet> packets, Instant needed_from);
  [[nodiscard]] bool must_decode_first(Instant now, std::span<const Packet> packets,
                                       Instant needed_from) const;

 private:
  [[nodiscard]] double guess_seconds(std::size_t bytes) const;

  double least_spare_;
  bool is_host_full_ = false;  // since the last key
  int pixels_ = 0;
  // Of the packets that were decoded lately.
  double guessed_seconds_ = 0;
  double taken_seconds_ = 0;
  Instant fresh_start_at_ = kLongAgo;
  Duration key_spacing_{};
};

}  // namespace holdfast::inline media
