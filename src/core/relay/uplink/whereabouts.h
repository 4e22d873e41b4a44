#pragma once

#include "core/fleet/upward.h"
#include "core/wire/moves.h"

namespace holdfast::inline core {

// Where one encoder is. Relays' DNS records change at different times, so the first relay whose record
// changes proposes a move, and all follow the latest move that its new host has accepted. They keep telling
// both hosts of it, so that no restart or lost message leaves two that serve.
class Whereabouts {
 public:
  Whereabouts(std::string stream, RelayId self, std::uint8_t index, const Address& named);

  [[nodiscard]] const Address& address() const { return move_.to; }

  // The time of day orders the moves of relays that have not heard of each other's.
  void on_name_changed(const Address& named, Duration unix_time);
  void on_answer(Instant now, const Address& from, const wire::MoveAnswer& answer);
  // At the deadline. `parents` are the relays that feed this one.
  void poll(Instant now, const std::vector<Address>& parents, std::uint32_t fleet_relays, Upward& upward);
  [[nodiscard]] Instant deadline() const { return due_at_; }

 private:
  void go_to(Instant now, const Address& address);
  [[nodiscard]] bool does_new_one_answer(Instant now) const;

  std::string stream_;
  RelayId self_;
  wire::Move move_;  // of order zero while it only goes by the name
  Address named_;
  std::uint64_t proposal_ = 0;  // the order of a move to `named_`, until that is accepted
  Address old_;
  Instant new_one_heard_at_ = kLongAgo;
  Instant old_one_heard_at_ = kLongAgo;
  int doubts_left_ = 0;  // times that it will say that the old host may serve, unless that one speaks
  Instant due_at_ = kNever;
};

}  // namespace holdfast::inline core
