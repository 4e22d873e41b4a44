#pragma once

#include <array>
#include <cstddef>

namespace holdfast {

// What each kind of work costs a thread, learned from how busy it is. It is a Kalman filter on the logarithms
// of the costs, which starts out believing that a machine is slow or fast at everything alike, and tells the
// costs apart as the mix of work changes.
class CostModel {
 public:
  static constexpr std::size_t kKinds = 3;
  using Vector = std::array<double, kKinds>;

  // In seconds for each unit of work.
  explicit CostModel(const Vector& guess);

  // The share of the thread that so much work each second would take, plus one standard deviation.
  [[nodiscard]] double cautious_cost(const Vector& work) const;
  // The work, which is more than none, really took between `least` and `most`.
  void learn(const Vector& work, double least, double most);

 private:
  struct Forecast {
    double busy = 0;
    Vector blame{};  // how far each cost goes with an error in it
    double variance = 0;
  };

  [[nodiscard]] Forecast forecast(const Vector& work) const;
  void grow_doubt(double shared, double own);

  Vector costs_;
  std::array<Vector, kKinds> covariance_{};
};

}  // namespace holdfast
