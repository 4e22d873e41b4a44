#include "server/cost_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace holdfast {
namespace {

// Standard deviations of logarithms: of all costs together, and of each beside the others.
constexpr double kFirstSharedDoubt = 0.7;
constexpr double kFirstOwnDoubt = 0.3;
constexpr double kSharedDrift = 0.02;  // for each sample
constexpr double kOwnDrift = 0.003;
constexpr double kLargestVariance = 0.2;
// A sample errs by a share of itself, and by a share of the thread, so one at light load counts for little.
constexpr double kRelativeNoise = 0.1;
constexpr double kAbsoluteNoise = 0.05;
constexpr double kLargestSurprise = 4;

double dot(const CostModel::Vector& one, const CostModel::Vector& other) {
  return std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
}

}  // namespace

CostModel::CostModel(const Vector& guess) : costs_(guess) {
  grow_doubt(kFirstSharedDoubt, kFirstOwnDoubt);
}

CostModel::Forecast CostModel::forecast(const Vector& work) const {
  Forecast result{.busy = dot(costs_, work)};
  Vector shares{};
  for (std::size_t kind = 0; kind < kKinds; ++kind) shares[kind] = costs_[kind] * work[kind] / result.busy;
  for (std::size_t kind = 0; kind < kKinds; ++kind) result.blame[kind] = dot(covariance_[kind], shares);
  result.variance = dot(shares, result.blame);
  return result;
}

double CostModel::cautious_cost(const Vector& work) const {
  const Forecast expected = forecast(work);
  return expected.busy * std::exp(std::sqrt(expected.variance));
}

void CostModel::learn(const Vector& work, double least, double most) {
  // Doubt about work that is seldom done must not grow for weeks.
  const bool has_room =
      std::max({covariance_[0][0], covariance_[1][1], covariance_[2][2]}) < kLargestVariance;
  grow_doubt(kSharedDrift, has_room ? kOwnDrift : 0);
  const auto [predicted, blame, doubt] = forecast(work);
  const double measured = std::clamp(predicted, least, most);
  const double noise = kRelativeNoise + kAbsoluteNoise / std::sqrt(predicted * std::max(predicted, measured));
  const double variance = doubt + noise * noise;
  const double surprise = std::log(std::clamp(measured / predicted, 1 / kLargestSurprise, kLargestSurprise));
  for (std::size_t row = 0; row < kKinds; ++row) {
    costs_[row] *= std::exp(surprise * blame[row] / variance);
    for (std::size_t column = 0; column < kKinds; ++column) {
      covariance_[row][column] -= blame[row] * blame[column] / variance;
    }
  }
}

void CostModel::grow_doubt(double shared, double own) {
  for (std::size_t row = 0; row < kKinds; ++row) {
    for (double& entry : covariance_[row]) entry += shared * shared;
    covariance_[row][row] += own * own;
  }
}

}  // namespace holdfast
