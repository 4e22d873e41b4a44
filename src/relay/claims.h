#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "wire/server_messages.h"

namespace holdfast {

// The viewers that a relay knows to have lost their seats. Those that wait at it or that vanished from it are
// known by name. After an absence of its own it knows only how many the fleet is missing.
class Claims {
 public:
  // The longest fault after which viewers are promised their seats, and their wait to ask again.
  static constexpr Duration kLongestFault = 35s;

  // A viewer that still waits renews its claim with each hello.
  void add(Instant now, ViewerId viewer);
  void remove(ViewerId viewer) { named_.erase(viewer); }
  void on_admitted(Instant now, ViewerId viewer, bool was_watching);
  void on_viewer_heard(Instant now) { heard_at_ = now; }
  // Only a bulletin that is fresh says who is missing.
  void review(Instant now, const wire::Bulletin* bulletin);

  [[nodiscard]] bool has(ViewerId viewer) const { return named_.contains(viewer); }
  [[nodiscard]] std::uint32_t named() const { return static_cast<std::uint32_t>(named_.size()); }
  [[nodiscard]] std::uint32_t missing(const Load& fleet, std::size_t seated) const;
  // Every server has restarted, so only the viewers that are still coming back know that there was an
  // audience.
  [[nodiscard]] bool is_counting_returns(Instant now) const;
  // It has just started, so viewers may come from a run of the encoder that it never saw.
  [[nodiscard]] bool is_young() const { return is_young_; }
  // It has been out of touch with the fleet, and has yet to learn whether seats are owed.
  [[nodiscard]] bool is_blind() const { return is_blind_; }

 private:
  void watch_fleet(Instant now, const wire::Bulletin* bulletin);

  boost::unordered_flat_map<ViewerId, Instant> named_;  // when each was last renewed
  Instant heard_at_ = kLongAgo;
  Instant deaf_at_ = kLongAgo;

  std::optional<Instant> started_at_;
  Instant informed_at_ = kLongAgo;
  Instant back_since_ = kNever;
  Instant returned_at_ = kLongAgo;
  std::optional<bool> knows_audience_;  // from the first bulletin, or once no more viewers come back
  bool is_young_ = true;
  bool is_blind_ = true;
  std::uint32_t expected_ = 0;            // the fleet's audience before the absence
  std::uint32_t newcomers_admitted_ = 0;  // since then
};

}  // namespace holdfast
