#pragma once

#include "core/base/address.h"
#include "core/base/load.h"
#include "core/base/recording_marks.h"
#include "core/base/run.h"
#include "core/wire/link_messages.h"

// Between a relay and its parent. Each datagram is a SessionId (zero before there is one), then a message.
namespace holdfast::inline core::wire {

enum class ChildRole : std::uint8_t {
  kCounted,   // a relay that reports its holdings here
  kSpare,     // a relay that is only fed. Its first report makes it counted.
  kFollower,  // an encoder that does not lead, and is fed the spine
};

// Its type, version and nonce are the same in every version.
struct Attach {
  static constexpr std::uint8_t kType = 16;
  std::uint8_t version = kFleetProtocolVersion;
  std::uint64_t nonce = 0;
  std::string stream;
  RelayId relay{};
  std::string site;
  ChildRole role{};
  Run fed_by;                 // none if it is starved. A leader does not count a relay that its rival feeds.
  bool is_stranded = false;   // it is starved, and has been asking for a while
  bool is_referred = false;   // another server sent it here
  bool follows_move = false;  // an encoder's name has just come to mean another address

  static void fields(auto& io, auto& self) {
    io.fixed(self.version);
    io.fixed(self.nonce);
    io.text(self.stream, kMaxNameBytes);
    io.number(self.relay);
    io.text(self.site, kMaxNameBytes);
    io.number(self.role, ChildRole::kFollower);
    Run::fields(io, self.fed_by);
    io.flags(self.is_stranded, self.is_referred, self.follows_move);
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

void load_fields(auto& io, auto& load) {
  io.number(load.relays);
  io.number(load.members);
  io.number(load.guests);
  io.number(load.free_seats);
  io.number(load.displaced);
  io.number(load.seatless);
  io.number(load.refusals);
  io.number(load.freezes);
  io.number(load.lossy);
  io.number(load.egress_bound);
  io.number(load.cpu_bound);
  io.number(load.overloaded);
  io.number(load.lent);
  io.list(load.first_with_room, Load::kMaxListed, [&](auto& relay) { io.number(relay); });
}

// What an encoder has to show, from the worst to the best. A live source is kMoving even while its screen
// rests.
enum class Input : std::uint8_t { kNone, kStillImage, kMoving };

// What a leader delivers. Of two that are alive, relays follow the greater.
struct Standing {
  Input input{};  // it may have made no picture of it yet
  bool is_elected =
      false;  // most relays have only just lost the last leader, and are on their way to this one
  std::uint32_t viewers = 0;
  std::uint32_t relays = 0;

  friend auto operator<=>(const Standing&, const Standing&) = default;

  static void fields(auto& io, auto& self) {
    io.number(self.input, Input::kMoving);
    io.flags(self.is_elected);
    io.number(self.viewers);
    io.number(self.relays);
  }
};

// What the leading encoder tells the whole fleet.
struct StreamStatus {
  Run run;  // none from an encoder that does not lead
  Standing standing;
  SourceTime beat{};            // when the leader said this. Relays pass it on unchanged.
  bool lacks_quorum = false;    // it is out of touch with those who must consent to a key
  bool keys_blocked = false;    // and has been for some time
  bool may_be_outdone = false;  // it has no source, and the other encoder may be serving relays from one
  SourceState source{};
  SourceTime live_since{};   // what was captured before this may be of another lecture
  RecordingMarks recording;  // none for any other input
  Duration played{};         // of that recording, at `beat`
  SourceTime source_now{};
  SourceTime next_key_at{};  // the earliest that a new one can leave, if it is asked for now
  FrameId newest_key{};
  FrameId common{};
  Duration common_age{};  // at `beat`
  FrameId newest_spine{};
  std::uint32_t owed = 0;  // counts the captures that the leader means to send
  Duration spine_period{};
  Duration playout = kDefaultPlayout;  // from capture to display
  std::uint32_t max_kbps = 0;
  Load fleet;
  std::uint32_t recent_audience = 0;  // the most viewers that the fleet has had lately

  static void fields(auto& io, auto& self) {
    Run::fields(io, self.run);
    Standing::fields(io, self.standing);
    io.duration(self.beat);
    io.flags(self.keys_blocked, self.may_be_outdone, self.lacks_quorum);
    io.number(self.source, SourceState::kEnded);
    io.duration(self.live_since);
    io.number(self.recording.whole);
    io.number(self.recording.beginning);
    io.number(self.recording.stretches);
    io.number(self.recording.read);
    io.duration(self.played);
    io.duration(self.source_now);
    io.duration(self.next_key_at);
    io.number(self.newest_key);
    io.number(self.common);
    io.duration(self.common_age);
    io.number(self.newest_spine);
    io.number(self.owed);
    io.duration(self.spine_period);
    io.duration(self.playout);
    io.number(self.max_kbps);
    load_fields(io, self.fleet);
    io.number(self.recent_audience);
  }
};

void located_offer_fields(auto& io, auto& offer) {
  Offer::fields(io, offer);
  io.duration(offer.location.from_root);
}

// A child's place in the tree, as its parent sees it. An address with port 0 is "none".
struct Place {
  std::uint8_t depth = 0;  // of the parent; an encoder's is 0
  bool cut_off = false;    // the parent is not being counted itself
  bool starved = false;    // nothing of its leader reaches the parent
  Duration lag_limit{};    // how far behind anyone whom the child counts may be
  Duration unheard{};      // since the root was last known to hear this parent
  Address spare;           // who could be the child's spare parent
  Address sibling;         // who could be that for the child's own children
  Address bridge;          // from an encoder: a relay that has a better stream than the child has
  Address top_relay;       // one of those that the encoder counts, drawn anew each time
  Duration from_root{};    // the child's round trip to the encoder
  Duration beat_age{};     // since the parent heard the leader's newest `beat`

  static void fields(auto& io, auto& self) {
    io.fixed(self.depth);
    io.flags(self.cut_off, self.starved);
    io.duration(self.lag_limit);
    io.duration(self.unheard);
    address_fields(io, self.spare);
    address_fields(io, self.sibling);
    address_fields(io, self.bridge);
    address_fields(io, self.top_relay);
    io.duration(self.from_root);
    io.duration(self.beat_age);
  }
};

// The relays whose majority lets an encoder make a key while the other is out of reach. A lone encoder has
// none.
using Voters = std::vector<RelayId>;
inline constexpr std::size_t kMaxVoters = 9;

void voter_list(auto& io, auto& voters) {
  io.list(voters, kMaxVoters, [&](auto& voter) { io.number(voter); });
}

// Each side returns the other's newest stamp. So it judges freshness by its own clock alone, and a message
// that waited in a queue, or is played again, renews nothing.
struct Beacon {
  static constexpr std::uint8_t kType = 21;
  std::uint64_t sequence = 0;
  Duration stamp{};
  Duration echo{};
  Duration echo_heard{};   // its own stamp when that came
  Duration report_echo{};  // the stamp of the newest report that it has heard, if any
  StreamStatus stream_status;
  Place place;
  std::vector<Offer> offers;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.duration(self.stamp);
    io.duration(self.echo);
    io.duration(self.echo_heard);
    io.duration(self.report_echo);
    StreamStatus::fields(io, self.stream_status);
    Place::fields(io, self.place);
    io.list(self.offers, kMaxOffers, [&](auto& offer) { located_offer_fields(io, offer); });
  }
};

// What all the members behind a relay hold.
struct Holdings {
  static constexpr std::size_t kMaxFrames = 16;
  bool abstains = true;         // nobody there has a say
  std::vector<FrameId> frames;  // of the spine, oldest first
  FrameId slowest{};            // the least of its members' newest frames, or else of its guests'
  Duration staleness{};         // of the oldest descendant's report that went into it
};

struct Report {
  static constexpr std::uint8_t kType = 22;
  std::uint32_t number = 0;
  Duration stamp{};
  Duration echo{};
  Epoch epoch{};
  Holdings holdings;
  Load load;
  bool takes_children = false;

  static void fields(auto& io, auto& self) {
    io.number(self.number);
    io.duration(self.stamp);
    io.duration(self.echo);
    io.fixed(self.epoch);
    io.flags(self.holdings.abstains, self.takes_children);
    io.list(self.holdings.frames, Holdings::kMaxFrames, [&](auto& id) { io.number(id); });
    io.number(self.holdings.slowest);
    io.duration(self.holdings.staleness);
    load_fields(io, self.load);
    io.list(self.load.claims, Load::kMaxListed, [&](auto& mark) { io.fixed(mark); });
  }
};

struct Requests {
  bool key = false;
  bool anchor = false;
  Term least_term{};  // someone has seen a later run than the leader's, and can follow none before this
};

// What a child has of the stream. Parents feed it from there, and encoders judge by it who should lead.
struct Progress {
  Run run;
  Standing standing;  // as that run's leader last said
  FrameId newest_key{};
  FrameId newest_spine{};
  SourceTime spine_captured{};
  SourceTime newest_captured{};  // of any frame
  FrameId chain_from{};          // it has the spine that leads from this frame to the newest
  SourceTime source_now{};
  SoundHeld sound;           // `from` is on a packet's start
  Duration silence{};        // since it last heard anything of that leader
  bool cut_off = false;      // no leader hears it
  bool underfed = false;     // too few of that leader's frames come in time
  std::uint32_t relays = 0;  // in its subtree
  // As the leader last told them.
  std::uint32_t fleet_relays = 0;
  std::uint32_t recent_audience = 0;

  static void fields(auto& io, auto& self) {
    Run::fields(io, self.run);
    Standing::fields(io, self.standing);
    io.number(self.newest_key);
    io.number(self.newest_spine);
    io.duration(self.spine_captured);
    io.duration(self.newest_captured);
    io.number(self.chain_from);
    io.duration(self.source_now);
    SoundHeld::fields(io, self.sound);
    io.duration(self.silence);
    io.flags(self.cut_off, self.underfed);
    io.number(self.relays);
    io.number(self.fleet_relays);
    io.number(self.recent_audience);
  }
};

struct Receipt {
  static constexpr std::uint8_t kType = 23;
  Duration stamp{};
  Duration echo{};
  Requests requests;
  Progress progress;
  Arrivals arrivals;

  static void fields(auto& io, auto& self) {
    io.duration(self.stamp);
    io.duration(self.echo);
    io.flags(self.requests.key, self.requests.anchor);
    io.number(self.requests.least_term);
    Progress::fields(io, self.progress);
    Arrivals::fields(io, self.arrivals);
  }
};

// An encoder's request to publish a key. With no `wants_vote` it only tells the other encoder and the relays
// of its voters, and shows that it lives. Neither this nor its answer belongs to a session.
struct VoteRequest {
  static constexpr std::uint8_t kType = 25;

  std::uint64_t life = 0;  // drawn at random when the encoder starts
  Duration stamp{};
  // The same of the newest vote request that it has had from the other encoder, who thus knows a replay.
  std::uint64_t echoed_life = 0;
  Duration echo{};
  std::uint8_t index = 0;
  Run run;              // none if it does not lead
  Duration key_wait{};  // until its last key is old enough for another
  Input input{};
  bool wants_vote = false;
  bool has_only_test_picture = false;  // it was given no input
  bool has_more = false;               // it is in step with the leader's recording, and its copy goes on
  Voters voters;
  CopyMark copy;  // a standby asks for the mark of so many stretches, and a leader answers

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.fixed(self.echoed_life);
    io.duration(self.echo);
    io.number(self.index, std::uint8_t{1});
    Run::fields(io, self.run);
    io.duration(self.key_wait);
    io.number(self.input, Input::kMoving);
    bool has_copy = self.copy.stretches > 0;
    io.flags(self.wants_vote, self.has_only_test_picture, self.has_more, has_copy);
    voter_list(io, self.voters);
    if (!has_copy) return;
    io.number(self.copy.stretches);
    io.fixed(self.copy.mark);
  }
};

struct KeyConsent {
  static constexpr std::uint8_t kType = 26;

  std::uint64_t life = 0;  // as in the vote request
  Duration stamp{};
  RelayId voter = kRoot;  // kRoot is the other encoder
  Voters others;  // the other encoder's voters, as this relay last heard them, or else the vote request's own
  Duration wait{};  // unless it is zero, this is no consent: the voter is bound for so long

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.number(self.voter);
    voter_list(io, self.others);
    io.duration(self.wait);
  }
};

// One relay of the sender's subtree, itself included, that others may send viewers to.
struct CapacityOffer {
  static constexpr std::uint8_t kType = 24;
  Offer offer;

  static void fields(auto& io, auto& self) { located_offer_fields(io, self.offer); }
};

}  // namespace holdfast::inline core::wire
