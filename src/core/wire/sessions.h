#pragma once

#include "core/base/address.h"
#include "core/base/run.h"
#include "core/wire/link_messages.h"
#include "core/wire/versions.h"

// How a relay finds a parent and leaves it.
namespace holdfast::inline core::wire {

enum class ChildRole : std::uint8_t {
  kCounted,   // a relay that reports its holdings here
  kSpare,     // a relay that is only fed. Its first report makes it counted.
  kFollower,  // an encoder that does not lead, and is fed the spine
  kRecorder,  // is fed all that viewers are, and has no say
};

// Its type, version and nonce are the same in every version.
struct Attach {
  static constexpr std::uint8_t kType = 16;
  static constexpr Versions kVersions{kOldestFleetProtocolVersion, kFleetProtocolVersion};
  std::uint8_t version = kVersions.newest;
  std::uint8_t older_versions = kVersions.newest - kVersions.oldest;  // how many before that it also speaks
  std::uint64_t nonce = 0;
  std::string stream;
  RelayId relay{};
  std::string site;
  ChildRole role{};
  Run fed_by;                // none if it is starved. A leader does not count a relay that its rival feeds.
  bool is_stranded = false;  // it is starved, and has been asking for a while
  bool is_referred = false;  // another server sent it here

  static void fields(auto& io, auto& self) {
    io.fixed(self.version);
    io.fixed(self.nonce);
    io.text(self.stream, kMaxNameBytes);
    io.number(self.relay);
    io.text(self.site, kMaxNameBytes);
    io.number(self.role, ChildRole::kRecorder);
    Run::fields(io, self.fed_by);
    io.flags(self.is_stranded, self.is_referred);
    io.tagged(1, self.older_versions);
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

// What keeps relays from counting each other in a ring. A relay that counts others takes only a parent of
// lower rank, or else one that is settled.
struct Footing {
  std::uint8_t rank = 0;   // its depth, but this never grows while it counts others. An encoder's is 0.
  bool is_settled = true;  // an encoder counts it, and it asks for no other parent
};

struct Grant {
  static constexpr std::uint8_t kType = 18;
  std::uint64_t nonce = 0;
  RelayId parent{};
  Duration stamp{};
  Footing footing;

  static void fields(auto& io, auto& self) {
    io.fixed(self.nonce);
    io.number(self.parent);
    io.duration(self.stamp);
    io.fixed(self.footing.rank);
    io.flags(self.footing.is_settled);
  }
};

void address_fields(auto& io, auto& address) {
  io.fixed(address.ip);
  io.fixed(address.port);
}

// Ask that server instead.
struct Referral {
  static constexpr std::uint8_t kType = 19;
  std::uint64_t nonce = 0;
  Address to;

  static void fields(auto& io, auto& self) {
    io.fixed(self.nonce);
    address_fields(io, self.to);
  }
};

// From either side: the session is over. From a parent with `handover`: it lasts until the child has found
// another parent, and its members go with it.
struct Dismissal {
  static constexpr std::uint8_t kType = 20;
  bool handover = false;

  static void fields(auto& io, auto& self) { io.flags(self.handover); }
};

}  // namespace holdfast::inline core::wire
