#pragma once

#include <string>
#include <vector>

#include "core/wire/viewer_report.h"

namespace holdfast::inline core {

// Whether the viewer owes a key before it may be counted again. Only the viewer can keep this, since a relay
// that is lost takes what it knew with it.
//
// One credit pays for one tenure. It comes from a key that was begun when no relay could be counting the
// viewer, or from the release of every tenure since.
class KeyLedger {
 public:
  enum class State : std::uint8_t {
    kOwing,    // it needs a key, unless a release that is under way comes first
    kClean,    // it holds a credit, which is good at any relay and for any time
    kCounted,  // a relay may be counting it
    kMoving,   // a draining relay counts it until the next one does
  };

  struct Tenure {
    [[nodiscard]] bool is_spent() const { return claim != wire::Claim::kOpen; }

    std::string contact;
    std::uint64_t number = 0;
    wire::Claim claim{};
    wire::Credit paid;
    wire::Statement statement;  // the relay's last
    Instant stated_at = kLongAgo;
    Instant counts_until = kLongAgo;  // from then on the relay's loss is not the viewer's
    bool is_given_up = false;         // no release is expected
    bool is_succeeded = false;        // its relay let the viewer go while the next one counted it
    // These three are for whoever decides that.
    Instant able_at = kLongAgo;
    bool is_cut_off = false;
    bool was_away = false;  // the viewer itself, for long enough to be let go, and not long ago
  };

  [[nodiscard]] State state() const;
  [[nodiscard]] bool asks_for_key() const;
  [[nodiscard]] bool is_member() const;
  // A key that is begun by then at that relay would pay for nothing.
  [[nodiscard]] Instant key_pays_from(std::string_view contact) const;

  // There is at most one for each relay, and at most one that the viewer is not leaving.
  [[nodiscard]] std::vector<Tenure>& tenures() { return tenures_; }
  [[nodiscard]] Tenure* find(std::string_view contact);
  [[nodiscard]] const Tenure* find(std::string_view contact) const;
  [[nodiscard]] const Tenure* current() const;

  // In place of the current one, which must be unspent or offer a handover. Nothing happens while an earlier
  // tenure at that relay is unsettled.
  void open(Instant now, const std::string& contact, std::uint64_t number);
  // Spends the credit, if there is one and the current tenure's relay has invited the viewer.
  void accept();
  void leave_all();
  void give_up(Tenure& tenure);
  void on_key(Instant now);
  void set_key_begun(bool is_begun) { is_key_begun_ = is_begun; }
  void on_statement(Instant now, std::string_view contact, const wire::Statement& statement);

  // For a report to that relay, which it allows to count the viewer until `lease_ends_at`.
  void describe(std::string_view contact, Instant lease_ends_at, wire::ViewerReport& report);

 private:
  [[nodiscard]] bool has_credit() const;
  [[nodiscard]] bool has_claim(wire::Claim claim) const;
  void hear(Instant now, std::string_view contact, const wire::Statement& statement);
  void pay(wire::Credit credit);
  void settle(Instant now, Tenure& tenure);
  void follow_handover();

  std::vector<Tenure> tenures_;
  bool has_debt_ = true;  // which only a key pays
  bool is_key_begun_ = false;
  Instant dropped_at_ = kLongAgo;  // with part of a key in hand
  wire::Credit credit_;
  std::uint64_t spent_serial_ = 0;
  std::uint32_t keys_ = 0;
};

}  // namespace holdfast::inline core
