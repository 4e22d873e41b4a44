#include "transport/net/host_limits.h"

#include <atomic>
#include <utility>

#include "core/base/ids.h"

namespace holdfast::inline transport {
namespace {

std::array<std::atomic<std::uint64_t>, kHostLimits.size()> reached{};
std::atomic<std::optional<HostLimit>> strain;

}  // namespace

void note_reached(HostLimit limit, std::uint64_t times) {
  reached.at(raw(limit)).fetch_add(times, std::memory_order_relaxed);
}

std::uint64_t times_reached(HostLimit limit) {
  return reached.at(raw(limit)).load(std::memory_order_relaxed);
}

std::optional<HostLimit> current_strain() {
  return strain;
}

std::uint8_t strain_number() {
  const std::optional<HostLimit> limit = strain;
  return limit ? raw(*limit) + 1 : 0;
}

void set_current_strain(std::optional<HostLimit> limit) {
  strain = limit;
}

StrainGauge::StrainGauge() {
  for (const HostLimitTerms& each : kHostLimits) counts_.at(raw(each.limit)) = times_reached(each.limit);
}

void StrainGauge::tick() {
  for (const HostLimitTerms& each : kHostLimits) {
    const std::uint64_t count = times_reached(each.limit);
    (seconds_.at(raw(each.limit)) <<= 1).set(0, std::exchange(counts_.at(raw(each.limit)), count) != count);
  }
}

bool StrainGauge::is_strained_by(HostLimit limit) const {
  return seconds_.at(raw(limit)).count() >= terms_of(limit).lasting_seconds;
}

std::optional<HostLimit> StrainGauge::first_strain() const {
  for (const HostLimitTerms& each : kHostLimits) {
    if (is_strained_by(each.limit)) return each.limit;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline transport
