#pragma once

#include "core/wire/offers.h"
#include "core/wire/versions.h"
#include "core/wire/viewer_report.h"

// How a viewer asks for a seat and gives it up.
namespace holdfast::inline core::wire {

void pass_fields(auto& io, auto& pass) {
  io.fixed(pass.holder);
  io.fixed(pass.proof);
}

// Asks for a seat, or waits without one. Its type and version bytes are the same in every version.
struct Hello {
  static constexpr std::uint8_t kType = 1;
  static constexpr Versions kVersions{kOldestProtocolVersion, kProtocolVersion};
  std::uint8_t version = kVersions.newest;
  std::uint8_t older_versions = kVersions.newest - kVersions.oldest;  // how many before that it also speaks
  std::string stream;
  ViewerId viewer{};
  // The seat numbers its packets from here on. Each new request has a higher base, and its repeats the same.
  std::uint64_t sequence_base = 0;
  Duration round_trip{};
  std::uint32_t kbps = 0;            // what its last relay found that its link carries; zero if it had none
  SourceTime source_now{};           // by its feeder, if it still hears that; otherwise zero
  std::uint16_t home_site = 0;       // relays there are near it
  SeatPass pass;                     // from its last notice; it then comes before newcomers
  bool waits = false;                // it only waits, and gives up any seat that this connection has
  bool padded = false;               // the answer is to be as large as a message can be
  bool has_seat = false;             // elsewhere, so this relay is of use only if it does better
  bool stalled = false;              // it asks because frames have stopped, and not in order to move
  bool by_choice = false;            // its feeder serves it, so it takes no seat that another may need
  bool borrows = false;              // it has stalled, but its feeder is there, so it is owed no other seat
  bool is_queued_elsewhere = false;  // another relay tells the fleet if it is owed a seat
  bool was_refused = false;          // it holds a refusal, and asks again
  std::uint8_t longest_batch = 0;    // the pieces that it takes at once, padded or not
  bool is_patient = false;           // it has stalled though it heeds its notices' `patience`
  Audience audience;                 // as a relay last told it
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
    io.flags(self.waits, self.padded, self.has_seat, self.stalled, self.by_choice, self.borrows,
             self.is_queued_elsewhere, self.was_refused);
    ViewerReport::fields(io, self.report);
    io.tagged(1, self.older_versions);
    io.tagged(2, self.audience);
    io.tagged(40, self.longest_batch);
    io.tagged(70, self.is_patient);
  }
};

// Its offers are the rows of the map that may have a seat for this viewer. With none, the fleet is full. Its
// layout is the same in every version.
struct Refusal {
  static constexpr std::uint8_t kType = 2;
  RefusalReason reason{};
  Duration retry_after{};
  std::vector<Offer> offers;
  std::uint64_t request = 0;    // the sequence base of the one that it answers
  bool seats_are_lent = false;  // to viewers who have another, so some may soon be free
  Audience audience;

  static void fields(auto& io, auto& self) {
    io.number(self.reason, RefusalReason::kElsewhere);
    io.duration(self.retry_after);
    offer_list(io, self.offers);
    io.tagged(1, self.seats_are_lent);
    io.tagged(2, self.audience);
    io.tagged(3, self.request);
  }
};

struct Goodbye {
  static constexpr std::uint8_t kType = 7;
  bool may_return = false;  // its page may only be reloading

  static void fields(auto& io, auto& self) { io.flags(self.may_return); }
};

}  // namespace holdfast::inline core::wire
