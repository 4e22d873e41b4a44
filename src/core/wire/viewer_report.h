#pragma once

#include "core/wire/confirmations.h"
#include "core/wire/link_messages.h"
#include "core/wire/tenure.h"

// What a viewer keeps telling its relays.
namespace holdfast::inline core::wire {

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
  Duration time_left{};          // for a remedy to bring it a picture by its deadline
  SoundHeld sound;
  std::uint64_t tenure = 0;  // zero, unless it has chosen this relay to count it
  Claim claim{};
  Credit credit;                 // that pays for it, until the relay says that it is a member
  Duration lease{};              // by the relay's stamps; it is not to be counted after that
  FrameId begun_key{};           // while it asks for one: a key of which it has a part,
  std::uint32_t key_blocks = 0;  // and how many blocks of that are whole, from the first on
  bool settled = false;          // this relay is its feeder, and is not just being tried
  bool member = false;           // at its counter, which may be another relay; only shown to the operator
  bool wants_offers = false;
  bool asks_for_key = false;  // to pay for this tenure
  bool holds_key = false;     // it takes no key until a former counter has let it go
  Duration shift{};           // it plays this long after a frame could first arrive; zero if it is live
  bool sound_only = false;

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
    io.duration(self.time_left);
    SoundHeld::fields(io, self.sound);
    io.number(self.tenure);
    io.number(self.claim, Claim::kLeft);
    Credit::fields(io, self.credit);
    io.duration(self.lease);
    io.flags(self.settled, self.member, self.wants_offers, self.asks_for_key, self.holds_key);
    io.tagged(60, self.begun_key);
    io.tagged(61, self.key_blocks);
    io.tagged(62, self.shift);
    io.tagged(63, self.sound_only);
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
