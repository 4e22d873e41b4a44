#pragma once

#include "core/viewer/playout/decoder_pace.h"
#include "core/viewer/playout/presenter.h"
#include "core/viewer/playout/sound_buffer.h"

namespace holdfast::inline core {

// Takes whole frames, and has the host decode those that the store admits when the presenter says.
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
    Instant live_at = kLongAgo;  // when it last had what it wants, under a second later than it meant to
  };

  // Each decode is ordered up to `decode_time` before its picture is to be shown.
  Playout(ViewerId viewer, ViewerHost& host, Recorder& recorder, Duration decode_time = {});

  void on_notice(Instant now, const wire::Notice& notice, Carrier carrier);
  void on_clock_step(Instant now, Epoch epoch, SourceTime reading) {
    presenter_.on_clock_step(now, epoch, reading);
  }
  [[nodiscard]] bool wants(const wire::FrameTag& tag) const { return !is_sound_only_ && store_.wants(tag); }
  // The lowest term of that epoch whose run began after the one that it is in. `source_now` is by that
  // epoch's clock.
  [[nodiscard]] Term least_term(Instant now, Epoch epoch, SourceTime source_now) const;
  // Returns true if the frame was confirmed.
  bool accept(Instant now, Frame frame, RelayId from);
  // Returns true if it shows that a packet is missing.
  bool on_sound(Instant now, const wire::Sound& sound) { return sound_.add(now, sound_point(now), sound); }
  void on_spine_piece(double still_to_come) { presenter_.on_spine_piece(still_to_come); }
  void withdraw() { store_.withdraw(); }
  void set_asked_at(Instant at, bool holds_refusal) { presenter_.absence().on_asked(at, holds_refusal); }
  void on_served(Instant now);
  void on_slept(Duration span) { presenter_.absence().on_slept(span); }
  void on_key_piece(Instant now) { presenter_.absence().on_key_piece(now); }
  void on_answered(Instant now) { presenter_.absence().on_answered(now); }
  void on_starved(Instant now) { presenter_.absence().on_starved(now); }
  void set_visible(bool visible) { presenter_.set_visible(visible); }
  void set_sound_only(bool sound_only);
  void on_woken() { presenter_.on_woken(); }

  void poll(Instant now);
  [[nodiscard]] Instant deadline(Instant now) const;

  // Fills in all that a relay needs to know of the frames.
  void describe(wire::ViewerReport& report) const;
  [[nodiscard]] const Absence& absence() const { return presenter_.absence(); }
  [[nodiscard]] Duration overdue(Instant now) const { return presenter_.overdue(now); }
  [[nodiscard]] Instant heard_at(Instant now, std::uint32_t epoch, SourceTime captured) const {
    const SoundBuffer::Point point = sound_point(now);
    return epoch != 0 && epoch == wire::epoch_tag(point.epoch) ? sound_.heard_at(now, point, captured) : now;
  }
  [[nodiscard]] Epoch epoch() const { return store_.run().epoch; }
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] bool is_visible() const { return presenter_.is_visible() && !is_sound_only_; }
  [[nodiscard]] bool is_sound_only() const { return is_sound_only_; }
  [[nodiscard]] TimeShift& shift() { return presenter_.shift(); }
  [[nodiscard]] const TimeShift& shift() const { return presenter_.shift(); }
  // One who only listens lacks no picture while its relay has the stream.
  [[nodiscard]] Instant last_displayed_at() const {
    return std::max(presenter_.displayed_at(), counts_.live_at);
  }
  [[nodiscard]] std::uint32_t withdrawals() const { return store_.confirmed().withdrawals; }

  void prefetch() const {
    sound_.prefetch();
    for (const ReferenceStore::Queued& queued : store_.queue()) prefetch_bytes(&queued, sizeof(queued));
  }

 private:
  [[nodiscard]] Instant picture_deadline(Instant now) const;
  [[nodiscard]] SoundBuffer::Point sound_point(Instant now) const;
  void decode_first(Instant now, bool display);
  void note_display(Instant at, const ReferenceStore::Queued& shown);

  ViewerId viewer_;
  ViewerHost& host_;
  Recorder& recorder_;
  Duration decode_time_;
  ReferenceStore store_;
  Presenter presenter_;
  DecoderPace pace_;
  Instant run_seen_at_;  // when it confirmed the first frame of the run that it is in
  SoundBuffer sound_{host_};
  Counts counts_;
  Duration longest_shift_{};
  bool is_sound_only_ = false;
};

}  // namespace holdfast::inline core
