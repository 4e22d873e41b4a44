#pragma once

#include "core/relay/membership/attendee.h"
#include "core/repair/sender.h"

namespace holdfast::inline core {

// The key that is on its way to one viewer.
class KeyDelivery {
 public:
  enum class Purpose : std::uint8_t {
    kPicture,
    // The viewer is past this key, or soon will be, and only verifies it.
    kMembership,
  };

  // Bytes a second. Membership can wait a second, and a whole radio's viewers may need a key at once.
  static constexpr double kMembershipRate = 8e6 / 8;

  void start(Instant now, const SharedFrame& key, Purpose purpose, const Attendee& attendee, Sender& sender);
  // Gives up a key that is of no more use.
  void review(Instant now, Epoch epoch, const Attendee& attendee, Sender& sender);
  // Before its transfer is cancelled for a moment, so that it need not begin again.
  void put_off(const Sender& sender);
  void give_up();
  // Another may start at once.
  void abandon();

  [[nodiscard]] bool is_for_membership() const { return key_ && purpose_ == Purpose::kMembership; }
  [[nodiscard]] bool is_sending() const { return key_ != nullptr; }
  [[nodiscard]] bool is_sending(const CutFrame& frame) const { return &frame == key_.get(); }
  [[nodiscard]] bool may_start(Instant now, Purpose purpose) const;
  // In bytes a second, of a key for the picture. It grows once that is late, so that those who share a link
  // finish together.
  [[nodiscard]] double need(Instant now) const;
  [[nodiscard]] Instant started_at() const { return started_at_; }

 private:
  SharedFrame key_;
  std::optional<Transfer> put_off_;
  Purpose purpose_{};
  Instant started_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
