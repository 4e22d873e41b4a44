#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/source/slot_table.h"
#include "core/source/source.h"
#include "media/synthetic/screen_costs.h"
#include "media/synthetic/screen_model.h"

namespace holdfast::inline media {

// How long a predicted frame of that size takes to encode, and a key of either kind, as measured for AV1.
constexpr Duration modelled_encode_time(std::size_t bytes) {
  return 8ms + Duration{static_cast<std::int64_t>(bytes / 2)};
}
inline constexpr Duration kModelledKeyTime = 300ms;
// What a takeover adds to the time of its first frame.
inline constexpr Duration kModelledResumeTime = 15ms;
// Opus at 32 kbit/s.
inline constexpr std::size_t kModelledAudioBytes = 80;
// How long dav1d takes over a frame or a key of that size, on one thread.
constexpr Duration modelled_decode_time(std::size_t bytes) {
  const auto size = static_cast<std::int64_t>(bytes);
  return std::min(8ms + Duration{size / 6}, 25ms + Duration{size / 14});
}

// A screen whose frames are random bytes, as many as a ScreenModel says, and which take time to make.
class SyntheticSource : public Source {
 public:
  // At `start` the screen has been running for `shown_for`. Capture 1 falls on its next tick, and the rest
  // follow at the frame rate whether or not they are taken.
  SyntheticSource(ScreenModel model, std::uint64_t seed, Instant start, Duration shown_for = {});

  [[nodiscard]] SourceFormat format() const override;
  [[nodiscard]] SourceState state() const override { return SourceState::kLive; }

  std::optional<Capture> take_capture(Instant now) override;
  void encode(Instant now, const EncodeRequest& request) override;
  void encode_join_key(Instant now, FrameId spine) override;
  void encode_merge_key(Instant now, FrameId id) override;
  std::optional<Encoded> take_encoded(Instant now) override;
  std::optional<AudioPacket> take_audio(Instant now) override;
  void follow(Instant now, const FollowedFrame& frame) override;
  Following following(Instant now) override;
  void renumber(FrameId id) override;
  bool resume(Instant now, FrameId reference, std::uint8_t slot) override;
  [[nodiscard]] Instant deadline() const override;

 private:
  struct Job {
    Instant done;
    FrameId id{};
    std::uint32_t bytes = 0;
    FrameKind kind{};
    std::uint32_t price = 0;
    bool is_put_off = false;
  };

  [[nodiscard]] Instant next_capture_time() const;
  [[nodiscard]] Instant next_audio_time() const;
  [[nodiscard]] std::uint32_t price(const EncodeRequest& request) const;
  [[nodiscard]] bool is_encoding() const;
  void start(const Job& job);

  ScreenCosts costs_;
  Random guesses_;
  Random payloads_;
  Instant first_tick_;
  std::uint32_t ticks_;  // the screen's own number for the capture taken last
  std::int64_t audio_ticks_;
  FrameId taken_{};
  FrameId newest_spine_{};
  SlotTable slots_;
  std::vector<Job> jobs_;              // in the order that they finish
  std::optional<Instant> decoded_at_;  // while a followed frame is being decoded
  bool has_followed_key_ = false;
  bool follow_failed_ = false;
  bool is_resuming_ = false;
};

}  // namespace holdfast::inline media
