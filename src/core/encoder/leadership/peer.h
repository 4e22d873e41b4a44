#pragma once

#include <optional>

#include "core/base/recent_minimum.h"
#include "core/encoder/encoder.h"
#include "core/encoder/leadership/election.h"
#include "core/fleet/slot_record.h"
#include "core/wire/peer_hello.h"

namespace holdfast::inline core {

// The other encoder of a pair: where it is, whether it lives, and what it last said of itself.
class Peer {
 public:
  // It keeps `config.peer` at the host that holds the other slot.
  Peer(Instant now, std::uint64_t life, EncoderConfig& config, ServerPort& port);

  void on_name_changed(const Address& named);
  // `news` is of the other slot.
  void hear(Instant now, const Address& from, const wire::SlotNews& news);
  void on_hello(Instant now, const wire::PeerHello& hello);
  void say_hello(Instant now, const Run& led, wire::Input input, bool has_picture, CodecId codec);
  // Passes the news of the other slot on to those relays.
  void poll(Instant now, const auto& relays) {
    if (now >= slot_.deadline()) tell(now, relays());
  }
  [[nodiscard]] Instant deadline() const { return slot_.deadline(); }

  // Null if it has not been heard lately.
  [[nodiscard]] const wire::PeerHello* word(Instant now) const {
    return now - heard_at_ < kEncoderSilence ? &newest_ : nullptr;
  }
  // An encoder of 0.7 would go on from such a frame as if the stream had that size.
  [[nodiscard]] bool follows_smaller_frames() const {
    return newest_came_at_ == kLongAgo || newest_.follows_smaller_frames;
  }
  // It led, and another host has just taken its slot.
  [[nodiscard]] bool is_just_succeeded(Instant now) const { return now - succeeded_at_ < kSuccessionLasts; }
  // When the newest of our hellos that it has returned was sent.
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_.value(); }

 private:
  void tell(Instant now, const std::vector<Address>& relays);

  Instant began_at_;
  std::uint64_t life_;
  EncoderConfig& config_;
  ServerPort& port_;
  SlotRecord slot_;
  wire::PeerHello newest_;
  Instant newest_came_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  Instant succeeded_at_ = kLongAgo;
  RecentMinimum round_trip_;
};

}  // namespace holdfast::inline core
