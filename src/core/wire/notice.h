#pragma once

#include "core/wire/hello.h"

// What a relay keeps telling a viewer.
namespace holdfast::inline core::wire {

// Whether the lecture is on the record. Only a campus's relay says.
enum class RecordingSign : std::uint8_t { kUntold, kOff, kLit };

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
  Statement statement;
  bool starved = false;    // nothing is coming from the encoder just now
  bool cut_off = false;    // the relay is not being counted
  bool leave = false;      // the viewer is to take its frames from another relay
  bool key_waits = false;  // and the rest of its key, which is at the end of a long line
  bool too_slow = false;
  bool keyed = false;  // the viewer has a tenure here, and needs no key for it
  bool member = false;
  bool no_key = false;   // the viewer needs a key, and none can be made
  bool batches = false;  // frames come two at a time
  bool paused = false;   // as in the stream status
  Duration patience{};   // frames may wait so much longer than usual for the relay's link, with no fault
  RecordingSign sign{};
  std::vector<Offer> offers;
  Audience audience;  // it comes with offers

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
    Statement::fields(io, self.statement);
    io.flags(self.starved, self.cut_off, self.leave, self.too_slow, self.keyed, self.member, self.no_key);
    offer_list(io, self.offers);
    io.tagged(20, self.audience);
    io.tagged(40, self.batches);
    io.tagged(70, self.patience);
    io.tagged(90, self.key_waits);
    io.tagged(120, self.sign, RecordingSign::kLit);
    io.tagged(130, self.paused);
  }
};

// Answers a hello that only waits.
struct WaitAck {
  static constexpr std::uint8_t kType = 8;
  std::uint64_t hello = 0;  // the number of its report
  std::uint16_t site = 0;
  Statement statement;
  bool ready = false;    // the relay is worth keeping as a spare
  bool starved = false;  // these three as in a notice
  bool cut_off = false;  // also if it is in another run than the viewer
  bool member = false;
  bool crowd = false;  // so many watch that what each spends in a fault adds up
  bool tight = false;  // and the fleet is too full for a relay's viewers to move at every hiccup
  ByteView padding;

  static void fields(auto& io, auto& self) {
    io.number(self.hello);
    io.fixed(self.site);
    Statement::fields(io, self.statement);
    io.flags(self.ready, self.starved, self.cut_off, self.member, self.crowd, self.tight);
    io.padding(self.padding);
  }
};

}  // namespace holdfast::inline core::wire
