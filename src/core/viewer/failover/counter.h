#pragma once

#include "core/viewer/alarm.h"
#include "core/viewer/failover/link_set.h"

namespace holdfast::inline core {

// Which relay counts the viewer. Another costs a key, so it stays wherever the frames come from, until it is
// lost or drains. The feeder then takes its place.
class Counter {
 public:
  Counter(const LinkSet& links, Alarm& alarm) : links_(links), alarm_(alarm) {}

  // `next_report` is the number of the viewer's next report, which also numbers a tenure that begins now.
  void poll(Instant now, std::uint64_t next_report);
  // A key that the viewer is sent in any case earns it membership there for nothing.
  void on_key_piece(Instant now, const Link& link, std::uint64_t next_report);
  void on_key() { current_.has_key = true; }
  void on_notice(Instant now, const Link& link, const wire::Notice& notice);
  void on_wait_ack(Instant now, const Link& link, const wire::WaitAck& ack);
  // From now on it may be counted, and can no longer be sure that it was not.
  void on_live();
  void on_woken(Instant now) { able_at_ = now; }

  void describe(Instant now, const Link& link, wire::ViewerReport& report) const;
  [[nodiscard]] bool is_at(const Link& link) const { return current_.is_at(link); }
  // Until then a key from that relay could come before a former counter has let the viewer go.
  [[nodiscard]] Instant held_until(const Link& link) const {
    return left_.is_at(link) ? kLongAgo : held_until_;
  }
  // Whether that relay must hear from the viewer, even if it sends no frames. A former counter must hear that
  // it is one, or it could be lost while it still counts the viewer.
  [[nodiscard]] bool needs(const Link& link) const {
    return link.counts_viewer || current_.is_at(link) || drained_.is_at(link) || left_.is_at(link);
  }
  [[nodiscard]] bool is_member() const { return current_.standing.member || drained_.standing.member; }
  [[nodiscard]] bool is_keyed() const { return current_.standing.keyed; }

 private:
  struct Tenure {
    [[nodiscard]] bool is_at(const Link& link) const;

    std::string contact;
    bool is_catching_up = true;
    bool has_key = false;            // verified in this tenure, whether or not the relay has heard so
    std::uint64_t number = 0;        // zero if there is none
    Instant answered_at = kLongAgo;  // when the relay is last known to have heard the viewer
    wire::WaitAck standing;          // the relay's last word
  };

  void move_to(Instant now, const Link& link, std::uint64_t number);
  void on_let_go(Instant now);
  bool is_able(Instant now);
  [[nodiscard]] bool has_handover() const;
  [[nodiscard]] Instant answered_at() const;

  const LinkSet& links_;
  Alarm& alarm_;
  Tenure current_;
  Tenure drained_;  // it goes on counting the viewer until the current one does
  Tenure left_;  // it gave no handover, and may still be counting the viewer. Its number is the first report
                 // without it.
  Instant left_counts_until_ = kLongAgo;
  Instant held_until_ = kLongAgo;  // likewise, if the viewer left it for a key
  Instant able_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
