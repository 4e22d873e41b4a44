#include "lab/world/path_faults.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kBloatRamp = 2s;

bool touches_packets(Disruption kind) {
  using enum Disruption;
  return kind == kOutage || kind == kRate || kind == kBloat || kind == kSleep || kind == kPartition ||
         kind == kDegrade || kind == kReplay;
}

}  // namespace

void PathFaults::apply(const Fault& fault) {
  if (!touches_packets(fault.kind)) return;
  std::erase_if(faults_, [&](const Fault& old) { return old.until < fault.from; });
  faults_.push_back(fault);
  last_end_ = std::max(last_end_, fault.until);
}

double PathFaults::rate(TrueTime now, double mbps) const {
  for (const Fault& fault : faults_) {
    if (fault.kind == Disruption::kRate && fault.active(now)) mbps = std::min(mbps, fault.mbps);
  }
  return mbps;
}

Duration PathFaults::bloat(TrueTime now, Direction way) const {
  Duration extra{};
  for (const Fault& fault : faults_) {
    if (fault.kind != Disruption::kBloat || !fault.active(now) || !fault.acts_on(way)) continue;
    extra += fault.delay * std::min({now - fault.from, fault.until - now, kBloatRamp}).count() /
             kBloatRamp.count();
  }
  return extra;
}

std::optional<TrueTime> PathFaults::meet_cuts(TrueTime now, Direction way, Party other) const {
  TrueTime goes_on = now;
  for (const Fault& fault : faults_) {
    if (!fault.active(now) || !fault.acts_on(way)) continue;
    if (fault.kind == Disruption::kOutage || fault.kind == Disruption::kSleep) return std::nullopt;
    if (fault.kind != Disruption::kPartition || !fault.peers.contains(other)) continue;
    if (fault.effect == Effect::kDrop || fault.until == kForever) return std::nullopt;
    goes_on = std::max(goes_on, fault.until);
  }
  return goes_on;
}

Arrivals PathFaults::filter(TrueTime now, Direction way, Party other, const Arrivals& unharmed) {
  const std::optional<TrueTime> held_until = meet_cuts(now, way, other);
  if (!held_until) return {};
  Duration extra{};
  std::optional<Duration> again_after;
  for (const Fault& fault : faults_) {
    if (!fault.active(now) || !fault.acts_on(way)) continue;
    if (fault.kind == Disruption::kDegrade && other.is_server()) {
      if (random_.unit() < fault.loss) return {};
      extra += fault.delay;
    } else if (fault.kind == Disruption::kReplay) {
      again_after = fault.delay;
    }
  }
  Arrivals harmed;
  for (const TrueTime at : unharmed) {
    harmed.add(std::max(at, *held_until) + extra);
    if (again_after) harmed.add(std::max(at, *held_until) + extra + *again_after);
  }
  return harmed;
}

}  // namespace holdfast::inline lab
