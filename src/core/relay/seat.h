#pragma once

#include "core/fleet/directory.h"
#include "core/relay/delivery/feed.h"
#include "core/relay/relay_host.h"
#include "core/repair/sound_sender.h"

namespace holdfast::inline core {

// What all of a relay's seats share.
struct SeatContext {
  RelayId relay;
  const Stream& stream;
  Directory& directory;
  RelayHost& host;
  Recorder& recorder;
  const std::string* contact = nullptr;  // its own, which changes as certificates rotate
  bool draining = false;
  std::uint64_t sent_bytes = 0;
  std::uint64_t sent_messages = 0;
  std::uint64_t repair_bytes = 0;
  std::uint32_t freezes = 0;
};

// One admitted viewer.
class Seat final : private PieceSink {
 public:
  Seat(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello, SeatPass pass,
       SeatContext& context);

  // The viewer has come by another connection. It stays a member if it is one.
  void relink(Instant now, ConnectionId connection, Carrier carrier, const wire::Hello& hello);
  // Its welcome was lost.
  void on_hello_again() { next_notice_at_ = kLongAgo; }
  void on_feedback(Instant now, const wire::Feedback& feedback);
  // After anything that may change what it is sent.
  void replan(Instant now) { feed_.plan(now, context_.stream, gate_, sender_); }
  void send_sound(Instant now);

  // Sends a notice and a burst, if they are due.
  void serve(Instant now);
  [[nodiscard]] Instant deadline() const;

  // The term that the leader must reach before this viewer can follow it.
  [[nodiscard]] Term least_term(Instant now) const;

  [[nodiscard]] ViewerId viewer() const { return viewer_; }
  [[nodiscard]] Instant admitted_at() const { return admitted_at_; }
  [[nodiscard]] const Gate& gate() const { return gate_; }
  [[nodiscard]] const Feed& feed() const { return feed_; }
  [[nodiscard]] const Path& path() const { return sender_.path(); }
  [[nodiscard]] double bytes_per_second() const { return sender_.bytes_per_second(); }
  [[nodiscard]] Carrier carrier() const { return carrier_; }
  // When its viewer last spoke to this relay as to its own, and last told of a freeze.
  [[nodiscard]] Instant watched_at() const { return watched_at_; }
  [[nodiscard]] Instant froze_at() const { return froze_at_; }
  [[nodiscard]] bool is_member() const { return member_; }
  void set_member(bool member) { member_ = member; }
  [[nodiscard]] bool is_keyed() const { return feed_.is_keyed() && !was_dropped_elsewhere_; }
  void set_keyed(bool keyed) { feed_.set_keyed(keyed); }
  // It has been told that it needs no key at its next relay.
  [[nodiscard]] bool is_vouched_for() const { return is_vouched_for_ && is_keyed(); }
  // One that is leaving with a voucher may count elsewhere already, and be dropped there.
  [[nodiscard]] bool may_become_member() const {
    return is_keyed() && !(is_vouched_for_ && gate_.report().leaving);
  }
  // It has another seat, and may give this one up at any moment.
  [[nodiscard]] bool is_passing() const { return gate_.report().leaving || !gate_.report().settled; }
  // The viewer moves through its spare with no key, and keeps this seat until it counts there.
  void ask_to_leave(bool leave) { is_asked_to_leave_ = leave; }
  [[nodiscard]] Visit visit(Instant now, VisitEnd end) const;

 private:
  void on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) override;
  void send(ByteView head, ByteView body) override;
  void welcome(Instant now);
  bool hear(const wire::ViewerReport& report);
  void notify(Instant now);

  SeatContext& context_;
  ViewerId viewer_;
  SeatPass pass_;
  ConnectionId connection_;
  Carrier carrier_;
  Instant admitted_at_;
  std::uint32_t freezes_before_;
  Instant watched_at_ = kLongAgo;
  Instant froze_at_ = kLongAgo;
  Gate gate_;
  Sender sender_;
  SoundSender sound_{{}};
  Feed feed_;
  bool member_ = false;
  bool is_asked_to_leave_ = false;
  bool has_taken_voucher_ = false;
  bool is_vouched_for_ = false;
  bool was_dropped_elsewhere_ = false;
  wire::Notice told_;
  Instant next_notice_at_ = kLongAgo;
  Instant news_until_ = kLongAgo;
  Instant offered_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
