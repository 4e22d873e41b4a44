#pragma once

#include "core/viewer/alarm.h"
#include "core/viewer/failover/link_set.h"
#include "core/viewer/key_ledger.h"

namespace holdfast::inline core {

// Which relay counts the viewer. One that does stays the counter wherever the frames come from, until it lets
// the viewer go, drains or is lost. At any other time the feeder is chosen.
class Counter {
 public:
  Counter(const LinkSet& links, Alarm& alarm) : links_(links), alarm_(alarm) {}

  // `next_report` is the number of the viewer's next report, which also numbers a tenure that begins now.
  void poll(Instant now, std::uint64_t next_report);
  // A key that the viewer is sent in any case pays for a tenure there.
  void on_key_piece(Instant now, const Link& link, std::uint64_t next_report);
  void on_key(Instant now) { ledger_.on_key(now); }
  void on_notice(Instant now, const Link& link, const wire::Notice& notice);
  void on_wait_ack(Instant now, const Link& link, const wire::WaitAck& ack);
  void set_key_begun(bool is_begun) { ledger_.set_key_begun(is_begun); }
  // A live frame from the counter, whose confirmation can carry the answer to an invitation.
  void on_live() { ledger_.accept(); }
  void on_woken(Instant now);

  void describe(const Link& link, wire::ViewerReport& report);
  [[nodiscard]] bool is_at(const Link& link) const;
  // Until then a key from that relay could come before a former counter has let the viewer go.
  [[nodiscard]] Instant held_until(const Link& link) const { return ledger_.key_pays_from(link.contact); }
  // Whether that relay must hear from the viewer, even if it sends no frames. A former counter must hear that
  // it is one, or it could be lost while it still counts the viewer.
  [[nodiscard]] bool needs(const Link& link) const {
    return link.counts_viewer || ledger_.find(link.contact) != nullptr;
  }
  [[nodiscard]] bool is_member() const { return ledger_.is_member(); }
  [[nodiscard]] bool is_keyed() const { return !ledger_.asks_for_key(); }

 private:
  bool is_able(Instant now, const KeyLedger::Tenure& tenure);
  [[nodiscard]] bool may_move() const;

  const LinkSet& links_;
  Alarm& alarm_;
  KeyLedger ledger_;
  Instant witnessed_at_ = kLongAgo;  // when its feeder last answered
  Instant away_until_ = kLongAgo;
};

}  // namespace holdfast::inline core
