#pragma once

#include <string>
#include <vector>

#include "service/admin/finding.h"

namespace prometheus {
struct MetricFamily;
}

namespace holdfast::inline service {

// One answer to Prometheus.
class MetricSheet {
 public:
  struct Label {
    std::string name;
    std::string value;
  };
  using Labels = std::vector<Label>;

  MetricSheet(const std::string& role, const std::string& stream);
  ~MetricSheet();
  MetricSheet(const MetricSheet&) = delete;
  MetricSheet& operator=(const MetricSheet&) = delete;

  // It is exported as holdfast_<name>. A counter's name ends in _total.
  void add(const std::string& name, const std::string& help, auto value, const Labels& labels = {}) {
    add_number(name, help, static_cast<double>(value), labels);
  }
  // As 0 for good, 1 for a warning, 2 for bad and NaN for unknown.
  void add(const std::string& name, const std::string& help, Level level, const Labels& labels);
  void add_verdict(const Finding& finding, const std::string& name = "trouble");

  [[nodiscard]] std::string text() const;

 private:
  void add_number(const std::string& name, const std::string& help, double number, const Labels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace holdfast::inline service
