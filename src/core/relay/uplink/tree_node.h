#pragma once

#include "core/fleet/children.h"
#include "core/fleet/last_frames.h"
#include "core/relay/uplink/uplink.h"
#include "core/relay/uplink/voter.h"

namespace holdfast::inline core {

// A relay's place in one lecture's tree: its parents, its children, its vote, and where the encoders are.
class TreeNode final : private Uplink::Listener {
 public:
  // What the tree means for the relay's own viewers. Uplink::Listener explains each.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_attached(Instant now) = 0;
    virtual void on_moved(Instant now) = 0;
    virtual void on_detached(Instant now) = 0;
    virtual void on_new_epoch() = 0;
    virtual void on_frame(const SharedFrame& frame) = 0;
    virtual void on_sound(Instant now) = 0;
  };

  TreeNode(Instant now, RelayConfig& config, Stream& stream, FleetMap& map, Listener& listener,
           ServerPort& port, Recorder& recorder);

  // True if it may have changed what the children request.
  bool on_message(Instant now, const Address& from, ByteView message);
  // At the children's deadline. Returns the bytes that it sent them.
  std::uint64_t serve_children(Instant now);
  // Passes these on, with the children's.
  void request(Instant now, const wire::Requests& own);
  void poll_upward(Instant now);
  [[nodiscard]] Instant deadline() const;

  void set_encoders(const std::vector<Address>& named);
  void set_voters(const wire::VoterRound& planned) { voter_.follow(planned); }
  void set_recording(RecordingState state) { backlog_.set_recording(state); }
  [[nodiscard]] const EncoderSlots& slots() const { return slots_; }
  void send_upward(Instant now, const Address& to, ByteView message);
  void describe(Instant now, RelayStatus& status) const;
  [[nodiscard]] std::unique_ptr<LastFrames> last_frames(Instant now) const;

  [[nodiscard]] Uplink& uplink() { return uplink_; }
  [[nodiscard]] const Uplink& uplink() const { return uplink_; }
  [[nodiscard]] Children& children() { return children_; }
  [[nodiscard]] const Children& children() const { return children_; }

 private:
  [[nodiscard]] wire::StreamStatus status_for_children(Instant now) const;
  void on_attached(Instant now) override { listener_.on_attached(now); }
  void on_moved(Instant now) override;
  void on_detached(Instant now) override;
  [[nodiscard]] bool counts_children() const override { return children_.counts_any(); }
  void shed_children() override { children_.ask_counted_to_move(); }
  void on_new_epoch() override { listener_.on_new_epoch(); }
  void on_new_run(Instant now) override { children_.hurry_beacons(now); }
  void on_frame(Instant now, const SharedFrame& frame) override;
  void on_sound(Instant now) override;
  void spread_slot_news(Instant now);

  RelayConfig& config_;
  Stream& stream_;
  Listener& listener_;
  ServerPort& port_;
  EncoderSlots slots_;
  Upward upward_;
  Children children_;
  RecorderBacklog backlog_;
  std::pair<Epoch, SourceTime> last_live_{};
  Uplink uplink_;
  Voter voter_;
};

}  // namespace holdfast::inline core
