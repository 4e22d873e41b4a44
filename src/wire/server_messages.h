#pragma once

#include "base/address.h"
#include "base/load.h"
#include "wire/link_messages.h"

// Between a relay and its parent. Each datagram is a SessionId (zero before there is one), then a message.
namespace holdfast::wire {

// Its type, version and nonce are the same in every version.
struct Attach {
  static constexpr std::uint8_t kType = 16;
  std::uint8_t version = kProtocolVersion;
  std::uint64_t nonce = 0;
  std::string stream;
  RelayId relay{};
  std::string site;

  static void fields(auto& io, auto& self) {
    io.fixed(self.version);
    io.fixed(self.nonce);
    io.text(self.stream, kMaxNameBytes);
    io.number(self.relay);
    io.text(self.site, kMaxNameBytes);
  }
};

// Its layout is the same in every version.
struct Rejection {
  static constexpr std::uint8_t kType = 17;
  std::uint64_t nonce = 0;
  RefusalReason reason{};

  static void fields(auto& io, auto& self) {
    io.fixed(self.nonce);
    io.number(self.reason, RefusalReason::kUnavailable);
  }
};

struct Grant {
  static constexpr std::uint8_t kType = 18;
  std::uint64_t nonce = 0;
  RelayId parent{};
  Epoch epoch{};
  Duration stamp{};

  static void fields(auto& io, auto& self) {
    io.fixed(self.nonce);
    io.number(self.parent);
    io.fixed(self.epoch);
    io.duration(self.stamp);
  }
};

// Ask that relay instead.
struct Referral {
  static constexpr std::uint8_t kType = 19;
  std::uint64_t nonce = 0;
  Address to;

  static void fields(auto& io, auto& self) {
    io.fixed(self.nonce);
    io.fixed(self.to.ip);
    io.fixed(self.to.port);
  }
};

// From either side: the session is over. From a parent with `handover`: it lasts until the child has found
// another parent, and its members go with it.
struct Dismissal {
  static constexpr std::uint8_t kType = 20;
  bool handover = false;

  static void fields(auto& io, auto& self) { io.flags(self.handover); }
};

void load_fields(auto& io, auto& load) {
  io.number(load.relays);
  io.number(load.members);
  io.number(load.guests);
  io.number(load.free_seats);
  io.number(load.displaced);
  io.number(load.refusals);
  io.number(load.freezes);
  io.number(load.far);
  io.number(load.lossy);
  io.number(load.egress_bound);
  io.number(load.cpu_bound);
  io.number(load.overloaded);
}

// What the root tells the whole fleet.
struct Bulletin {
  SourceState source{};
  SourceTime source_now{};
  FrameId common{};
  FrameId newest_spine{};
  Duration spine_period{};
  std::uint32_t max_kbps = 0;
  Load fleet;
  std::uint32_t recent_audience = 0;  // the most viewers that the fleet has had lately
  bool cut_off = false;               // the sender has not heard the root lately

  static void fields(auto& io, auto& self) {
    io.number(self.source, SourceState::kEnded);
    io.duration(self.source_now);
    io.number(self.common);
    io.number(self.newest_spine);
    io.duration(self.spine_period);
    io.number(self.max_kbps);
    load_fields(io, self.fleet);
    io.number(self.recent_audience);
    io.flags(self.cut_off);
  }
};

// Each side returns the other's newest stamp. So it judges freshness by its own clock alone, and a message
// that waited in a queue, or is played again, renews nothing.
struct Beacon {
  static constexpr std::uint8_t kType = 21;
  std::uint64_t sequence = 0;
  Duration stamp{};
  Duration echo{};
  Bulletin bulletin;
  std::vector<Offer> offers;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.duration(self.stamp);
    io.duration(self.echo);
    Bulletin::fields(io, self.bulletin);
    offer_list(io, self.offers);
  }
};

// What all the members behind a relay hold.
struct Holdings {
  static constexpr std::size_t kMaxFrames = 16;
  bool abstains = true;         // nobody there has a say
  std::vector<FrameId> frames;  // of the spine, oldest first
  FrameId slowest{};            // the least of its members' newest frames; zero without members
  Duration staleness{};         // of the oldest descendant's report that went into it
};

struct Report {
  static constexpr std::uint8_t kType = 22;
  std::uint32_t number = 0;
  Duration stamp{};
  Duration echo{};
  Holdings holdings;
  Load load;
  Duration longest_round_trip{};
  bool takes_children = false;

  static void fields(auto& io, auto& self) {
    io.number(self.number);
    io.duration(self.stamp);
    io.duration(self.echo);
    io.flags(self.holdings.abstains, self.takes_children);
    io.list(self.holdings.frames, Holdings::kMaxFrames, [&](auto& id) { io.number(id); });
    io.number(self.holdings.slowest);
    io.duration(self.holdings.staleness);
    load_fields(io, self.load);
    io.duration(self.longest_round_trip);
  }
};

struct Requests {
  bool key = false;
  bool anchor = false;
  FrameId newest_key{};  // the one it has, which is too old
};

struct Receipt {
  static constexpr std::uint8_t kType = 23;
  Duration stamp{};
  Duration echo{};
  Requests requests;
  Arrivals arrivals;

  static void fields(auto& io, auto& self) {
    io.duration(self.stamp);
    io.duration(self.echo);
    io.flags(self.requests.key, self.requests.anchor);
    io.number(self.requests.newest_key);
    Arrivals::fields(io, self.arrivals);
  }
};

// One relay of the sender's subtree, itself included, that others may send viewers to.
struct Vacancy {
  static constexpr std::uint8_t kType = 24;
  Offer offer;

  static void fields(auto& io, auto& self) { Offer::fields(io, self.offer); }
};

}  // namespace holdfast::wire
