#pragma once

#include <deque>

#include "viewer/playout_delay.h"
#include "viewer/viewer_host.h"
#include "wire/frame.h"
#include "wire/viewer_messages.h"

namespace holdfast {

// Verifies each frame against its reference, confirms it, and has it decoded in order and shown on time.
// Real decoders give a wrong picture, and no error, if a frame comes twice, late or without its reference.
class Playout {
 public:
  struct Counts {
    std::uint64_t verified = 0;
    std::uint64_t displayed = 0;
    std::uint64_t broken_chains = 0;
    std::uint32_t keys = 0;
    std::uint32_t freezes = 0;
    Duration longest_gap{};
    Duration delay{};
  };

  Playout(ViewerId viewer, ViewerHost& host, Recorder& recorder);

  void on_source_clock(Instant now, Epoch epoch, SourceTime reading, Duration round_trip);
  void on_clock_step(Instant now, Epoch epoch, SourceTime reading);
  [[nodiscard]] bool wants(const wire::FrameTag& tag) const;
  // Returns true if the frame was confirmed.
  bool accept(Instant now, Frame frame, RelayId from);
  void on_sound(Instant now, const wire::Sound& sound);
  void expect_loss(double loss) { delay_.expect_loss(loss); }
  void withdraw();
  void set_visible(bool visible);
  // After a long sleep it resumes at the live edge, and not with the pictures on the way there.
  void on_woken(Instant now) { hides_replay_until_ = now + 2500ms; }
  void set_source_lost(bool lost);

  void poll(Instant now);
  [[nodiscard]] Instant deadline(Instant now) const;

  // Fills in all that a relay needs to know of the frames.
  void describe(wire::ViewerReport& report) const;
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] Instant last_displayed_at() const { return displayed_at_; }
  [[nodiscard]] std::uint32_t withdrawals() const { return confirmed_.withdrawals; }

 private:
  struct Queued {
    Frame frame;
    RelayId from;
  };
  struct Slot {
    FrameId id{};
    std::uint64_t checksum = 0;
  };

  bool accept_key(Instant now, Frame frame, RelayId from);
  [[nodiscard]] bool is_awaited(FrameId id) const;
  [[nodiscard]] bool holds_reference_of(const FrameHeader& header) const;
  [[nodiscard]] bool is_retired(Epoch epoch) const;
  void record_confirmation(const Frame& frame);
  void enqueue(Frame frame, RelayId from);
  void forget_pictures();
  [[nodiscard]] Duration lateness(Instant now, const FrameHeader& header) const;
  [[nodiscard]] bool is_replayed(Instant now, const Queued& queued) const;
  [[nodiscard]] std::size_t most_shown_in_a_row(Instant now) const;
  [[nodiscard]] Instant next_display_at(Instant now) const;
  void pass_over_front();
  void decode_front(Instant now, bool display);
  void note_display(Instant now, const Queued& shown, std::uint64_t checksum);

  ViewerId viewer_;
  ViewerHost& host_;
  Recorder& recorder_;
  Confirmations confirmed_;
  std::vector<Epoch> retired_;
  Epoch clock_epoch_{};
  SourceClock clock_;
  Duration round_trip_{};
  PlayoutDelay delay_;
  std::deque<Queued> queue_;  // confirmed and not decoded yet, in order
  std::array<Slot, kSlotCount> slots_{};
  FrameId newest_spine_{};
  FrameId decoded_{};
  FrameId displayed_{};
  std::uint64_t decoded_serial_ = 0;
  Instant displayed_at_ = kLongAgo;
  bool gap_counts_ = false;  // it has been visible since the last picture
  bool visible_ = true;
  bool holds_replay_ = false;
  Instant hides_replay_until_ = kLongAgo;
  bool waits_for_decoder_ = false;
  SourceTime played_sound_{};
  Counts counts_;
};

}  // namespace holdfast
