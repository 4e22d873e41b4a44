#pragma once

#include "core/base/prefetch.h"
#include "core/relay/admission/desk.h"
#include "core/relay/admission/key_pace.h"
#include "core/relay/admission/signposts.h"
#include "core/relay/delivery/feed.h"
#include "core/relay/membership/membership.h"
#include "core/relay/own_backlog.h"
#include "core/relay/relay_host.h"
#include "core/repair/sound_sender.h"

namespace holdfast::inline core {

// What all of a relay's seats share.
struct SeatContext {
  RelayId relay;
  const Stream& stream;
  const FleetMap& map;
  Signposts signposts;
  RelayHost& host;
  Recorder& recorder;
  const AdmissionDesk* admission = nullptr;
  Membership* membership = nullptr;
  Duration round = host.round_length();
  bool is_host_busy = false;  // with so many seats, in all its lectures, that its sends are worth saving
  std::uint64_t sent_bytes = 0;
  std::uint64_t uncharged_bytes = 0;  // on the wire, since the link was last charged
  std::uint64_t repair_bytes = 0;
  std::uint32_t freezes = 0;
  KeyPace::Crowd keys_abroad;
  KeyPace::Crowd keys_at_home;
  OwnBacklog own_backlog;
};

// One admitted viewer.
class Seat final : private PieceSink {
 public:
  Seat(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello, SeatPass pass,
       const Attendee& attendee, SeatContext& context);

  // The viewer has come by another connection. It stays a member if it is one.
  void relink(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello);
  // Its welcome was lost.
  void on_hello_again() { next_notice_at_ = kLongAgo; }
  void on_feedback(Instant now, const wire::Feedback& feedback);
  // After anything that may change what it is sent.
  void replan(Instant now);
  void on_sound(Instant now);
  // Then on_sound() would do nothing. It reads only what prefetch_rest() loads.
  [[nodiscard]] bool rests_from_sound(Instant now, const SoundTrack& track) const {
    return sound_.rests(now, track);
  }
  void prefetch_rest() const { prefetch_bytes(&sound_, sizeof(sound_)); }
  void prefetch_for_sound() const { sender_.prefetch_link(); }

  // Its turn has come, after so long a wait for the relay's link.
  void on_turn(Duration waited) { sender_.set_own_queue(waited); }
  // Sends a notice and a burst, if they are due.
  void serve(Instant now);
  [[nodiscard]] Instant deadline() const { return std::min(notice_due(), sender_.deadline()); }
  // All that it owes is a key, which may have only the room that frames leave on the relay's link.
  [[nodiscard]] bool key_yields() const;
  // These two stand in for serve() and deadline() while that key waits.
  void serve_all_but_key(Instant now);
  [[nodiscard]] Instant notice_due() const;
  // Its viewer would see it if its answers or its turn waited for the driver's next round.
  [[nodiscard]] bool is_pressed() const {
    return feed_.is_held_by_gate() || sender_.is_slowed_by(context_.round);
  }
  [[nodiscard]] bool is_weak() const;
  // Its link is lossy or long, and it is owed frames.
  [[nodiscard]] bool needs_head_start() const;

  // The term that the leader must reach before this viewer can follow it, if the viewer is to be believed.
  Term claim_term(Instant now);

  [[nodiscard]] ViewerId viewer() const { return attendee_.viewer(); }
  [[nodiscard]] ConnectionId connection() const { return connection_; }
  // Its viewer has a seat elsewhere, and is expected to go back to it.
  [[nodiscard]] bool is_lent() const { return is_borrowed_ && watched_at_ == kLongAgo; }
  // Its viewer still heard its last relay when it came.
  [[nodiscard]] bool is_borrowed() const { return is_borrowed_; }
  [[nodiscard]] Instant admitted_at() const { return admitted_at_; }
  [[nodiscard]] Attendee& attendee() { return attendee_; }
  [[nodiscard]] const Attendee& attendee() const { return attendee_; }
  [[nodiscard]] const Gate& gate() const { return attendee_.gate(); }
  [[nodiscard]] const Feed& feed() const { return feed_; }
  [[nodiscard]] const Path& path() const { return sender_.path(); }
  [[nodiscard]] double bytes_per_second() const { return sender_.bytes_per_second(); }
  std::size_t take_arrived_bytes() { return sender_.take_outcomes().arrived_bytes; }
  // What its link has lately brought it of the stream.
  enum class Ration : std::uint8_t { kShort, kUnclear, kWhole };
  [[nodiscard]] Ration ration(Instant now) const;
  [[nodiscard]] Carrier carrier() const { return carrier_; }
  // When its viewer last spoke to this relay as to its own, and last told of a freeze.
  [[nodiscard]] Instant watched_at() const { return watched_at_; }
  [[nodiscard]] Instant froze_at() const { return froze_at_; }
  void renew(SeatPass pass) { pass_ = pass; }
  // The viewer takes its frames from another relay as soon as one seats it.
  void ask_to_leave(Instant now, bool leave);
  [[nodiscard]] bool is_asked_to_leave() const { return is_asked_to_leave_; }
  // The part of a key for membership that it has yet to be sent, also before its lost relay's lease is out.
  [[nodiscard]] double key_owed(Instant now) const;
  [[nodiscard]] bool can_fetch_key_elsewhere(Instant now) const;
  [[nodiscard]] Visit visit(Instant now, VisitEnd end) const;
  // Tells the records and the host.
  void end_visit(Instant now, VisitEnd end) const;

 private:
  [[nodiscard]] bool is_link_full() const;
  [[nodiscard]] bool is_sent_for_key(Instant now) const;
  [[nodiscard]] bool is_from_other_site() const;
  [[nodiscard]] Duration round_trip_of_link() const;
  [[nodiscard]] double rate_of_frames() const;
  void pace_key(Instant now);
  void shield_frames(Instant now);
  [[nodiscard]] bool may_sound_ride() const;
  void send_sound(Instant now);
  void on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) override;
  void send(ByteView head, ByteView body) override;
  bool hear(Instant now, const wire::ViewerReport& report) {
    return context_.membership->hear(now, attendee_, report);
  }
  void welcome(Instant now);
  void notify(Instant now, bool is_idle);

  SeatContext& context_;
  SeatPass pass_;
  ConnectionId connection_;
  Carrier carrier_;
  Instant admitted_at_;
  std::uint32_t freezes_before_;
  Instant watched_at_ = kLongAgo;
  Instant froze_at_ = kLongAgo;
  std::uint16_t home_site_;
  bool is_borrowed_;
  bool has_lost_counter_;
  Attendee attendee_;
  Sender sender_;
  SoundSender sound_{{}};
  Feed feed_;
  bool is_asked_to_leave_ = false;
  Instant asked_to_leave_at_ = kLongAgo;
  wire::Notice told_;
  Instant next_notice_at_ = kLongAgo;
  Instant news_until_ = kLongAgo;
  Instant offered_at_ = kLongAgo;
  std::size_t relays_told_ = 0;
  Term claimed_term_{};
  Instant claimed_at_ = kLongAgo;
  KeyPace key_pace_;
  double shielded_rate_ = 0;
};

}  // namespace holdfast::inline core
