#pragma once

#include <boost/circular_buffer.hpp>
#include <span>

#include "core/base/load.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {

// A viewer that is let go while it is away has not heard so. If its relay were lost before it returned, it
// would have to take a key that it does not owe. So the relay leaves the release with the fleet: it goes up
// in the reports and down in the beacons, and any relay can then pass it on. One that is lost costs only that
// key.
class ReleaseBoard {
 public:
  void post(ViewerId viewer, std::uint64_t tenure, std::uint64_t serial) {
    // No honest viewer counts so far, and a report has no room for it.
    if (std::max(tenure, serial) > UINT32_MAX) return;
    own_.push_back(
        {{mark_of(viewer), static_cast<std::uint32_t>(tenure), static_cast<std::uint32_t>(serial)}});
  }

  // Before each report, with those that the fleet lists.
  void review(Instant now, std::span<const Release> listed) {
    // It stays up while no other waits, for a relay that restarts.
    while (!own_.empty() &&
           own_.front().at < now - (own_.size() > Load::kReleasesOfAReport ? kShown : kLeftUp))
      own_.pop_front();
    for (std::size_t at = 0; at < shown(); ++at) own_[at].at = std::min(own_[at].at, now);
    while (!heard_.empty() && heard_.front().at < now - kKept) heard_.pop_front();
    for (const Release& release : listed) {
      if (std::ranges::find(heard_, release, &Entry::release) == heard_.end())
        heard_.push_back({release, now});
    }
  }

  void add_to(Load& load) const {
    for (std::size_t at = 0; at < shown(); ++at) load.releases.push_back(own_[at].release);
  }

  // The newest that may be that viewer's, or null.
  [[nodiscard]] const Release* find(ViewerId viewer) const {
    const auto found = std::find_if(heard_.rbegin(), heard_.rend(), [&](const Entry& each) {
      return each.release.viewer == mark_of(viewer);
    });
    return found == heard_.rend() ? nullptr : &found->release;
  }

 private:
  struct Entry {
    Release release;
    Instant at = kNever;  // when it was first listed
  };

  static constexpr Duration kShown = 2 * kReportInterval;
  static constexpr Duration kLeftUp = 3s;
  // One that has been away for longer needs a key for its picture anyway.
  static constexpr Duration kKept = 30s;

  // The upper half is spread first. Ids that are counted, and not drawn, would otherwise share their marks.
  static std::uint32_t mark_of(ViewerId viewer) {
    return static_cast<std::uint32_t>(raw(viewer) ^ (raw(viewer) >> 32) * 0x9e3779b9);
  }
  [[nodiscard]] std::size_t shown() const { return std::min(own_.size(), Load::kReleasesOfAReport); }

  boost::circular_buffer<Entry> own_{16};
  boost::circular_buffer<Entry> heard_{64};
};

}  // namespace holdfast::inline core
