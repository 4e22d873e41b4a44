#pragma once

#include "core/base/load.h"
#include "core/wire/link_messages.h"

// Where there are seats.
namespace holdfast::inline core::wire {

inline constexpr std::size_t kMaxOffers = 4;
// A viewer's map has room for so many. It could not dial more in the time that a student would wait.
inline constexpr std::size_t kRelaysOfAViewer = 128;

struct Location {
  std::uint16_t site = 0;  // a hash of its name, and never zero
  Duration from_root{};    // the round trip, down the tree
};

// A row of the map, as a viewer is told it. With no free seats it only says where the relay is.
struct Offer {
  RelayId relay{};
  std::uint32_t free_seats = 0;
  std::string contact;
  Location location;  // a viewer is told only the site

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.number(self.free_seats);
    io.text(self.contact, kMaxContactBytes);
    io.fixed(self.location.site);
  }
};

void offer_list(auto& io, auto& offers) {
  io.list(offers, kMaxOffers, [&](auto& offer) { Offer::fields(io, offer); });
}

// The most viewers that the fleet has had lately. Viewers keep it, for a fleet that has lost its memory.
struct Audience {
  std::uint32_t epoch = 0;  // the low half
  std::uint32_t viewers = 0;

  static void fields(auto& io, auto& self) {
    io.fixed(self.epoch);
    io.number(self.viewers);
  }
};

void load_fields(auto& io, auto& load) {
  io.number(load.relays);
  io.number(load.members);
  io.number(load.guests);
  io.number(load.free_seats);
  io.number(load.displaced);
  io.number(load.seatless);
  io.number(load.refusals);
  io.number(load.freezes);
  io.number(load.lossy);
  io.number(load.egress_bound);
  io.number(load.cpu_bound);
  io.number(load.overloaded);
  io.number(load.lent);
  io.number(load.missing);
  io.number(load.newcomers);
}

}  // namespace holdfast::inline core::wire
