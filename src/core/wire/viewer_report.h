#pragma once

#include "core/wire/confirmations.h"
#include "core/wire/link_messages.h"

// What a viewer keeps telling its relays.
namespace holdfast::inline core::wire {

// A draining relay's word that it counted the viewer at that time. A proof of zero is "none".
struct Handover {
  SourceTime at{};
  std::uint64_t proof = 0;

  static void fields(auto& io, auto& self) {
    io.duration(self.at);
    io.number(self.proof);
  }
};

// A viewer's whole state, so that any one message makes up for all the lost ones before it.
struct ViewerReport {
  std::uint64_t number = 0;  // a relay ignores all but the highest
  Confirmations confirmed;
  FrameId newest_spine{};
  FrameId decoded{};  // nothing up to this frame is of use any more
  Term least_term{};  // any earlier run of the epoch below began before one that it has shown
  std::uint32_t least_term_epoch = 0;  // the low half
  std::uint32_t keys_verified = 0;
  std::uint32_t freezes = 0;
  std::uint32_t decode_fps = 0;  // what its decoder manages; zero while it keeps up
  SoundHeld sound;
  // Zero, unless this relay is to count it. Each choice of a counter has a higher number, and needs its own
  // key.
  std::uint64_t tenure = 0;
  Handover handover;     // stands in for that key
  bool settled = false;  // this relay is its feeder, and is not just being tried
  bool member = false;   // at its counter, which may be another relay; only shown to the operator
  bool wants_offers = false;
  bool catching_up = false;  // it is not to be counted yet, and may take its key to another relay
  bool is_held = false;      // the counter that it left for this relay's key may still be counting it

  static void fields(auto& io, auto& self) {
    io.number(self.number);
    io.number(self.confirmed.withdrawals);
    io.fixed(self.confirmed.epoch);
    io.number(self.confirmed.newest);
    io.fixed(self.confirmed.bits);
    io.number(self.newest_spine);
    io.number(self.decoded);
    io.number(self.least_term);
    io.fixed(self.least_term_epoch);
    io.number(self.keys_verified);
    io.number(self.freezes);
    io.number(self.decode_fps);
    SoundHeld::fields(io, self.sound);
    io.number(self.tenure);
    Handover::fields(io, self.handover);
    io.flags(self.settled, self.member, self.wants_offers, self.catching_up, self.is_held);
  }
};

struct Feedback {
  static constexpr std::uint8_t kType = 6;
  ViewerReport report;
  Arrivals arrivals;

  static void fields(auto& io, auto& self) {
    ViewerReport::fields(io, self.report);
    Arrivals::fields(io, self.arrivals);
  }
};

}  // namespace holdfast::inline core::wire
