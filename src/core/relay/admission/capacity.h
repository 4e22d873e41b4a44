#pragma once

#include <cstddef>

#include "core/base/load.h"

// How many viewers a relay takes. All are pure functions.
namespace holdfast::inline core {

// In seconds, on one thread of a server of today. bench/relay/cost_fit.py fits them.
inline constexpr double kViewerCost = 250e-6;  // each second
inline constexpr double kSoundCost = 150e-6;  // more for each viewer, in messages too small to count as bytes
inline constexpr double kByteCost = 1e-9;
// The rest is for slide flips, handshakes, and a neighbour that slows a shared core down.
inline constexpr double kTargetBusy = 0.8;

constexpr double viewer_cost(bool has_sound) {
  return kViewerCost + (has_sound ? kSoundCost : 0);
}

// Of a viewer of a stream at its cap.
double seat_cost(double stream_cap_mbps, bool has_sound);

// How many viewers of a stream at its cap keep the threads that busy, on a host `slowness` times as slow.
std::uint32_t cpu_seats(double threads, double stream_cap_mbps, bool has_sound = true, double slowness = 1);

// Seats leave more slack than a tenth, so a figure that wavers moves nobody.
constexpr bool is_overfull(std::size_t seated, std::uint32_t seats, bool leaves_frames_out) {
  return static_cast<double>(seated) > seats * (leaves_frames_out ? 1 : 1.1);
}

// What falls on `some` of `all`, rounded up.
constexpr std::size_t part_of(std::size_t count, std::size_t some, std::size_t all) {
  return all == 0 ? 0 : (count * some + all - 1) / all;
}

struct Limits {
  std::uint32_t max_viewers = 0;
  std::uint32_t cpu_seats = 0;
  double egress_mbps = 0;
  double stream_cap_mbps = 0;
  std::size_t children = 0;  // all the relays that it feeds
};

Capacity capacity_of(const Limits& limits);

}  // namespace holdfast::inline core
