#pragma once

#include "core/wire/confirmations.h"
#include "core/wire/link_messages.h"

// Between a viewer and a relay.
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

void pass_fields(auto& io, auto& pass) {
  io.fixed(pass.holder);
  io.fixed(pass.proof);
}

// Asks for a seat, or waits without one. Its type and version bytes are the same in every version.
struct Hello {
  static constexpr std::uint8_t kType = 1;
  std::uint8_t version = kProtocolVersion;
  std::string stream;
  ViewerId viewer{};
  // The seat numbers its packets from here on. Each new request has a higher base, and its repeats the same.
  std::uint64_t sequence_base = 0;
  Duration round_trip{};
  std::uint32_t kbps = 0;       // what its last relay found that its link carries; zero if it had none
  SourceTime source_now{};      // by its feeder, if it still hears that; otherwise zero
  std::uint16_t home_site = 0;  // relays there are near it
  SeatPass pass;                // from its last notice; it then comes before newcomers
  bool waits = false;           // it only waits, and gives up any seat that this connection has
  bool padded = false;          // the answer is to be as large as a message can be
  bool has_seat = false;        // elsewhere, so this relay is of use only if it does better
  bool stalled = false;         // it asks because frames have stopped, and not in order to move
  bool by_choice = false;       // its feeder serves it, so it takes no seat that another may need
  bool borrows = false;         // it has stalled, but its feeder is there, so it is owed no other seat
  ViewerReport report;

  static void fields(auto& io, auto& self) {
    io.fixed(self.version);
    io.text(self.stream, kMaxNameBytes);
    io.fixed(self.viewer);
    io.number(self.sequence_base, std::uint64_t{1} << 48);
    io.duration(self.round_trip);
    io.number(self.kbps);
    io.duration(self.source_now);
    io.fixed(self.home_site);
    pass_fields(io, self.pass);
    io.flags(self.waits, self.padded, self.has_seat, self.stalled, self.by_choice, self.borrows);
    ViewerReport::fields(io, self.report);
  }
};

// Answers a hello that only waits.
struct WaitAck {
  static constexpr std::uint8_t kType = 8;
  std::uint64_t hello = 0;  // the number of its report
  std::uint16_t site = 0;
  Handover handover;     // from a draining relay that counts the viewer
  bool ready = false;    // the relay is worth keeping as a spare
  bool starved = false;  // these four as in a notice
  bool cut_off = false;  // also if it is in another run than the viewer
  bool keyed = false;
  bool member = false;
  ByteView padding;

  static void fields(auto& io, auto& self) {
    io.number(self.hello);
    io.fixed(self.site);
    Handover::fields(io, self.handover);
    io.flags(self.ready, self.starved, self.cut_off, self.keyed, self.member);
    io.rest(self.padding);
  }
};

// With offers it is a redirect. Its layout is the same in every version.
struct Refusal {
  static constexpr std::uint8_t kType = 2;
  RefusalReason reason{};
  Duration retry_after{};
  std::vector<Offer> offers;

  static void fields(auto& io, auto& self) {
    io.number(self.reason, RefusalReason::kUnavailable);
    io.duration(self.retry_after);
    offer_list(io, self.offers);
  }
};

// Welcomes a viewer, and then keeps it informed and shows that the relay lives.
struct Notice {
  static constexpr std::uint8_t kType = 5;
  std::uint64_t sequence = 0;
  Echo echo{};
  RelayId relay{};
  std::uint16_t site = 0;
  Epoch epoch{};
  SourceState source{};
  SourceTime source_now{};
  Duration playout = kDefaultPlayout;  // as in the stream status
  Duration round_trip{};
  std::uint32_t kbps = 0;  // what the viewer's link carries
  SeatPass pass;
  Handover handover;     // from when it is sent a key until it has caught up
  bool starved = false;  // nothing is coming from the encoder just now
  bool cut_off = false;  // the relay is not being counted
  bool leave = false;    // the viewer is to take its frames from another relay
  bool too_slow = false;
  bool keyed = false;  // the viewer has earned membership here
  bool member = false;
  bool no_key = false;    // the viewer needs a key, and none can be made
  bool too_soon = false;  // it would not be counted yet, so it may as well keep its handover
  std::vector<Offer> offers;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.fixed(self.echo);
    io.number(self.relay);
    io.fixed(self.site);
    io.fixed(self.epoch);
    io.number(self.source, SourceState::kEnded);
    io.duration(self.source_now);
    io.duration(self.playout);
    io.duration(self.round_trip);
    io.number(self.kbps);
    pass_fields(io, self.pass);
    Handover::fields(io, self.handover);
    io.flags(self.starved, self.cut_off, self.leave, self.too_slow, self.keyed, self.member, self.no_key,
             self.too_soon);
    offer_list(io, self.offers);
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

struct Goodbye {
  static constexpr std::uint8_t kType = 7;
  bool may_return = false;  // its page may only be reloading

  static void fields(auto& io, auto& self) { io.flags(self.may_return); }
};

}  // namespace holdfast::inline core::wire
