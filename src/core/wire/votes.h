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

// A lecture's voters, as one server knows them.
struct VoterRound {
  std::uint32_t number = 0;  // rises with each change of the next two. A config file's is 0.
  Voters voters;
  Voters former;             // while they give way, a key needs most of these as well
  bool is_recalled = false;  // the server has started from its disk, and control has not answered it since

  [[nodiscard]] bool names(RelayId relay) const {
    return std::ranges::count(voters, relay) + std::ranges::count(former, relay) > 0;
  }

  // False unless that one is later.
  bool advance_to(const VoterRound& other) {
    if (other.number <= number) return false;
    *this = {other.number, other.voters, other.former, is_recalled};
    return true;
  }

  static void fields(auto& io, auto& self) {
    voter_list(io, self.voters);
    io.tagged(1, self.number);
    io.tagged(2, self.former, kMaxVoters);
    io.tagged(3, self.is_recalled);
  }
};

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
  VoterRound round;
  bool wants_news = false;

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.duration(self.lasts);
    io.number(self.index, std::uint8_t{1});
    Run::fields(io, self.run);
    io.duration(self.key_wait);
    io.flags(self.wants_vote);
    VoterRound::fields(io, self.round);
    io.tagged(4, self.wants_news);
  }
};

// A relay's answer to a request that wants it, or is of an earlier round than its own.
struct VoterNews {
  static constexpr std::uint8_t kType = 29;

  std::uint64_t life = 0;  // as in the vote request
  Duration stamp{};
  RelayId voter{};
  VoterRound round;

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.number(self.voter);
    VoterRound::fields(io, self.round);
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
