#pragma once

#include <functional>
#include <optional>
#include <string>

#include "control/placement/seats.h"

// The rate and the delay that a class gets. All are pure functions.
namespace holdfast::inline control {

struct Terms {
  Rate rate;
  std::optional<Duration> playout;  // unless it is the usual one

  friend bool operator==(const Terms&, const Terms&) = default;
};

inline constexpr std::string_view kPriceOfAGuarantee =
    "at that rate pages take longer to sharpen, and film is coarser";

// As "3.2 Mbit/s", or "a guaranteed 0.92 Mbit/s".
std::string in_words(Rate rate);

// What an encoder may be guaranteed at the least, if its source can keep to any rate. A shorter delay needs a
// higher rate, or the window would hold no page. `by_operator` is zero if it is not set.
std::optional<double> least_mbps_allowed(std::optional<double> of_source, double by_operator,
                                         std::optional<std::uint32_t> playout_ms);

// How much of the relays' room the classes would take at a rate, with the largest relay lost if there are
// several. They fit up to 1.
using Fill = std::function<double(Rate)>;

// A class that fits at its `usual` terms keeps them. Any other is guaranteed the highest rate at which it
// fits, or else at which most of it does. Its source must be able to keep to that, and has a `least_mbps` if
// it can keep to any.
Terms terms_that_fit(const Terms& usual, std::optional<double> least_mbps, const Fill& fill);

// A fleet of one lecture, as its operator describes it.
struct LoneLecture {
  std::uint32_t class_size = 0;  // if it is known
  std::optional<double> max_mbps;
  std::optional<double> least_mbps;
};

// With no cap given, it is the highest at which the class fits with the largest relay lost and some seats to
// spare, or with no class size, at which each relay's link carries its `max_viewers`.
Terms choose_terms(const LoneLecture& lecture, std::span<const RelayLimits> relays);

}  // namespace holdfast::inline control
