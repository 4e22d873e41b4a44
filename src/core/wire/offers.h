#pragma once

#include "core/base/load.h"
#include "core/wire/link_messages.h"

// Where there are seats.
namespace holdfast::inline core::wire {

inline constexpr std::size_t kMaxOffers = 4;

struct Location {
  std::uint16_t site = 0;  // a hash of its name, and never zero
  Duration from_root{};    // the round trip, down the tree
};

// A relay that had room a moment ago.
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

void located_offer_fields(auto& io, auto& offer) {
  Offer::fields(io, offer);
  io.duration(offer.location.from_root);
}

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
  io.list(load.first_with_room, Load::kMaxListed, [&](auto& relay) { io.number(relay); });
}

// One relay of the sender's subtree, itself included, that others may send viewers to.
struct CapacityOffer {
  static constexpr std::uint8_t kType = 24;
  Offer offer;

  static void fields(auto& io, auto& self) { located_offer_fields(io, self.offer); }
};

}  // namespace holdfast::inline core::wire
