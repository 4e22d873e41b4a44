#pragma once

#include "core/wire/link_messages.h"

// The map of the fleet, as servers pass it on. Rows go up the tree to the root, and all of them come down.
namespace holdfast::inline core::wire {

enum class Drain : std::uint8_t {
  kNone,
  kAsked,      // it serves as usual until the root permits it
  kPermitted,  // the other relays have seats for its viewers
  kUnderWay,
};

// What a running relay says of itself.
struct MapRow {
  RelayId relay{};
  std::uint16_t card = 0;  // the mark of its card, which is sent only to those who lack it
  std::uint32_t free_seats = 0;
  std::uint32_t open_seats = 0;    // those of them that a newcomer may take
  std::uint16_t from_root_ms = 0;  // the round trip, down the tree
  bool is_starved = false;
  bool is_shut = false;            // it has no seats at all, or no viewer can connect to it
  bool has_long_key_line = false;  // a lost relay's viewers would be members sooner elsewhere
  Drain drain{};
  std::uint32_t seated = 0;  // only in a drain

  friend bool operator==(const MapRow&, const MapRow&) = default;

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.fixed(self.card);
    io.number(self.free_seats);
    io.number(self.open_seats);
    io.number(self.from_root_ms);
    io.flags(self.is_starved, self.is_shut, self.has_long_key_line);
    io.number(self.drain, Drain::kUnderWay);
    if (self.drain != Drain::kNone) io.number(self.seated);
  }
};

// What seldom changes about a relay.
struct MapCard {
  RelayId relay{};
  std::uint16_t site = 0;  // a hash of its name, and never zero
  std::string contact;

  friend bool operator==(const MapCard&, const MapCard&) = default;

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.fixed(self.site);
    io.text(self.contact, kMaxContactBytes);
  }
};

// All the rows of a span of ids, so a relay of that span that has none is silent. Pages take turns and are
// sent for ever, so none needs an answer. Upward it is a message, and downward a part of a beacon.
struct MapPage {
  static constexpr std::uint8_t kType = 24;
  static constexpr std::size_t kMaxRows = 128;
  static constexpr std::size_t kMaxCards = 16;
  RelayId from{};
  RelayId until{};           // the first id past the span, which is kRoot on the last page
  std::vector<MapRow> rows;  // in the order of their ids
  std::vector<MapCard> cards;
  std::vector<RelayId> wanted;  // the sender lacks their cards

  friend bool operator==(const MapPage&, const MapPage&) = default;

  static void fields(auto& io, auto& self) {
    io.number(self.from);
    io.number(self.until);
    io.list(self.rows, kMaxRows, [&](auto& row) { MapRow::fields(io, row); });
    io.list(self.cards, kMaxCards, [&](auto& card) { MapCard::fields(io, card); });
    io.list(self.wanted, kMaxCards, [&](auto& relay) { io.number(relay); });
  }
};

}  // namespace holdfast::inline core::wire
