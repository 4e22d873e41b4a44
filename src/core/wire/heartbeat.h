#pragma once

#include <string>

#include "core/base/census.h"
#include "core/base/ids.h"
#include "core/base/load.h"
#include "core/base/recording_mark.h"
#include "core/base/sound_state.h"
#include "core/wire/link_messages.h"

// What each server tells the encoders about itself, for the operator's pages alone. It goes straight to them
// with a SessionId of zero, so it arrives whatever has become of the tree. If no reply comes that way, it
// also goes through the relay's parent.
namespace holdfast::inline core::wire {

// A time of trouble, which is told again and again so that no loss hides it.
struct Episode {
  Duration length{};  // zero if there has been none
  Duration ended_ago{};

  static void fields(auto& io, auto& self) {
    io.duration(self.length);
    io.duration(self.ended_ago);
  }
};

// Orders the heartbeats of one process, and tells them from those of the next.
struct HeartbeatStamp {
  std::uint64_t life = 0;
  Duration uptime{};

  friend bool operator==(const HeartbeatStamp&, const HeartbeatStamp&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.uptime);
  }
};

// An encoder's answer to each heartbeat.
struct HeartbeatReply {
  static constexpr std::uint8_t kType = 42;
  HeartbeatStamp heartbeat;
  bool to_second = false;    // as the heartbeat had it
  bool is_detoured = false;  // the same
  bool is_taken = false;
  HeartbeatStamp encoder;

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.heartbeat);
    io.flags(self.to_second, self.is_detoured, self.is_taken);
    HeartbeatStamp::fields(io, self.encoder);
  }
};

// The newest reply, given back. It proves that the sender ran after that reply, and it times the way to the
// sender.
struct ReplyEcho {
  HeartbeatStamp encoder;
  Duration heard_at{};  // the sender's uptime then

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.encoder);
    io.duration(self.heard_at);
  }
};

struct RelayHeartbeat {
  static constexpr std::uint8_t kType = 40;
  static constexpr std::size_t kMaxAddressBytes = 61;
  HeartbeatStamp stamp;  // the low half of its life is the stream's tag
  ReplyEcho echo;
  bool to_second = false;    // of the two encoders
  bool is_detoured = false;  // it goes through other relays
  Duration interval{};       // until the next heartbeat
  RelayId relay{};
  RelayId parent = kRoot;
  std::string site;
  std::string address;
  bool attached = false;
  bool has_spare_parent = false;
  bool rejected = false;
  bool draining = false;
  bool overloaded = false;
  bool slow_link = false;            // it carries less than the relay was told
  bool may_be_viewers_link = false;  // or one that all its viewers share does
  bool is_listed = false;            // by its own config file
  bool hears_other = false;          // the other of the two encoders answers it
  bool has_lapsed_certificate = false;
  bool copies_source = false;  // from the presenter to the encoders
  Episode pause;               // the process stood still
  Episode starved;             // no parent fed it, or none counted it
  std::uint8_t uplink_loss_percent = 0;
  std::uint8_t delivery_percent = 100;  // of the frames that its leader owes
  Census census;
  Capacity capacity;
  std::uint32_t free_seats = 0;
  std::uint32_t freezes = 0;        // since it started
  std::uint32_t refusals = 0;       // the same
  std::uint16_t silent_visits = 0;  // the same, and it wraps: those that ended with no word from the viewer
  std::uint8_t strain = 0;          // the limit of its host that it keeps reaching, counted from 1

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.stamp);
    ReplyEcho::fields(io, self.echo);
    io.duration(self.interval);
    io.number(self.relay);
    io.number(self.parent);
    io.text(self.site, kMaxNameBytes);
    io.text(self.address, kMaxAddressBytes);
    io.flags(self.attached, self.has_spare_parent, self.rejected, self.draining, self.overloaded,
             self.to_second, self.slow_link);
    io.flags(self.is_listed, self.is_detoured, self.may_be_viewers_link, self.hears_other,
             self.has_lapsed_certificate, self.copies_source);
    Episode::fields(io, self.pause);
    Episode::fields(io, self.starved);
    io.fixed(self.uplink_loss_percent);
    io.fixed(self.delivery_percent);
    io.number(self.census.viewers);
    io.number(self.census.members);
    io.number(self.census.on_websocket);
    io.number(self.census.on_poor_links);
    io.number(self.census.frozen);
    io.number(self.census.on_slow_links);
    io.number(self.capacity.seats);
    io.number(self.capacity.limit, RefusalReason::kUnavailable);
    io.number(self.free_seats);
    io.number(self.freezes);
    io.number(self.refusals);
    io.fixed(self.silent_visits);
    io.tagged(150, self.strain);
  }
};

// What one encoder has made since it started.
struct MadeCounts {
  std::uint64_t frames = 0;
  std::uint64_t bytes = 0;
  std::uint64_t skipped = 0;
  std::uint64_t anchors = 0;
  std::uint64_t keys = 0;
  std::uint64_t wrong_pictures = 0;

  static void fields(auto& io, auto& self) {
    for (auto* count :
         {&self.frames, &self.bytes, &self.skipped, &self.anchors, &self.keys, &self.wrong_pictures})
      io.number(*count);
  }
};

struct EncoderHeartbeat {
  static constexpr std::uint8_t kType = 41;
  static constexpr std::size_t kMaxAdminBytes = 80;
  HeartbeatStamp stamp;
  ReplyEcho echo;
  bool leads = false;
  bool ready = false;
  bool lacks_relays = false;
  bool lacks_voters = false;
  bool lacks_link = false;   // as a standby, it has not shown that its link carries the stream
  bool is_followed = false;  // by any relay
  bool keys_blocked = false;
  bool voters_differ = false;
  SourceState source{};
  SoundState sound{};
  Episode pause;
  Duration link_queue{};
  Duration common_age{};
  MadeCounts made;
  std::uint32_t peak_kbps = 0;  // of what it has made, over a few seconds
  std::string admin;            // HOST:PORT of its fleet page, as it listens; empty if it has none
  RecordingMark recording;
  bool has_other_recording = false;  // than the leader
  std::uint32_t generation = 0;
  Duration place{};              // in its recording
  std::uint32_t input_mark = 0;  // as in EncoderConfig

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.stamp);
    ReplyEcho::fields(io, self.echo);
    io.flags(self.leads, self.ready, self.lacks_relays, self.lacks_voters, self.is_followed,
             self.keys_blocked, self.voters_differ, self.lacks_link);
    io.number(self.source, SourceState::kEnded);
    io.number(self.sound, SoundState::kAbsent);
    Episode::fields(io, self.pause);
    io.duration(self.link_queue);
    io.duration(self.common_age);
    MadeCounts::fields(io, self.made);
    io.number(self.peak_kbps);
    io.text(self.admin, kMaxAdminBytes);
    io.tagged(50, self.recording);
    io.tagged(51, self.has_other_recording);
    io.tagged(52, self.generation);
    // Release 0.7.0 sends the tag 53.
    io.tagged(54, self.place);
    io.tagged(135, self.input_mark);
  }
};

// One of a train of full datagrams, by which a standby finds out what its link to the relays carries.
struct LinkTrial {
  static constexpr std::uint8_t kType = 43;
  static constexpr std::size_t kFillerBytes = 1152;
  HeartbeatStamp train;
  std::uint8_t judge = 0;         // the relay's place among those that share the train
  std::uint8_t length = 0;        // of its share
  std::uint32_t needed_kbps = 0;  // by its share
  std::string filler;

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.train);
    io.fixed(self.judge);
    io.fixed(self.length);
    io.number(self.needed_kbps);
    io.text(self.filler, kFillerBytes);
  }
};

// A relay's answer to its share of a train.
struct LinkVerdict {
  static constexpr std::uint8_t kType = 44;
  HeartbeatStamp train;
  std::uint8_t judge = 0;
  bool was_fast = false;

  static void fields(auto& io, auto& self) {
    HeartbeatStamp::fields(io, self.train);
    io.fixed(self.judge);
    io.flags(self.was_fast);
  }
};

}  // namespace holdfast::inline core::wire
