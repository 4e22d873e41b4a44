#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/wire/lecture_plan.h"

namespace holdfast::inline control {

// A signed plan is the plan as a message, and then an Ed25519 signature. Servers pass on and store these very
// bytes, so a field that one of them does not know is not lost.
inline constexpr std::size_t kPlanSignatureBytes = 64;

// Reads a signed plan on trust.
std::optional<LecturePlan> peek_at_plan(ByteView signed_plan);

class PlanKey {
 public:
  explicit PlanKey(std::string_view fleet_secret);

  [[nodiscard]] Bytes sign(const LecturePlan& plan) const;
  [[nodiscard]] bool has_signed(ByteView signed_plan) const;

 private:
  std::array<std::uint8_t, 32> private_{};
  std::array<std::uint8_t, 32> public_{};
};

}  // namespace holdfast::inline control
