#pragma once

#include <optional>

#include "base/random.h"
#include "base/token_bucket.h"
#include "fleet/directory.h"
#include "fleet/envelope.h"
#include "relay/relay.h"
#include "relay/stream.h"
#include "repair/arrival_log.h"
#include "repair/assembler.h"
#include "repair/feedback_timer.h"

namespace holdfast {

// A relay's side of its session: finds a parent, fills the Stream from it, and sends everything that goes up.
// It never sends more than 60 messages in a second.
class Uplink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_attached(Instant now) = 0;
    // The session has changed and nothing failed, so its members are still members.
    virtual void on_moved(Instant now) = 0;
    virtual void on_detached() = 0;
    virtual void on_frame(Instant now, const SharedFrame& frame) = 0;
    virtual void on_sound(Instant now, ByteView message) = 0;
  };

  Uplink(Instant now, const RelayConfig& config, Stream& stream, Directory& directory, Listener& listener,
         ServerPort& port, Recorder& recorder);

  // Returns false if the message is not from a parent.
  bool on_message(Instant now, const Address& from, const Envelope& envelope);
  // Ends a session whose lease has run out. Comes before any other use of the Stream at a new instant.
  void check_lease(Instant now);
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const;

  void set_requests(Instant now, const wire::Requests& requests);
  // Numbers the report and records it; `cite` then records what it counts, and the report is sent.
  template <typename Cite>
  void send_report(Instant now, wire::Report report, std::uint32_t view, std::size_t citations, Cite cite) {
    const wire::Writer message = seal_report(now, report, view, citations);
    cite();
    send_in_session(port_, parent_address_, stream_.session, message.view());
  }
  void send_vacancy(wire::Offer offer);

  [[nodiscard]] bool is_attached() const { return stream_.session != SessionId{}; }
  [[nodiscard]] double loss() const { return arrivals_.loss(); }
  [[nodiscard]] RelayId parent() const { return parent_; }
  [[nodiscard]] std::optional<RefusalReason> rejection() const { return rejection_; }

 private:
  void on_grant(Instant now, const Address& from, SessionId session, const wire::Grant& grant);
  void on_beacon(Instant now, const wire::Beacon& beacon);
  void on_piece(Instant now, const wire::Piece& piece);
  bool on_answer_to_attach(Instant now, const Address& from, const Envelope& envelope);
  void seek_parent(Instant now);
  void detach(Instant now);
  wire::Writer seal_report(Instant now, wire::Report& report, std::uint32_t view, std::size_t citations);
  void send_up(const Address& to, SessionId session, ByteView message);
  [[nodiscard]] Instant lease_end() const;
  [[nodiscard]] Duration stamp(Instant now) const { return now - began_at_; }

  Stream& stream_;
  Directory& directory_;
  Listener& listener_;
  ServerPort& port_;
  Recorder& recorder_;
  Random random_;
  Instant began_at_;
  Address root_;

  wire::Attach attach_;
  Address asked_;
  int unanswered_attaches_ = 0;
  Instant attach_due_;  // never, while it has a parent that it may keep
  std::optional<RefusalReason> rejection_;

  RelayId parent_ = kRoot;
  Address parent_address_;
  Instant attached_at_ = kLongAgo;
  Instant echoed_at_ = kLongAgo;  // when the newest of our stamps that the parent has returned was sent
  Duration parent_stamp_{};
  FrameId awaited_spine_{};
  Instant awaited_since_ = kLongAgo;
  std::uint32_t reports_ = 0;
  wire::Requests requests_;
  ArrivalLog arrivals_;
  Assembler assembler_;
  FeedbackTimer receipt_timer_;
  TokenBucket allowance_;  // for receipts and attaches
};

}  // namespace holdfast
