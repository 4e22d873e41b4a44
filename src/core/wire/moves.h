#pragma once

#include "core/wire/server_messages.h"

// Which host is one of the encoders, after its name has been pointed at another. Both have session id 0.
namespace holdfast::inline core::wire {

struct Move {
  std::uint8_t index = 0;   // of the encoder
  std::uint64_t order = 0;  // a later move's is higher
  Address to;

  static void fields(auto& io, auto& self) {
    io.number(self.index, std::uint8_t{1});
    io.number(self.order);
    address_fields(io, self.to);
  }
};

// From a relay to the new host and to the old one, again and again.
struct MoveNews {
  static constexpr std::uint8_t kType = 27;
  std::string stream;
  RelayId relay{};
  std::uint32_t fleet_relays = 0;
  Move move;
  bool is_to_you = false;
  bool is_your_name = false;     // by the sender's own DNS record
  bool new_one_answers = false;  // the sender
  bool old_one_may_serve = false;

  static void fields(auto& io, auto& self) {
    io.text(self.stream, kMaxNameBytes);
    io.number(self.relay);
    io.number(self.fleet_relays);
    Move::fields(io, self.move);
    io.flags(self.is_to_you, self.is_your_name, self.new_one_answers, self.old_one_may_serve);
  }
};

enum class Office : std::uint8_t {
  kHeld,      // the move was to it
  kRetired,   // the move was to another, and it serves nobody
  kStandsIn,  // it serves, and knows of no live host that should instead
  kHearsay,   // the sender is a relay, whose parent may reach the old host when it cannot
};

// The latest move that an encoder knows of. It answers each MoveNews, and all else while it is retired.
struct MoveAnswer {
  static constexpr std::uint8_t kType = 28;
  Move move;
  Office office{};
  bool was_to_it = false;  // these two are as the news had them
  bool was_its_name = false;

  static void fields(auto& io, auto& self) {
    Move::fields(io, self.move);
    io.number(self.office, Office::kHearsay);
    io.flags(self.was_to_it, self.was_its_name);
  }
};

}  // namespace holdfast::inline core::wire
