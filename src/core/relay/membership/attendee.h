#pragma once

#include "core/relay/delivery/gate.h"

namespace holdfast::inline core {

// What a relay knows of a viewer that it feeds, counts, or both: what it has confirmed, and whether it
// counts.
class Attendee {
 public:
  Attendee(ViewerId viewer, Recorder& recorder) : viewer_(viewer), gate_(viewer, recorder) {}

  // Returns false for a report that is not the newest.
  bool hear(const wire::ViewerReport& report) {
    if (report.number <= gate_.report().number) return false;
    if (report.tenure != gate_.report().tenure) set_keyed(false);
    return gate_.hear(report);
  }

  [[nodiscard]] ViewerId viewer() const { return viewer_; }
  [[nodiscard]] const Gate& gate() const { return gate_; }
  [[nodiscard]] bool asks_to_count() const { return gate_.report().tenure != 0; }
  // It has earned membership, in this tenure and since the relay last lost its members.
  [[nodiscard]] bool is_keyed() const { return standing_ != Standing::kUnkeyed; }
  [[nodiscard]] bool needs_key() const { return asks_to_count() && !is_keyed(); }
  void set_keyed(bool keyed) {
    standing_ = keyed && asks_to_count() ? std::max(standing_, Standing::kKeyed) : Standing::kUnkeyed;
  }
  // Since it earned that.
  [[nodiscard]] bool has_counted() const { return member_ || standing_ == Standing::kHasCounted; }
  [[nodiscard]] bool is_member() const { return member_; }
  void set_member(bool member) {
    member_ = member;
    if (member) standing_ = Standing::kHasCounted;
  }
  // For the operator's figures, in which a viewer stands where it is fed.
  [[nodiscard]] bool is_member_anywhere() const { return asks_to_count() ? member_ : gate_.report().member; }

 private:
  enum class Standing : std::uint8_t { kUnkeyed, kKeyed, kHasCounted };

  ViewerId viewer_;
  Gate gate_;
  Standing standing_ = Standing::kUnkeyed;
  bool member_ = false;
};

}  // namespace holdfast::inline core
