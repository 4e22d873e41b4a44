#include "control/steering/relay_steering.h"

#include "control/placement/placement.h"
#include "control/steering/steering.h"
#include "control/steering/voter_steering.h"
#include "core/base/random.h"

namespace holdfast::inline control {
namespace {

class RelaySteering {
 public:
  RelaySteering(std::uint64_t revision, const HeardHosts& hosts) : revision_(revision), hosts_(hosts) {
    for (const auto& [id, host] : hosts) {
      const HostOffer& offer = host.report.offer;
      if (id.kind != HostKind::kRelay || host.is_lost() || host.is_retired || host.takes_no_plan) continue;
      const bool is_taken_last = host.report.is_draining || !host.fault().empty();
      working_.push_back({RelayId{id.number}, offer.site, offer.max_viewers, offer.egress_mbps, is_taken_last,
                          offer.least_kbps != 0});
    }
  }

  void steer(std::map<LectureId, OpenLecture>& lectures) const {
    std::vector<Booking> bookings;
    for (const auto& [id, lecture] : lectures) bookings.push_back(booking_of(lecture));
    const std::vector<Placement> placements = place_lectures(working_, bookings);
    auto placement = placements.begin();
    for (auto& [id, lecture] : lectures) {
      steer_voters(revision_, hosts_, placement->voters, lecture);
      set_relays(lecture, placement->relays);
      set_reserves(lecture.plan);
      ++placement;
    }
  }

 private:
  static Booking booking_of(const OpenLecture& lecture) {
    Booking booking{.from = lecture.booking.from.time_since_epoch(),
                    .until = lecture.booking.until.time_since_epoch(),
                    .seats = lecture.booking.class_size,
                    .max_mbps = lecture.plan.rate().counted_mbps(),
                    .is_dense = lecture.plan.rate().is_dense()};
    if (!lecture.booking.site.empty()) booking.sites = {lecture.booking.site};
    for (const PlannedRelay& relay : lecture.plan.relays) booking.kept.insert(relay.id);
    return booking;
  }

  [[nodiscard]] const HeardHost& host(RelayId relay) const { return heard_of(hosts_, host_of(relay)); }

  [[nodiscard]] bool must_go(RelayId relay) const {
    return host(relay).is_retired || host(relay).silence >= kHostGoneAfter;
  }

  void set_relays(OpenLecture& lecture, const std::vector<RelayId>& placed) const {
    LecturePlan& plan = lecture.plan;
    std::set<RelayId> relays(placed.begin(), placed.end());
    for (const PlannedRelay& relay : plan.relays) {
      if (!must_go(relay.id) || plan.round().names(relay.id)) relays.insert(relay.id);
    }
    plan.relays.clear();
    for (const RelayId relay : relays) plan.relays.push_back({relay, host(relay).report.offer.address});
  }

  // In an order of the lecture's own, so that those of one dead relay do not all fall on the same.
  void set_reserves(LecturePlan& plan) const {
    std::map<std::uint64_t, RelayId> others;
    for (const RelayOffer& relay : working_) {
      if (plan.rate().is_dense() && !relay.takes_dense) continue;
      if (relay.max_viewers > 0 && std::ranges::count(plan.relays, relay.id, &PlannedRelay::id) == 0)
        others[Random(Random(raw(plan.id)).next() + raw(relay.id)).next()] = relay.id;
    }
    plan.reserves.clear();
    for (const auto& [rank, relay] : others) {
      if (plan.reserves.size() < kReserveRelays) plan.reserves.push_back(relay);
    }
  }

  std::uint64_t revision_;
  const HeardHosts& hosts_;
  std::vector<RelayOffer> working_;
};

}  // namespace

void steer_relays(std::uint64_t revision, const HeardHosts& hosts,
                  std::map<LectureId, OpenLecture>& lectures) {
  RelaySteering(revision, hosts).steer(lectures);
}

}  // namespace holdfast::inline control
