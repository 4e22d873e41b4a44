#pragma once

#include "core/relay/membership/attendee.h"
#include "core/repair/sender.h"

namespace holdfast::inline core {

// The key that is on its way to one viewer, and the membership that a key earns.
class KeyDelivery {
 public:
  enum class Purpose : std::uint8_t {
    kPicture,
    // The viewer is past this key, and only verifies it.
    kMembership,
  };

  void start(Instant now, const SharedFrame& key, Purpose purpose, const Attendee& attendee, Sender& sender);
  // Notes a key that has been verified, and gives up one that is of no more use.
  void review(Instant now, Epoch epoch, Attendee& attendee, Sender& sender);
  // Before its transfer is cancelled for a moment, so that it need not begin again.
  void put_off(const Sender& sender);
  void give_up();
  // Another may start at once. This one still earns membership, if it turns out to have arrived.
  void abandon();
  // Likewise, and it earns nothing.
  void forget();

  [[nodiscard]] bool is_sending() const { return key_ != nullptr; }
  [[nodiscard]] bool is_sending(const CutFrame& frame) const { return &frame == key_.get(); }
  [[nodiscard]] bool may_start(Instant now, Purpose purpose) const;
  [[nodiscard]] Instant started_at() const { return started_at_; }

 private:
  void pace(Instant now, const Attendee& attendee, Sender& sender) const;

  SharedFrame key_;
  std::optional<Transfer> put_off_;
  Purpose purpose_{};
  std::uint32_t verified_before_ = 0;
  std::uint64_t tenure_ = 0;  // that the last key was to earn membership in, and has not
  Instant started_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
