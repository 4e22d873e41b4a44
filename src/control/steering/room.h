#pragma once

#include "control/placement/placement.h"
#include "control/placement/seats.h"
#include "control/pool/pool_placement.h"
#include "control/steering/host_roll.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxLecturesAtOnce = kMaxOpenLectures / 2;

std::vector<PoolHost> pool_of(const HeardHosts& hosts);

// What the bookings take of the relays and the encoder pool, from moment to moment. Hosts that are down
// count, since they will be back, and retired ones do not. An open lecture counts with the cap of its plan.
class Room {
 public:
  Room(const HeardHosts& hosts, std::span<const BookedLecture> bookings, const Bulletin& bulletin = {});

  void add(const BookedLecture& booking) { change(booking, 1); }
  void remove(const BookedLecture& booking) { change(booking, -1); }
  // Why it does not fit beside the others from `now` on, with the largest relay lost. Empty if it does. In
  // place of `old`, which has been removed, it is refused only for what it adds.
  [[nodiscard]] std::string refusal(sys_seconds now, const BookedLecture& booking,
                                    const BookedLecture& old = {});
  // For one that has been added: the highest cap that leaves seats to spare at every moment of it, if all the
  // others that have no cap yet take the same.
  [[nodiscard]] std::uint32_t default_kbps(const BookedLecture& booking);
  // Whether even the lowest leaves none, on relays whose seats depend on the cap.
  [[nodiscard]] bool is_tight(const BookedLecture& booking);
  // Of the relays' room, the most that is taken at any moment of that time. Bookings with no cap yet count
  // with the one that they will get.
  [[nodiscard]] double highest_part(sys_seconds from, sys_seconds until);
  // The most that it may take.
  [[nodiscard]] double part_of(const BookedLecture& booking);
  double seats_at(std::uint32_t kbps);

 private:
  struct Use {
    std::int64_t lectures = 0;
    std::map<std::uint32_t, std::int64_t> seats;  // by their cap in kbit/s, which is 0 while it is open
  };
  using Steps = std::map<sys_seconds, Use>;  // each lasts until the next

  [[nodiscard]] std::uint32_t cap_of(const BookedLecture& booking) const;
  void change(const BookedLecture& booking, std::int64_t count);
  std::ranges::subrange<Steps::iterator> steps(sys_seconds from, sys_seconds until);
  bool leaves_spare(const BookedLecture& booking, double mbps);
  // Of the relays' room.
  double part_taken(const Use& use, std::uint32_t open_kbps);

  std::vector<RelayLimits> relays_;
  std::set<std::string> sites_{""};
  std::size_t most_lectures_ = 0;
  std::map<LectureId, std::uint32_t> fixed_caps_;
  std::map<std::uint32_t, double> seats_;  // as worked out so far
  Steps steps_{{sys_seconds::min(), {}}};
};

}  // namespace holdfast::inline control
