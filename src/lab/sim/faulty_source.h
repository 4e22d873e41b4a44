#pragma once

#include <vector>

#include "lab/scenario/scenario.h"
#include "media/synthetic/synthetic_source.h"

namespace holdfast::inline lab::sim {

// The synthetic screen under a scenario's `source` events. As a real input does, it notices a lost sender
// late, and repeats its last picture. It aborts if such a picture begins a run or is made into a join key.
class FaultySource final : public SyntheticSource {
 public:
  struct Spell {
    SourceFault kind{};
    Instant from;  // kLongAgo if it began before this source did
    Instant until;
  };

  using SyntheticSource::SyntheticSource;

  void add(const Spell& spell) { spells_.push_back(spell); }
  // Call it before each use at a new instant.
  void set_time(Instant now) { now_ = now; }

  [[nodiscard]] SourceState state() const override { return state_at(now_); }
  [[nodiscard]] bool is_still_image() const override;
  [[nodiscard]] Instant live_since() const override;
  [[nodiscard]] Instant heard_until() const override;

  std::optional<Capture> take_capture(Instant now) override;
  void encode(Instant now, const EncodeRequest& request) override;
  void encode_join_key(Instant now, FrameId spine) override;
  std::optional<AudioPacket> take_audio(Instant now) override;
  bool resume(Instant now, FrameId reference, std::uint8_t slot) override;

 private:
  [[nodiscard]] SourceState state_at(Instant at) const;
  [[nodiscard]] const Spell* acting(SourceFault kind, Instant at) const;

  std::vector<Spell> spells_;
  Instant now_ = kLongAgo;
  Instant taken_at_ = kLongAgo;
  Instant spine_at_ = kLongAgo;
};

}  // namespace holdfast::inline lab::sim
