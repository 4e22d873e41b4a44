#pragma once

#include <string>

#include "core/repair/arrival_log.h"
#include "core/viewer/failover/gauges.h"
#include "core/viewer/failover/report_pace.h"

namespace holdfast::inline core {

// What a viewer knows of one seat. It starts afresh with each request.
struct Seating {
  explicit Seating(Instant now) : arrivals(now) {}

  [[nodiscard]] SourceTime source_now(Instant now) const { return notice.source_now + (now - noticed_at); }

  // The next relay is to send the rest of a key that this one has begun.
  [[nodiscard]] bool gives_up_key() const { return is_left_for_home || notice.key_waits; }

  wire::Notice notice;  // the newest
  Instant noticed_at = kLongAgo;
  Instant fed_at = kLongAgo;    // the last piece that was wanted, or the last word that none is to be had
  Instant woken_at = kLongAgo;  // before this, the viewer itself was not running
  Instant led_at = kLongAgo;    // when it last completed a frame that the feeder had not begun
  Duration least_round_trip = Duration::max();
  bool is_left_for_home = false;  // `notice.leave` is the viewer's own wish
  Instant starved_since = kNever;
  bool is_out_of_date = false;  // another relay has heard the encoder long since this one did
  std::uint32_t asked_fps = 0;  // zero for every frame
  ArrivalLog arrivals;
  Losses losses;
  ReportPace reports;
  BegunFrames begun;
  Instant key_piece_at = kLongAgo;
  wire::FrameTag finished_key;
  Instant finished_key_at = kLongAgo;
};

// One of a viewer's connections.
//
//   kDialing -> kWaiting <-> kAsking -> kSeated -> kWaiting
struct Link {
  enum class State : std::uint8_t { kDialing, kWaiting, kAsking, kSeated };

  // Frames that are this overdue are asked of the spare. Nothing is declared dead by it.
  static constexpr Duration kStall = 100ms;
  static constexpr Duration kBatchWait = 30ms;
  static constexpr Duration kSilence = 300ms;
  // Any slower answer has waited in a queue.
  static constexpr Duration kLongestRoundTrip = 1s;
  // A relay that is back within this time has kept its session, and a viewer that waited needs no key.
  static constexpr Duration kPatience = 1500ms;
  // A relay that has turned the viewer away would say the same for this long.
  static constexpr Duration kRefusalMemory = 750ms;
  // The wait for the encoder's limiter, and the time to make a key and pass it on.
  static constexpr Duration kLongestKeyWait = 2300ms;

  Link(Instant now, ConnectionId connection, std::string to, Carrier by)
      : id(connection),
        contact(std::move(to)),
        carrier(by),
        since(now),
        heard_at(now),
        no_better_at(now),
        seat(now) {}

  // From here on, the relay is late in showing that it hears this viewer.
  [[nodiscard]] Instant answer_due_at() const {
    return std::max(seat.arrivals.answered_at(), since) + round_trip;
  }

  [[nodiscard]] bool is_prompt(Instant now) const { return now < answer_due_at() + kStall; }

  [[nodiscard]] Instant report_due() const {
    return seat.reports.due({.answered_at = seat.arrivals.answered_at(),
                             .answer_due_at = answer_due_at(),
                             .woken_at = seat.woken_at,
                             .round_trip = round_trip,
                             .has_window = carrier == Carrier::kWebTransport});
  }

  // A relay that does not hear the viewer is as useless as one that the viewer does not hear.
  [[nodiscard]] Instant answers_until() const {
    return std::max(std::min(heard_at, answer_due_at() + 150ms), seat.woken_at);
  }

  [[nodiscard]] Instant silent_from() const {
    if (state == State::kSeated) return answers_until() + kSilence;
    return unanswered_since == kNever ? kNever : unanswered_since + round_trip + kSilence - kStall;
  }

  [[nodiscard]] bool answers(Instant now) const { return state != State::kDialing && now < silent_from(); }

  void on_answer(Instant now) {
    heard_at = replied_at = now;
    unanswered_since = kNever;
    is_replaced = false;
  }

  [[nodiscard]] bool has_ended() const {
    return seat.notice.source == SourceState::kEnded && !seat.is_out_of_date;
  }

  // Frames pause by themselves for a round trip at the gate, but only a relay that answers is given that
  // long.
  [[nodiscard]] Instant stalls_at(bool has_picture) const {
    // A starved relay may still have a key to give.
    if (seat.notice.starved && !has_ended()) return has_picture ? kLongAgo : seat.fed_at + kStall;
    const Duration thinned = seat.asked_fps == 0 ? Duration{} : Duration{3s} / seat.asked_fps;
    const Duration pause = has_picture ? round_trip + 50ms + thinned : kLongestKeyWait;
    // One lost report must not look like a relay that does not hear.
    const Instant excused_until = std::clamp(answer_due_at() + 60ms, seat.fed_at, seat.fed_at + pause);
    // The next batch is due a frame later than a single frame would be.
    const Instant idle_from = std::min(heard_at, excused_until) + (seat.notice.batches ? kBatchWait : 0ms);
    return std::max(idle_from, seat.woken_at) + (has_picture ? kStall + seat.notice.patience : 2 * kStall);
  }

  // A first key by TCP stands still for this long while a loss is mended.
  [[nodiscard]] Instant mends_key_until() const {
    const bool is_in_key = seat.key_piece_at > seat.finished_key_at && seat.begun.count() == 1;
    return carrier == Carrier::kWebSocket && is_in_key ? seat.key_piece_at + 2 * (round_trip + kStall)
                                                       : kLongAgo;
  }

  // It may still send frames, but the viewer should find another feeder.
  // One that is cut off, but still has frames and the viewer's key, is only changing its parent.
  [[nodiscard]] bool is_giving_up() const {
    const bool is_lost = seat.notice.cut_off && (seat.notice.starved || !seat.notice.keyed);
    return is_lost ? !has_ended() : seat.notice.leave;
  }

  // Small packets arrive and large ones do not, as in a tunnel that drops what it would have to split.
  [[nodiscard]] bool drops_large_packets() const { return seat.losses.are_of_large_packets(heard_at); }

  ConnectionId id;
  std::string contact;
  Carrier carrier;
  State state = State::kDialing;
  Instant since;  // in this state
  Instant heard_at;
  Duration round_trip{};
  std::uint16_t site = 0;  // zero if it is not known
  Instant no_better_at;    // when it was last found to be no better than the feeder

  Instant awaited_until = kLongAgo;  // until then it may be in a queue, so that relay is not dialed again
  bool has_place = false;            // in that queue, ahead of any later dial
  Instant dialed_until = kNever;     // it is given up if it has not opened by then

  // While it waits or asks.
  std::uint64_t sequence_base = 0;
  bool may_yet_be_seated = false;  // the refusal that it took was held up, and answered an earlier request
  AnswerClock pings{kSilence};
  Instant unanswered_since = kNever;
  Instant next_hello_at = kLongAgo;
  Instant replied_at = kLongAgo;
  Instant refused_at = kLongAgo;
  Instant met_queue_at = kNever;  // by a seat in another site, and it may not be the viewer's own
  int prompt_pings = 0;           // in a row, while it is being sounded
  bool is_ready = true;           // by the relay's word, until it says otherwise
  bool counts_viewer = false;     // by the same
  bool holds_seat = false;        // it gave one, and lacked only a key
  bool is_probed = false;         // a message of full size has come
  bool is_timed = false;          // its round trip is no longer a guess
  bool is_replaced = false;       // another connection has been dialed in this silence

  Seating seat;
};

}  // namespace holdfast::inline core
