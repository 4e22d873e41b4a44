// What ails a viewer, and the only step that it may take about it. If every viewer that was late turned to
// other relays, one overload would spread through the fleet. journal/crowd.md has the runs.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline core {

// Among few, second seats and dials cost nobody, and may hide the next fault. A crowd's would fill the links
// that it shares, and a tight fleet's seats too.
enum class Crowding : std::uint8_t { kFew, kCrowd, kTight };

enum class Need : std::uint8_t {
  kNothing,
  kSeat,    // it has none
  kFrames,  // every seat that it has is stalled
  kMove,    // its feeder is giving up
};

struct Symptoms {
  struct Feeder {
    bool has_stream = true;  // and large packets get through
    bool is_giving_up = false;
    Duration round_trip{};
    Instant heard_at = kLongAgo;
    Instant answered_at = kLongAgo;  // the newest of the viewer's messages that it is known to have heard
    Instant served_at = kLongAgo;    // when that last grew
    Instant stalled_at = kLongAgo;
    Instant key_piece_at = kLongAgo;
    Instant full_until = kLongAgo;  // it is sound, and the other relays have said that they are full
  };

  // One that it has taken as its answer.
  struct Refusal {
    Instant retry_at = kLongAgo;
    bool knows_of_seat = false;   // its dial may open after the answer was due
    bool has_lost_place = false;  // in the queue, which a connection that answers would keep
  };

  Need need = Need::kNothing;
  Crowding crowding = Crowding::kFew;
  std::optional<Feeder> feeder;
  bool has_watched = false;
  Instant displayed_at = kLongAgo;
  Instant heard_at = kLongAgo;  // from any relay
  Duration spare_round_trip{};  // of the nearest that answers
  bool are_spares_late = false;
  Instant own_queue_at = kLongAgo;  // as the last finding had it
  Instant next_try_at = kLongAgo;   // by all that it has tried lately
  bool is_sent_on = false;          // a relay has just told it where a seat is free
  Refusal refusal;
};

// The first that fits is the one.
enum class Diagnosis : std::uint8_t {
  kWell,
  kRefused,
  kUnseated,
  kNoRoomElsewhere,
  // On the viewer's own side.
  kOwnQueue,
  kAwaitedKey,
  kBlackout,
  // At its relay, or beyond.
  kStarvedRelay,
  kHiccup,
  kMove,
  kSlowRelay,
  kQueuedRelay,
  kLostRelay,
};

// Whom it may ask for a seat. Each includes those before it.
enum class Ask : std::uint8_t {
  kNobody,
  kOwnRelay,     // by another connection
  kProvenSpare,  // no other has been asked, or this one has answered a later hello
  kPromptSpare,  // its answers show no queue
  kAnySpare,
};

struct Step {
  Ask ask = Ask::kNobody;
  bool may_dial = false;

  bool operator==(const Step&) const = default;
};

struct Finding {
  Diagnosis diagnosis{};
  Step step;
  Instant holds_until = kNever;  // if nothing is heard meanwhile
  Instant own_queue_at = kLongAgo;
};

Finding diagnose(Instant now, const Symptoms& symptoms);

// For a round trip and more, a viewer in a crowd has heard neither its feeder nor any other relay.
bool is_blackout(Instant at, Instant heard_at, Duration round_trip);

}  // namespace holdfast::inline core
