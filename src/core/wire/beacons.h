#pragma once

#include "core/base/rate.h"
#include "core/base/sender_stamp.h"
#include "core/wire/map_page.h"
#include "core/wire/offers.h"
#include "core/wire/sessions.h"

// What a parent and its child keep telling each other of the stream.
namespace holdfast::inline core::wire {

// What an encoder has to show, from the worst to the best. A live source is kMoving even while its screen
// rests.
enum class Input : std::uint8_t { kNone, kStillImage, kMoving };

// What an encoder can do for the fleet, whoever follows it.
struct Merit {
  Input input{};            // it may have made no picture of it yet
  bool has_voters = false;  // it can make keys, or has not long been unable to

  friend auto operator<=>(const Merit&, const Merit&) = default;
};

// What a leader delivers. Of two that are alive, relays follow the greater.
struct Standing {
  Merit merit;
  bool is_elected =
      false;  // most relays have only just lost the last leader, and are on their way to this one
  std::uint32_t viewers = 0;
  std::uint32_t relays = 0;

  friend auto operator<=>(const Standing&, const Standing&) = default;

  static void fields(auto& io, auto& self) {
    io.number(self.merit.input, Input::kMoving);
    io.flags(self.is_elected, self.merit.has_voters);
    io.number(self.viewers);
    io.number(self.relays);
  }
};

// What the leading encoder tells the whole fleet.
struct StreamStatus {
  Run run;  // none from an encoder that does not lead
  Standing standing;
  SourceTime beat{};             // when the leader said this. Relays pass it on unchanged.
  bool lacks_quorum = false;     // it is out of touch with those who must consent to a key
  bool keys_blocked = false;     // and has been for some time
  bool may_be_outdone = false;   // it has no source, and the other encoder may be serving relays from one
  bool has_just_merged = false;  // this run has just begun with a shared key, so anyone can change to it
  SourceState source{};
  SourceTime live_since{};       // what was captured before this may be of another lecture
  Duration played{};             // of its input at `beat`, if that is a recording
  std::uint32_t input_mark = 0;  // as in EncoderConfig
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
  // A relay that does not know of this counts its seats at the cap, and lends nothing.
  std::uint32_t guaranteed_kbps = 0;
  Load fleet;
  std::uint32_t recent_audience = 0;  // the most viewers that the fleet has had lately
  SourceTime live_until{};  // from a relay that feeds recorders: when it last heard that the source is live
  bool paused = false;      // by its presenter. The source stays live, with a card and silence.

  [[nodiscard]] Rate rate() const { return Rate::of_kbps(max_kbps, guaranteed_kbps); }

  static void fields(auto& io, auto& self) {
    Run::fields(io, self.run);
    Standing::fields(io, self.standing);
    io.duration(self.beat);
    io.flags(self.keys_blocked, self.may_be_outdone, self.lacks_quorum, self.has_just_merged);
    io.number(self.source, SourceState::kEnded);
    io.duration(self.live_since);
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
    io.tagged(55, self.live_until);
    io.tagged(135, self.input_mark);
    io.tagged(70, self.guaranteed_kbps);
    io.tagged(130, self.paused);
    io.tagged(100, self.fleet.overdrawn);
    io.tagged(101, self.fleet.releases, Load::kMaxReleases);
  }
};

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
  MapPage map;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.duration(self.stamp);
    io.duration(self.echo);
    io.duration(self.echo_heard);
    io.duration(self.report_echo);
    StreamStatus::fields(io, self.stream_status);
    Place::fields(io, self.place);
    MapPage::fields(io, self.map);
  }
};

struct Requests {
  bool key = false;
  bool anchor = false;
  bool merge = false;       // its viewers follow the other encoder, and a shared key would bring them over
  Term least_term{};        // someone has seen a later run than the leader's, and can follow none before this
  bool checkpoint = false;  // a recorder has no picture to go on from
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
  FrameId checkpoint{};
  FrameId carried{};  // of a dense lecture: every link here and below has carried all frames up to this
  SenderStamp newest_stamp;  // of the frame of `newest_captured`

  [[nodiscard]] FrameId entry() const { return std::max(newest_key, checkpoint); }

  static void fields(auto& io, auto& self) {
    io.tagged(30, self.checkpoint);
    io.tagged(70, self.carried);
    io.tagged(140, self.newest_stamp);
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
    io.flags(self.requests.key, self.requests.anchor, self.requests.merge);
    io.number(self.requests.least_term);
    io.tagged(47, self.requests.checkpoint);
    Progress::fields(io, self.progress);
    Arrivals::fields(io, self.arrivals);
  }
};

}  // namespace holdfast::inline core::wire
