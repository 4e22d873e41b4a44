#pragma once

#include "core/wire/beacons.h"
#include "core/wire/sessions.h"

namespace holdfast::inline core::wire {

struct Appointment {
  std::uint32_t generation = 0;
  Address host;  // none if that is the sender

  static void fields(auto& io, auto& self) {
    io.number(self.generation);
    address_fields(io, self.host);
  }
};

enum class Speaker : std::uint8_t { kOther, kHolder, kSuccessor };

// What the sender knows of who is one of the lecture's encoders. It has session id 0.
struct SlotNews {
  static constexpr std::uint8_t kType = 27;
  std::string stream;
  std::uint8_t slot = 0;
  Appointment holder;
  Appointment successor;     // it is getting ready to hold the slot. Generation 0 is "none".
  Duration successor_age{};  // since anyone heard that one
  Speaker speaker{};
  // These three are of a holder that speaks for itself.
  std::uint64_t life = 0;
  Duration uptime{};
  Input input{};
  Address asked;  // where a question was sent. Its answer repeats that.
  bool is_question = false;
  bool is_to_twin = false;  // the holder has the receiver's generation, and has run for longer

  static void fields(auto& io, auto& self) {
    io.text(self.stream, kMaxNameBytes);
    io.number(self.slot, std::uint8_t{1});
    Appointment::fields(io, self.holder);
    Appointment::fields(io, self.successor);
    io.duration(self.successor_age);
    io.number(self.speaker, Speaker::kSuccessor);
    io.fixed(self.life);
    io.duration(self.uptime);
    io.number(self.input, Input::kMoving);
    address_fields(io, self.asked);
    io.flags(self.is_question, self.is_to_twin);
  }
};

}  // namespace holdfast::inline core::wire
