#pragma once

#include <span>
#include <vector>

#include "core/wire/map_page.h"
#include "core/wire/offers.h"

namespace holdfast::inline core {

wire::Location locate(std::string_view site, Duration from_root);
std::uint16_t mark_of(const wire::MapCard& card);
// Puts a page's rows in place of those of its span. A page that is out of order changes nothing.
void paste(const wire::MapPage& page, std::vector<wire::MapRow>& rows, bool keeps_absent = false);

// What a server knows of every relay of its lecture. It is only advice: each relay guards its own seats.
// One that is cut off keeps the map that it last had.
class FleetMap {
 public:
  struct Known {
    wire::MapCard card;
    std::uint16_t mark = 0;  // zero if the card is only from the file
    bool may_serve = false;  // it is listed or has had the stream, and was not shut when it was last heard
  };

  // `listed` are the relays that its file names.
  explicit FleetMap(std::vector<wire::MapCard> listed = {});

  // For the root. It also permits those drains whose viewers the other relays can seat, or else one at a
  // time.
  void chart(std::vector<wire::MapRow> rows);
  // For a relay, from the parent that counts it.
  void read(Instant now, SessionId session, const wire::MapPage& page);
  void add(const wire::MapCard& card);
  void move_to(wire::Location here) { here_ = here; }

  [[nodiscard]] wire::Location here() const { return here_; }
  // The relays that the root hears, in the order of their ids.
  [[nodiscard]] std::span<const wire::MapRow> rows() const { return rows_; }
  [[nodiscard]] const wire::MapRow* row(RelayId relay) const;
  // Those and the silent ones, in the same order.
  [[nodiscard]] std::span<const Known> known() const { return known_; }
  [[nodiscard]] const Known* find(RelayId relay) const;
  [[nodiscard]] bool has_card(const wire::MapRow& row) const;
  // Its parent has had time to tell it of every relay, and goes on doing so.
  [[nodiscard]] bool is_fresh(Instant now) const;

 private:
  std::vector<wire::MapRow> rows_;
  std::vector<Known> known_;
  wire::Location here_;
  SessionId session_{};
  Instant session_since_ = kNever;
  Instant read_at_ = kLongAgo;
  bool is_whole_ = false;
};

}  // namespace holdfast::inline core
