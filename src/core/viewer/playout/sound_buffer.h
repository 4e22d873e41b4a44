#pragma once

#include <deque>

#include "core/base/prefetch.h"
#include "core/repair/sound_track.h"
#include "core/viewer/viewer_host.h"

namespace holdfast::inline core {

// Hands the host the packets of sound in order. It waits for a missing one until its time, and then tells the
// host to conceal it.
class SoundBuffer {
 public:
  // Where the picture is.
  struct Point {
    Epoch epoch{};
    SourceTime source_now{};
    Duration delay{};  // behind the source's clock
  };

  explicit SoundBuffer(ViewerHost& host) : host_(host) {}

  // True if the message shows that a packet is missing.
  bool add(Instant now, const Point& point, const wire::Sound& sound);
  void poll(Instant now, const Point& point);
  [[nodiscard]] Instant deadline() const { return deadline_; }
  // With no sound, when the picture of that moment is shown.
  [[nodiscard]] Instant heard_at(Instant now, const Point& point, SourceTime captured) const {
    return (lateness_.empty() ? now - point.source_now + point.delay : origin_) + captured;
  }
  [[nodiscard]] const wire::SoundHeld& held() const { return held_; }
  void prefetch() const {
    prefetch_bytes(track_.by_arrival().data(), track_.by_arrival().size() * sizeof(SoundTrack::Entry));
  }

 private:
  struct Waiting {
    std::uint32_t number = 0;
    Bytes opus;
    Instant play_at;
  };

  void follow(Epoch epoch);
  void move_origin(Instant origin);
  void release(Instant now);
  void play(Instant now, std::uint32_t number, ByteView opus, Instant play_at);
  void hand_over(Instant now, SourceTime captured, ByteView opus, Instant wanted_origin);

  ViewerHost& host_;
  Epoch epoch_{};
  SoundTrack track_;
  RecentMinimum lateness_{1s};
  Instant origin_;                // when sound captured at the source's time 0 would play
  SourceTime next_{};             // the capture that follows the last packet handed over
  Instant played_at_ = kLongAgo;  // when that packet starts
  int concealments_left_ = 0;
  Instant deadline_ = kNever;
  wire::SoundHeld held_;
  std::deque<Waiting> waiting_;  // in order, and too early for the host
};

}  // namespace holdfast::inline core
