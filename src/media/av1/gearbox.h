#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline media {

// How much of its picture a lecture gives up for want of cores.
enum class Gear : std::uint8_t {
  kFull,
  kLight,  // the page is painted, a film is coded in a hurry, and one that fills the screen is halved
  kSmall,  // that one is halved again, and any other large film halves the screen
};

// Shifts down when the frames take longer than their captures last, before many are lost. A lower gear hides
// what the higher one would take, so that is tried again after a wait, which doubles while it fails.
class Gearbox {
 public:
  explicit Gearbox(Duration period) : period_(period) {}

  [[nodiscard]] Gear gear() const { return gear_; }

  // For each picture. A film that fills the screen takes three cores in the full gear, and to find out that a
  // busy host lacks them would cost all its lectures frames.
  void on_picture(Instant now, bool is_film, double spare_cores) {
    may_rise_ = !is_film || spare_cores >= kSpareToRise;
    if (std::exchange(is_film_, is_film) || !is_film) return;
    film_began_at_ = now;
    if (spare_cores >= kSpareForFull) return;
    const Gear fitting = spare_cores < kSpareForLight ? Gear::kSmall : Gear::kLight;
    if (fitting > gear_) shift(now, fitting);
  }

  // For each frame but a key.
  void on_frame(Instant now, Duration took) {
    if (++frames_in_gear_ <= kFramesToSettle) return;
    // One slow frame is a page, or a pause of the process, unless it is among the first of a film.
    const bool is_new_film = is_film_ && now < film_began_at_ + kFilmIsNew;
    const Duration excess = took - period_;
    debt_ = std::max(Duration{}, debt_ + (is_new_film ? 2 * excess : std::min(excess, kMostForOneFrame)));
    usual_ += (std::min(took, 2 * period_) - usual_) / 16;
    if (debt_ > kMostDebt && gear_ != Gear::kSmall) {
      if (has_risen_) wait_ = now - shifted_at_ < kFirstWait ? std::min(2 * wait_, kLongestWait) : kFirstWait;
      const bool is_far_too_slow = is_new_film && took > kLightGains * period_;
      shift(now, gear_ == Gear::kFull && !is_far_too_slow ? Gear::kLight : Gear::kSmall);
    } else if (gear_ != Gear::kFull && may_rise_ && now - shifted_at_ >= wait_ && usual_ < period_ / 2) {
      shift(now, gear_ == Gear::kSmall ? Gear::kLight : Gear::kFull);
    }
    debt_ = std::min(debt_, kMostDebt);
  }

 private:
  // Those find the film, and set libaom up for its size.
  static constexpr std::uint64_t kFramesToSettle = 3;
  // Shares of the host's cores.
  static constexpr double kSpareForFull = 0.5;
  static constexpr double kSpareForLight = 0.3;
  static constexpr double kSpareToRise = 0.15;
  static constexpr Duration kFilmIsNew = 1s;
  // How many times as quick a film's frames are in the light gear.
  static constexpr int kLightGains = 3;
  static constexpr Duration kMostForOneFrame = 60ms;
  static constexpr Duration kMostDebt = 170ms;
  static constexpr Duration kFirstWait = 5s;
  static constexpr Duration kLongestWait = 80s;

  void shift(Instant now, Gear to) {
    has_risen_ = to < gear_;
    gear_ = to;
    shifted_at_ = now;
    debt_ = {};
    frames_in_gear_ = 0;
  }

  Duration period_;
  Gear gear_ = Gear::kFull;
  Duration debt_{};
  Duration usual_{};  // a frame's time
  Duration wait_ = kFirstWait;
  Instant shifted_at_ = kLongAgo;
  std::uint64_t frames_in_gear_ = kFramesToSettle;
  bool has_risen_ = false;
  bool may_rise_ = true;
  bool is_film_ = false;
  Instant film_began_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
