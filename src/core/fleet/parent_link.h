#pragma once

#include <optional>

#include "core/base/recent_minimum.h"
#include "core/fleet/frame_cache.h"
#include "core/fleet/upward.h"
#include "core/repair/arrival_log.h"
#include "core/repair/assembler.h"
#include "core/repair/feedback_timer.h"

namespace holdfast::inline core {

// A child's side of one session: asks for it, takes in its beacons and pieces, and sends its receipts.
class ParentLink {
 public:
  // It asks each of `servers` in turn, and follows referrals.
  ParentLink(Instant now, std::vector<Address> servers, wire::Attach attach, Upward& upward);

  // True if the message was an answer to its request, whatever the answer.
  bool on_answer(Instant now, const Address& from, const Envelope& envelope);
  // False if a later one has been heard.
  bool on_beacon(Instant now, const wire::Beacon& beacon);
  // Adds the frame that this piece completes to the cache, and returns it.
  SharedFrame on_piece(Instant now, const wire::Piece& piece, Assembler& assembler, FrameCache& cache);
  // A piece that is not wanted, and is not to be sent again.
  void discard(Instant now, const wire::Piece& piece);
  void request_receipt(Instant by) { receipt_timer_.request(by); }

  void poll(Instant now, const wire::Requests& requests, const wire::Progress& progress);
  [[nodiscard]] Instant deadline() const;
  // When it would send next, if it had no pace to keep.
  [[nodiscard]] Instant due() const { return is_granted() ? receipt_timer_.due() : attach_due_; }
  // Tells the parent that the session is over.
  void close(Instant now);

  [[nodiscard]] bool is_granted() const { return session_ != SessionId{}; }
  [[nodiscard]] bool owns(const Envelope& envelope) const {
    return is_granted() && envelope.session == session_;
  }
  [[nodiscard]] SessionId session() const { return session_; }
  [[nodiscard]] RelayId parent() const { return parent_; }
  // The parent's, when it granted the session.
  [[nodiscard]] wire::Footing footing() const { return footing_; }
  [[nodiscard]] bool was_referred() const { return attach_.is_referred; }
  // The address that it was asked at, which its packets need not come from.
  [[nodiscard]] const Address& address() const { return asked_; }
  [[nodiscard]] const std::optional<wire::Beacon>& beacon() const { return beacon_; }
  [[nodiscard]] std::optional<RefusalReason> rejection() const { return rejection_; }
  [[nodiscard]] double loss() const { return arrivals_.loss(); }
  // How long the newest message that the parent has heard waited on its way there.
  [[nodiscard]] Duration upward_queue() const { return upward_queue_; }

  [[nodiscard]] Duration stamp(Instant now) const { return now - began_at_; }
  [[nodiscard]] Duration parent_stamp() const { return parent_stamp_; }
  // When it was dialed, or last brought anything.
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  // When the newest of our stamps that the parent has returned was sent.
  [[nodiscard]] Instant echoed_at() const { return echoed_at_; }
  [[nodiscard]] Duration lease() const;
  [[nodiscard]] Instant lease_end() const;

 private:
  std::vector<Address> servers_;
  wire::Attach attach_;
  Upward* upward_;
  Instant began_at_;

  Address asked_;
  std::size_t turn_ = 0;
  int tries_left_ = 1;
  Instant attach_due_;
  std::optional<RefusalReason> rejection_;

  SessionId session_{};
  RelayId parent_ = kRoot;
  wire::Footing footing_;
  Instant heard_at_;
  Instant echoed_at_;
  Duration parent_stamp_{};
  std::optional<wire::Beacon> beacon_;
  RecentMinimum least_upward_;  // with the offset between the two clocks
  RecentMinimum least_downward_;
  Duration round_trip_{};
  Duration upward_queue_{};
  ArrivalLog arrivals_;
  FeedbackTimer receipt_timer_;
};

}  // namespace holdfast::inline core
