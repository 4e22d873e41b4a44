#include "lab/world/channel.h"

#include <cmath>
#include <numbers>

namespace holdfast::inline lab {
namespace {

constexpr Duration kJitterPeriod = 100ms;
constexpr double kNormalP99 = 2.3263478740408408;

double draw_exponential(Random& random) {
  return -std::log(1 - random.unit());
}

double draw_normal(Random& random) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.unit());
}

}  // namespace

Loss::Loss(const LossSpec& spec, Random random) : packets_(random.fork(0)), spells_(random.fork(1)) {
  if (spec.model == LossSpec::Model::kBernoulli) {
    chance_[0] = spec.pct.draw(spells_) / 100;
    return;
  }
  chance_ = {spec.good_pct.draw(spells_) / 100, spec.bad_pct.draw(spells_) / 100};
  mean_ms_ = {spec.good_mean_ms.draw(spells_), spec.bad_mean_ms.draw(spells_)};
  bad_max_ms_ = spec.bad_max_ms.draw(spells_);
  // The first spell is of the other state, so each state starts as often as it lasts.
  bad_ = spells_.unit() * (mean_ms_[0] + mean_ms_[1]) < mean_ms_[0];
  spell_ends_ = {};
}

void Loss::next_spell() {
  bad_ = !bad_;
  const double length_ms = mean_ms_[bad_ ? 1 : 0] * draw_exponential(spells_);
  spell_ends_ += std::max(from_milliseconds(bad_ ? std::min(length_ms, bad_max_ms_) : length_ms), 1us);
}

Jitter::Jitter(const JitterSpec& spec, Random shape, Random draws)
    : draws_(draws), phase_(draws.below(kJitterPeriod.count())), median_ms_(spec.median_ms.draw(shape)) {
  const double p99_ms = spec.p99_ms.draw(shape);
  if (median_ms_ > 0 && p99_ms > median_ms_) sigma_ = std::log(p99_ms / median_ms_) / kNormalP99;
  max_ms_ = spec.max_ms.draw(shape);
}

void Jitter::redraw(TrueTime now) {
  const std::int64_t period = (now + phase_) / kJitterPeriod;
  Random draw = draws_.fork(static_cast<std::uint64_t>(period));
  delay_ = from_milliseconds(std::min(median_ms_ * std::exp(sigma_ * draw_normal(draw)), max_ms_));
  period_ends_ = (period + 1) * kJitterPeriod - phase_;
}

}  // namespace holdfast::inline lab
