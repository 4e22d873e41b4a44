#include "core/fleet/map_link.h"

#include <algorithm>
#include <utility>

#include "core/base/fleet_datagram.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

using wire::MapPage;
using wire::MapRow;

// A page with nothing in it, at most.
constexpr std::size_t kEmptyPageBytes = 15;
constexpr std::size_t kIdBytes = 5;
// With its ids and type, it is the most that a relay may send upward.
constexpr std::size_t kUpwardPageBytes = 256 - kFleetIdsBytes - 1;
// A change is told this many times in a row, in case of loss. After that, one page in so many is sent.
constexpr std::uint32_t kRepeats = 3;
constexpr std::uint32_t kQuietTurns = 5;

template <typename Item>
std::size_t bytes_of(const Item& item) {
  wire::Writer writer;
  Item::fields(writer, item);
  return writer.view().size();
}

}  // namespace

void MapLink::hear(const MapPage& page, FleetMap& map) {
  for (const wire::MapCard& card : page.cards) map.add(card);
  for (const RelayId relay : page.wanted) {
    if (wanted_.size() < MapPage::kMaxCards && std::ranges::count(wanted_, relay) == 0)
      wanted_.push_back(relay);
  }
}

MapPage MapLink::write(std::span<const MapRow> own, std::span<const MapRow> theirs, const FleetMap& map,
                       std::size_t bytes) {
  MapPage page{.from = next_};
  std::size_t left = bytes - kEmptyPageBytes;
  const auto takes = [&](std::size_t size) {
    if (size > left) return false;
    left -= size;
    return true;
  };
  // After the first card, half of the room is kept for rows.
  while (!wanted_.empty() && (page.cards.empty() || left > bytes / 2)) {
    const auto row = std::ranges::lower_bound(own, wanted_.front(), {}, &MapRow::relay);
    if (row != own.end() && row->relay == wanted_.front() && map.has_card(*row)) {
      const wire::MapCard& card = map.find(row->relay)->card;
      if (!takes(bytes_of(card))) break;
      page.cards.push_back(card);
    }
    wanted_.erase(wanted_.begin());
  }
  for (std::size_t count = 0; count < std::min(theirs.size(), MapPage::kMaxRows); ++count) {
    const MapRow& row = theirs[searched_++ % theirs.size()];
    // Of its own branch, a child has newer cards than its parent.
    if (map.has_card(row) || (is_upward_ && std::ranges::binary_search(own, row.relay, {}, &MapRow::relay)))
      continue;
    if (left < bytes / 4 || page.wanted.size() == MapPage::kMaxCards || !takes(kIdBytes)) break;
    page.wanted.push_back(row.relay);
  }
  auto row = std::ranges::lower_bound(own, next_, {}, &MapRow::relay);
  while (row != own.end() && page.rows.size() < MapPage::kMaxRows && takes(bytes_of(*row)))
    page.rows.push_back(*row++);
  next_ = row == own.end() ? RelayId{} : row->relay;
  page.until = row == own.end() ? kRoot : next_;
  return page;
}

std::optional<MapPage> UpwardPages::next(Instant now, SessionId session, RelayId self,
                                         std::span<const MapRow> branch, const FleetMap& map) {
  if (std::exchange(session_, session) != session) {
    link_ = MapLink(self);
    last_ = {};
  } else if (now < written_at_ + kReportInterval) {
    return std::nullopt;
  }
  written_at_ = now;
  MapPage page = link_.write(branch, map.rows(), map, kUpwardPageBytes);
  const bool is_news = page != last_ || !page.wanted.empty();
  repeats_ = is_news ? 0 : repeats_ + 1;
  last_ = std::move(page);
  return repeats_ < kRepeats || repeats_ % kQuietTurns == 0 ? std::optional(last_) : std::nullopt;
}

}  // namespace holdfast::inline core
