#pragma once

#include <optional>

#include "core/fleet/fleet_map.h"

namespace holdfast::inline core {

// One end of a session's exchange of map pages. It sends its rows round and round, and the cards that the
// other end asks for.
class MapLink {
 public:
  // A parent's end.
  MapLink() = default;
  // A child's, which begins with its own card.
  explicit MapLink(RelayId self) : wanted_{self}, is_upward_(true) {}

  // Takes the page's cards and wishes. Its rows are the caller's.
  void hear(const wire::MapPage& page, FleetMap& map);
  // The next page of `own`, in at most `bytes`. It asks for the cards that the map lacks of `theirs`.
  wire::MapPage write(std::span<const wire::MapRow> own, std::span<const wire::MapRow> theirs,
                      const FleetMap& map, std::size_t bytes);
  // The last page reached the last row, and no card is owed.
  [[nodiscard]] bool has_said_all() const { return next_ == RelayId{} && wanted_.empty(); }

 private:
  std::vector<RelayId> wanted_;  // by the other end
  RelayId next_{};
  std::size_t searched_ = 0;  // rows of the other end
  bool is_upward_ = false;
};

// A child's end. It keeps within the limits on upward messages, and is nearly silent while nothing changes.
class UpwardPages {
 public:
  void hear(const wire::MapPage& page, FleetMap& map) { link_.hear(page, map); }
  std::optional<wire::MapPage> next(Instant now, SessionId session, RelayId self,
                                    std::span<const wire::MapRow> branch, const FleetMap& map);

 private:
  MapLink link_;
  SessionId session_{};
  wire::MapPage last_;
  Instant written_at_ = kLongAgo;
  std::uint32_t repeats_ = 0;
};

}  // namespace holdfast::inline core
