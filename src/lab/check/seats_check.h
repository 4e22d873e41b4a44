#pragma once

#include <string>
#include <vector>

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Check 11. Whether it applies after a server is lost for good depends on how many were watching, so the
// verdicts wait until all viewers are in.
class SeatsCheck {
 public:
  explicit SeatsCheck(const World& world);

  void count(const Watch& watch);
  // `own` is a covered viewer's watch, with its own blocks only.
  void judge(const Watch& own);
  void merge(const SeatsCheck& other);
  void conclude(Findings& findings) const;

 private:
  struct Loss {
    const FaultNote* fault = nullptr;
    std::uint64_t seated = 0;  // viewers, as it began
  };
  struct Miss {
    TrueTime at{};
    TrueTime deadline{};
    std::string what;
  };

  // When the servers that remain first fail to suffice, or kForever.
  [[nodiscard]] TrueTime shortage() const;

  const World* world_;
  std::vector<Loss> losses_;
  std::vector<std::uint64_t> cases_;  // by how many losses came before their wait was over
  std::vector<Miss> misses_;
};

}  // namespace holdfast::inline lab::check
