#pragma once

#include <string>

#include "base/census.h"
#include "base/ids.h"
#include "base/load.h"
#include "wire/link_messages.h"

// What each server tells the encoders about itself, for the operator's pages alone. It goes straight to them
// with a SessionId of zero, so it arrives whatever has become of the tree.
namespace holdfast::wire {

// A time of trouble, which is told again and again so that no loss hides it.
struct Spell {
  Duration length{};  // zero if there has been none
  Duration ended_ago{};

  static void fields(auto& io, auto& self) {
    io.duration(self.length);
    io.duration(self.ended_ago);
  }
};

// Orders the calls of one process, and tells them from those of the next.
struct CallStamp {
  std::uint64_t life = 0;
  Duration uptime{};

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.uptime);
  }
};

struct RelayCall {
  static constexpr std::uint8_t kType = 40;
  static constexpr std::size_t kMaxAddressBytes = 80;
  CallStamp stamp;
  Duration interval{};  // until the next call
  RelayId relay{};
  RelayId parent = kRoot;
  std::string site;
  std::string address;
  bool attached = false;
  bool has_spare_parent = false;
  bool rejected = false;
  bool draining = false;
  bool overloaded = false;
  Spell pause;    // the process stood still
  Spell starved;  // no parent fed it, or none counted it
  std::uint8_t uplink_loss_percent = 0;
  Census census;
  Capacity capacity;
  std::uint32_t free_seats = 0;
  std::uint32_t freezes = 0;   // since it started
  std::uint32_t refusals = 0;  // the same

  static void fields(auto& io, auto& self) {
    CallStamp::fields(io, self.stamp);
    io.duration(self.interval);
    io.number(self.relay);
    io.number(self.parent);
    io.text(self.site, kMaxNameBytes);
    io.text(self.address, kMaxAddressBytes);
    io.flags(self.attached, self.has_spare_parent, self.rejected, self.draining, self.overloaded);
    Spell::fields(io, self.pause);
    Spell::fields(io, self.starved);
    io.fixed(self.uplink_loss_percent);
    io.number(self.census.viewers);
    io.number(self.census.members);
    io.number(self.census.on_websocket);
    io.number(self.census.on_poor_links);
    io.number(self.census.frozen);
    io.number(self.capacity.seats);
    io.number(self.capacity.limit, RefusalReason::kUnavailable);
    io.number(self.free_seats);
    io.number(self.freezes);
    io.number(self.refusals);
  }
};

struct EncoderCall {
  static constexpr std::uint8_t kType = 41;
  CallStamp stamp;
  bool leads = false;
  bool ready = false;
  SourceState source{};
  Spell pause;

  static void fields(auto& io, auto& self) {
    CallStamp::fields(io, self.stamp);
    io.flags(self.leads, self.ready);
    io.number(self.source, SourceState::kEnded);
    Spell::fields(io, self.pause);
  }
};

}  // namespace holdfast::wire
