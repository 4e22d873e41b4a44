#pragma once

#include "control/placement/placement.h"
#include "control/placement/terms.h"
#include "control/pool/pool_placement.h"
#include "control/steering/host_roll.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxLecturesAtOnce = kMaxOpenLectures / 2;

// Of lectures whose source is not the pool's usual one, the lowest rate that each may be guaranteed.
using LeastRates = std::map<LectureId, double>;

std::vector<PoolHost> pool_of(const HeardHosts& hosts);

// What the bookings take of the relays and the encoder pool, from moment to moment. Hosts that are down
// count, since they will be back, and retired ones do not. An open lecture counts with the rate of its plan.
class Room {
 public:
  Room(const HeardHosts& hosts, std::span<const BookedLecture> bookings, const Bulletin& bulletin = {},
       LeastRates least = {});

  void add(const BookedLecture& booking) { change(booking, 1); }
  void remove(const BookedLecture& booking) { change(booking, -1); }
  // Why it does not fit beside the others from `now` on, with the largest relay lost. Empty if it does. In
  // place of `old`, which has been removed, it is refused only for what it adds.
  [[nodiscard]] std::string refusal(sys_seconds now, const BookedLecture& booking,
                                    const BookedLecture& old = {});
  // For one that has been added, and counts with them from `now` on. Its cap is the highest that leaves seats
  // to spare at every moment of it, if all the others that have no rate yet take the same.
  Terms terms_for(sys_seconds now, const BookedLecture& booking);
  Terms fix_terms(sys_seconds now, const BookedLecture& booking);
  // Of the relays' room, the most that is taken at any moment of that time. Bookings with no cap yet count
  // with the one that they will get.
  [[nodiscard]] double highest_part(sys_seconds from, sys_seconds until);
  // The most that it may take.
  [[nodiscard]] double part_of(const BookedLecture& booking);
  double seats_at(Rate rate);

 private:
  // What is known of a lecture's rate.
  struct Demand {
    Rate rate;                         // its cap is zero while that is open
    std::optional<double> least_mbps;  // while it may yet be made dense

    // If those that are still open take `open`.
    [[nodiscard]] Rate at(Rate open) const;
    friend auto operator<=>(const Demand&, const Demand&) = default;
  };
  struct Use {
    std::int64_t lectures = 0;
    std::map<Demand, std::int64_t> seats;
  };
  using Steps = std::map<sys_seconds, Use>;  // each lasts until the next

  void note_least_rate(const std::vector<HostOffer>& offers);
  [[nodiscard]] Demand demand_of(const BookedLecture& booking) const;
  void change(const BookedLecture& booking, std::int64_t count);
  std::ranges::subrange<Steps::iterator> steps(sys_seconds from, sys_seconds until);
  double fullest_during(const BookedLecture& booking, Rate open);
  Terms usual_terms(const BookedLecture& booking);
  // Of the relays' room.
  double part_taken(const Use& use, Rate open);

  std::vector<RelayLimits> relays_;
  std::set<std::string> sites_{""};
  std::size_t most_lectures_ = 0;
  LeastRates least_;
  std::optional<double> pools_least_mbps_;  // if every agent and recorder takes dense lectures
  std::string hindrance_;                   // to those, as the end of a refusal
  std::map<LectureId, Rate> fixed_;
  std::map<Rate, double> seats_;  // as worked out so far
  Steps steps_{{sys_seconds::min(), {}}};
};

}  // namespace holdfast::inline control
