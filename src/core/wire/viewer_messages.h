#pragma once

#include "core/wire/confirmations.h"
#include "core/wire/link_messages.h"

// Between a viewer and a relay.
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
  SoundHeld sound;
  bool settled = false;      // this is its primary, the relay that counts it and may send it a key
  bool handed_over = false;  // its last primary let it go, so it is counted here with no key
  bool leaving = false;      // it asks its primary to let it go
  bool dropped = false;      // the relay that it was handed to is lost, so it must earn membership again
  bool wants_offers = false;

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
    io.flags(self.settled, self.handed_over, self.leaving, self.dropped, self.wants_offers);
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
  std::uint32_t kbps = 0;   // what its last relay found that its link carries; zero if it had none
  SourceTime source_now{};  // by its primary, if it still hears that; otherwise zero
  SessionId keyed_in{};     // the session in which it last earned membership
  SeatPass pass;            // from its last notice; it then comes before newcomers
  bool waits = false;       // it only waits, and gives up any seat that this connection has
  bool padded = false;      // the answer is to be as large as a message can be
  bool has_seat = false;    // elsewhere, so this relay is of use only if it does better
  bool stalled = false;     // it asks because frames have stopped, and not in order to move
  ViewerReport report;

  static void fields(auto& io, auto& self) {
    io.fixed(self.version);
    io.text(self.stream, kMaxNameBytes);
    io.fixed(self.viewer);
    io.number(self.sequence_base, std::uint64_t{1} << 48);
    io.duration(self.round_trip);
    io.number(self.kbps);
    io.duration(self.source_now);
    io.fixed(self.keyed_in);
    pass_fields(io, self.pass);
    io.flags(self.waits, self.padded, self.has_seat, self.stalled);
    ViewerReport::fields(io, self.report);
  }
};

// Answers a hello that only waits.
struct WaitAck {
  static constexpr std::uint8_t kType = 8;
  std::uint64_t hello = 0;  // the number of its report
  bool ready = false;       // the relay is worth keeping as a spare
  ByteView padding;

  static void fields(auto& io, auto& self) {
    io.number(self.hello);
    io.flags(self.ready);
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
  SessionId keyed_in{};  // set once the viewer has earned membership in the relay's session
  Epoch epoch{};
  SourceState source{};
  SourceTime source_now{};
  Duration playout = kDefaultPlayout;  // as in the stream status
  Duration round_trip{};
  std::uint32_t kbps = 0;  // what the viewer's link carries
  SeatPass pass;
  bool starved = false;  // nothing is coming from the encoder just now
  bool cut_off = false;  // the relay is not being counted
  bool leave = false;    // the viewer is to move, and needs no key at its next relay if `keyed_in` is set
  bool too_slow = false;
  bool member = false;
  bool no_key = false;  // the viewer needs a key, and none can be made
  std::vector<Offer> offers;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.fixed(self.echo);
    io.number(self.relay);
    io.fixed(self.keyed_in);
    io.fixed(self.epoch);
    io.number(self.source, SourceState::kEnded);
    io.duration(self.source_now);
    io.duration(self.playout);
    io.duration(self.round_trip);
    io.number(self.kbps);
    pass_fields(io, self.pass);
    io.flags(self.starved, self.cut_off, self.leave, self.too_slow, self.member, self.no_key);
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
