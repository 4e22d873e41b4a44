#pragma once

#include <tuple>

#include "core/base/rate.h"
#include "core/wire/votes.h"

// All that a server needs to know of one lecture.
namespace holdfast::inline core {

enum class LecturePhase : std::uint8_t {
  kAwaited,
  kBegun,      // it has had a live source
  kPlayedOut,  // and that was a recording, which is over
};

struct PlannedRelay {
  RelayId id{};
  Address address;  // of its fleet port

  friend bool operator==(const PlannedRelay&, const PlannedRelay&) = default;
};

struct EncoderSlot {
  Address address;
  std::uint32_t generation = 0;  // rises each time that another host takes the slot

  friend bool operator==(const EncoderSlot&, const EncoderSlot&) = default;
};

struct LecturePlan {
  static constexpr std::uint8_t kType = 52;
  LectureId id{};
  std::uint64_t revision = 0;
  std::string stream;  // the course, which has one lecture at a time
  LecturePhase phase{};
  bool needs_new_source = false;  // the last lecture was cut off, so a source that goes on does not begin it
  std::uint64_t held_until = 0;   // in seconds since 1970. Before then it does not end by itself.
  std::uint64_t last_end = 0;     // the same: when the stream last had a lecture on, before this one
  std::uint64_t began = 0;        // the same: its first picture, if that is known
  std::uint64_t counted_since = 0;  // the same: when the fleet began to count from lecture 1
  std::uint64_t revised_ms = 0;  // since 1970: when an encoder made this revision of a lecture that has begun
  // The rest is not in the message. It comes from control's bulletin, or from a server's own config file.
  std::uint32_t max_kbps = 0;
  std::uint32_t guaranteed_kbps = 0;  // if it is dense
  std::uint32_t booked_seats = 0;
  std::vector<PlannedRelay> relays;  // those that carry it
  wire::Voters voters;
  std::vector<EncoderSlot> encoders;  // one or two
  bool is_replaceable = false;        // its encoders are, so a key needs most voters
  std::vector<RelayId> reserves;      // each carries it too once a viewer asks it to
  std::uint32_t voter_round = 0;      // this and the next two are as in wire::VoterRound
  wire::Voters former_voters;
  bool is_recalled = false;

  friend bool operator==(const LecturePlan&, const LecturePlan&) = default;

  [[nodiscard]] Rate rate() const { return Rate::of_kbps(max_kbps, guaranteed_kbps); }
  [[nodiscard]] wire::VoterRound round() const { return {voter_round, voters, former_voters, is_recalled}; }

  // Of two plans of one stream. That of a later lecture ends the earlier one. A server with an empty disk
  // gives way to an older count.
  [[nodiscard]] bool is_newer_than(const LecturePlan& other) const {
    const auto rank = [](const LecturePlan& plan) {
      return std::tuple(plan.id, plan.revision, plan.counted_since != 0, ~plan.counted_since);
    };
    return rank(*this) > rank(other);
  }

  static void fields(auto& io, auto& self) {
    io.fixed(self.id);
    io.number(self.revision);
    io.text(self.stream, kMaxNameBytes);
    io.tagged(1, self.phase, LecturePhase::kPlayedOut);
    io.tagged(8, self.needs_new_source);
    io.tagged(9, self.held_until);
    io.tagged(10, self.last_end);
    io.tagged(11, self.began);
    io.tagged(12, self.counted_since);
    io.tagged(13, self.revised_ms);
  }
};

}  // namespace holdfast::inline core
