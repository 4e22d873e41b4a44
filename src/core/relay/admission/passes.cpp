#include "core/relay/admission/passes.h"

#include <algorithm>
#include <array>

#include "core/relay/admission/signature.h"

namespace holdfast::inline core {
namespace {

// A pass is good in the period in which it was signed, and in the next.
constexpr Duration kPassPeriod = 15min;

}  // namespace

std::int64_t Passes::period() const {
  return config_.unix_time() / kPassPeriod;
}

SeatPass Passes::issue(ViewerId holder, std::int64_t period) const {
  return {holder, sign(config_.fleet_secret, "holdfast seat pass " + std::to_string(raw(holder)) + " " +
                                                 std::to_string(period) + " " + config_.stream + " " +
                                                 std::to_string(raw(config_.lecture)))};
}

// Its signer's clock may be ahead.
bool Passes::is_valid(SeatPass pass) const {
  const std::int64_t now = period();
  return pass != SeatPass{} && std::ranges::any_of(std::array{now, now - 1, now + 1}, [&](std::int64_t each) {
           return pass == issue(pass.holder, each);
         });
}

}  // namespace holdfast::inline core
