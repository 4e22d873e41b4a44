#pragma once

#include <vector>

#include "lab/world/world.h"

namespace holdfast::inline lab {

// In which time a simulated viewer lives.
enum class ViewerTime : std::uint8_t {
  // It has a socket for each connection and a browser's congestion window, and stalls when its thread is
  // late.
  kReal,
  // Its clock strays from the real one, as far as its link's delay hides from the relay. It gets each packet
  // when the kernel did, so a thread that is late only answers late.
  kModelled,
};

// How often a thread of each kind wakes. The second is a relay's round, and makes an answer a millisecond
// later on average.
inline constexpr Duration kRealTick = 1ms;
inline constexpr Duration kModelledTick = 4ms;
// A viewer in modelled time acts at most this often, as one in real time does, whose sleeps overshoot.
inline constexpr Duration kModelledStep = 1070us;

inline constexpr std::size_t kMostViewersInRealTime = 5000;
inline constexpr std::size_t kRealTimePct = 5;

inline ViewerTime usual_time(const World& world) {
  return world.viewers().size() > kMostViewersInRealTime ? ViewerTime::kModelled : ViewerTime::kReal;
}

// A group is never split, so its first viewer stands for all of it.
std::uint32_t group_leader(const World& world, std::uint32_t viewer);

// For each of the world's viewers. Of each link class, kRealTimePct or just over stay in real time, drawn by
// the seed.
std::vector<ViewerTime> draw_viewer_times(const World& world, ViewerTime of_most);

}  // namespace holdfast::inline lab
