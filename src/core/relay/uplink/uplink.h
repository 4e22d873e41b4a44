#pragma once

#include <array>
#include <optional>

#include "core/base/random.h"
#include "core/fleet/delivery_share.h"
#include "core/fleet/map_link.h"
#include "core/fleet/parent_link.h"
#include "core/relay/relay.h"
#include "core/relay/stream.h"
#include "core/relay/uplink/encoder_slots.h"
#include "core/relay/uplink/known_relays.h"
#include "core/relay/uplink/merge.h"

namespace holdfast::inline core {

// A relay's parents. All of them fill the Stream at once, so that losing one loses no frame. Only one counts
// the relay, and when that fails another is found before the members have to be dropped.
class Uplink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_attached(Instant now) = 0;
    // The counted session has changed in time, so its members are still members.
    virtual void on_moved(Instant now) = 0;
    virtual void on_detached(Instant now) = 0;
    [[nodiscard]] virtual bool counts_children() const = 0;
    // Asks those to find other parents.
    virtual void shed_children() = 0;
    virtual void on_new_epoch() = 0;
    virtual void on_new_run(Instant now) = 0;
    virtual void on_frame(Instant now, const SharedFrame& frame) = 0;
    virtual void on_sound(Instant now) = 0;
  };

  Uplink(const RelayConfig& config, const EncoderSlots& encoder_slots, Stream& stream, FleetMap& map,
         Listener& listener, Upward& upward, ServerPort& port, Recorder& recorder);

  // Returns false if the message is not from a parent.
  bool on_message(Instant now, const Address& from, const Envelope& envelope);
  void on_encoders_moved();
  void set_listed_relays(std::vector<Address> relays) { listed_relays_ = std::move(relays); }
  // Ends a counted session whose lease has run out. Comes before any other use of the Stream at a new
  // instant.
  void check_lease(Instant now);
  // True, once, when members that were carried over have gone unreported for too long.
  bool has_lost_members(Instant now);
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return deadline_; }

  void set_requests(Instant now, const wire::Requests& requests);
  void set_subtree(std::uint32_t relays) { subtree_ = relays; }

  // Numbers the report and records it; `cite` then records what it counts, and the report is sent.
  template <typename Cite>
  void send_report(Instant now, wire::Report report, std::uint32_t view, std::size_t citations, Cite cite) {
    if (!upward_.admit_report(now, counted_->address())) return;
    const wire::Writer message = seal_report(now, report, view, citations);
    cite();
    send_in_session(port_, counted_->address(), stream_.session, message.view());
  }
  // The next page of the rows of its branch, if one is due.
  void send_map_page(Instant now, std::span<const wire::MapRow> branch);

  [[nodiscard]] bool is_attached() const { return counted_.has_value(); }
  // While it is attached.
  [[nodiscard]] Instant lease_end() const;
  // It has had a counted session for a while, and is not being counted.
  [[nodiscard]] bool is_failing(Instant now) const {
    return counted_ && now - attached_at_ > kCutOffAfter && stream_.is_cut_off(now);
  }
  [[nodiscard]] bool has_spare() const { return spare_ && spare_->beacon(); }
  [[nodiscard]] RelayId parent() const { return parent_; }
  [[nodiscard]] Address parent_address() const { return counted_ ? counted_->address() : Address{}; }
  [[nodiscard]] std::vector<Address> parent_relays() const;
  [[nodiscard]] wire::Footing footing() const { return {rank_, counted_ && parent_ == kRoot && !successor_}; }
  [[nodiscard]] std::optional<RefusalReason> rejection() const { return rejection_; }
  [[nodiscard]] double loss() const { return counted_ ? counted_->loss() : 0; }
  [[nodiscard]] double delivery() const { return delivery_.share(); }
  [[nodiscard]] Duration upward_queue() const { return counted_ ? counted_->upward_queue() : Duration{}; }
  [[nodiscard]] std::uint32_t failed_parents() const { return failed_parents_; }
  [[nodiscard]] Run favoured_run() const { return merge_.awaited().value_or(stream_.stream_status.run); }
  // This relay's place, as its children need to know it.
  [[nodiscard]] wire::Place place(Instant now) const;

 private:
  using Slot = std::optional<ParentLink>;

  [[nodiscard]] std::array<Slot*, 7> slots();
  void on_session_message(Instant now, Slot& slot, ByteView message);
  void on_beacon(Instant now, ParentLink& link, const wire::Beacon& beacon);
  void on_counted_beacon(Instant now);
  void on_piece(Instant now, ParentLink& link, const wire::Piece& piece);
  [[nodiscard]] bool has_better_run(Instant now, const ParentLink& link) const;
  [[nodiscard]] bool needs_merge(Instant now, const ParentLink& link) const;
  // And the relay can change to it now.
  [[nodiscard]] bool offers_better_run(Instant now, const ParentLink& link) const;
  [[nodiscard]] bool is_in_own_run(const ParentLink& link) const;
  void begin_epoch(Epoch epoch);

  void follow_the_leader(Instant now);
  [[nodiscard]] Address stand_in(Instant now);
  void find_successor(Instant now);
  void on_successors_grant(Instant now);
  void keep_spare(Instant now);
  void keep_encoder_links(Instant now);
  void count_through(Instant now, Slot& slot);
  void detach(Instant now);
  void dial(Instant now, Slot& slot, std::vector<Address> servers, wire::ChildRole role);
  void close(Instant now, Slot& slot);
  void record_feed(const ParentLink& link, bool feeds);

  [[nodiscard]] bool is_spare_counted(Instant now) const;
  [[nodiscard]] bool has_carried_too_long(Instant now) const;
  [[nodiscard]] wire::Progress progress(Instant now) const;
  wire::Writer seal_report(Instant now, wire::Report& report, std::uint32_t view, std::size_t citations);

  const RelayConfig& config_;
  const EncoderSlots& encoder_slots_;
  Stream& stream_;
  FleetMap& map_;
  UpwardPages map_pages_;
  Listener& listener_;
  Upward& upward_;
  ServerPort& port_;
  Recorder& recorder_;
  Random random_;

  Slot counted_;
  Slot left_;  // Its last report holds the common frame back until the new parent's has reached the root.
  Slot successor_;  // asks to be counted
  Slot spare_;
  // Of a relay at the top of the tree: to each encoder that does not count it, and to their successors.
  std::array<Slot, 4> encoders_;

  RelayId parent_ = kRoot;
  wire::Place place_;
  std::vector<Address>
      last_relays_;  // its parents when it was detached, which may reach the root when it cannot
  KnownRelays known_relays_;
  std::vector<Address> listed_relays_;
  bool has_asked_ = false;  // for a counted session
  std::uint8_t rank_ = 0;
  bool must_move_ = false;
  bool is_dismissed_ = false;  // its parent has asked it to
  bool borrows_ = false;       // the successor is a relay that stands in for the root
  Instant attached_at_ = kLongAgo;
  Instant counted_at_ = kLongAgo;   // when the root was last known to hear it, through any parents
  Instant reported_at_ = kLongAgo;  // when the newest report that a parent has heard was sent
  Instant beat_heard_at_ = kLongAgo;
  Instant settling_until_ = kLongAgo;
  FrameId awaited_spine_{};
  Instant awaited_since_ = kLongAgo;
  std::optional<RefusalReason> rejection_;
  std::uint32_t reports_ = 0;
  std::uint32_t failed_parents_ = 0;
  std::uint32_t subtree_ = 1;
  wire::Requests requests_;
  Merge merge_;
  DeliveryShare delivery_;
  Assembler assembler_;
  Instant deadline_ = kLongAgo;
};

}  // namespace holdfast::inline core
