#pragma once

#include "core/wire/beacons.h"

// How an encoder gets leave to make a key.
namespace holdfast::inline core::wire {

// The relays whose majority lets an encoder make a key while the other is out of reach. A lone encoder has
// none, unless it can be replaced.
using Voters = std::vector<RelayId>;
inline constexpr std::size_t kMaxVoters = 9;

void voter_list(auto& io, auto& voters) {
  io.list(voters, kMaxVoters, [&](auto& voter) { io.number(voter); });
}

// An encoder's request to publish a key. With no `wants_vote` it only tells the other encoder and the relays
// of its voters. Neither this nor its answer belongs to a session.
struct VoteRequest {
  static constexpr std::uint8_t kType = 25;

  std::uint64_t life = 0;  // drawn at random when the encoder starts
  Duration stamp{};
  Duration lasts{};  // a consent is good for so long from `stamp`
  std::uint8_t index = 0;
  Run run;              // none if it does not lead
  Duration key_wait{};  // until its last key is old enough for another
  bool wants_vote = false;
  Voters voters;

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.duration(self.lasts);
    io.number(self.index, std::uint8_t{1});
    Run::fields(io, self.run);
    io.duration(self.key_wait);
    io.flags(self.wants_vote);
    voter_list(io, self.voters);
  }
};

struct KeyConsent {
  static constexpr std::uint8_t kType = 26;

  std::uint64_t life = 0;  // as in the vote request
  Duration stamp{};
  Duration lasts{};
  RelayId voter = kRoot;  // kRoot is the other encoder
  Voters others;  // the other encoder's voters, as this relay last heard them, or else the vote request's own
  Duration wait{};  // unless it is zero, this is no consent: the voter is bound for so long

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.duration(self.lasts);
    io.number(self.voter);
    voter_list(io, self.others);
    io.duration(self.wait);
  }
};

}  // namespace holdfast::inline core::wire
