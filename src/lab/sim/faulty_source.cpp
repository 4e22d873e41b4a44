#include "lab/sim/faulty_source.h"

#include "core/base/invariant.h"

namespace holdfast::inline lab::sim {
namespace {

// As for SRT with sound.
constexpr Duration kLossIsNoticed = 1s;

}  // namespace

const FaultySource::Spell* FaultySource::acting(SourceFault kind, Instant at) const {
  const auto found = std::ranges::find_if(
      spells_, [&](const Spell& each) { return each.kind == kind && each.from <= at && at < each.until; });
  return found == spells_.end() ? nullptr : &*found;
}

SourceState FaultySource::state_at(Instant at) const {
  if (acting(SourceFault::kEnded, at) != nullptr) return SourceState::kEnded;
  const Spell* lost = acting(SourceFault::kLost, at);
  if (lost == nullptr || at < lost->from + kLossIsNoticed) return SourceState::kLive;
  return lost->from == kLongAgo ? SourceState::kNotStarted : SourceState::kDisconnected;
}

bool FaultySource::is_still_image() const {
  return acting(SourceFault::kStill, now_) != nullptr;
}

Instant FaultySource::live_since() const {
  if (state() != SourceState::kLive) return kNever;
  Instant since = kLongAgo;
  for (const Spell& spell : spells_) {
    if (spell.until <= now_ && state_at(spell.until - 1us) != SourceState::kLive)
      since = std::max(since, spell.until);
  }
  return since;
}

Instant FaultySource::heard_until() const {
  const Spell* lost = acting(SourceFault::kLost, now_);
  return lost == nullptr ? kNever : lost->from;
}

std::optional<Capture> FaultySource::take_capture(Instant now) {
  while (const std::optional<Capture> capture = SyntheticSource::take_capture(now)) {
    if (state() == SourceState::kNotStarted || state() == SourceState::kEnded) continue;
    taken_at_ = capture->at;
    return capture;
  }
  return std::nullopt;
}

void FaultySource::encode(Instant now, const EncodeRequest& request) {
  if (request.kind != FrameKind::kInner) spine_at_ = taken_at_;
  SyntheticSource::encode(now, request);
}

void FaultySource::encode_join_key(Instant now, FrameId spine) {
  invariant(spine_at_ >= live_since(), "no join key shows what a lost source left");
  SyntheticSource::encode_join_key(now, spine);
}

std::optional<AudioPacket> FaultySource::take_audio(Instant now) {
  while (std::optional<AudioPacket> packet = SyntheticSource::take_audio(now)) {
    const auto silences = [&](const Spell& each) { return acting(each.kind, packet->at) != nullptr; };
    if (std::ranges::none_of(spells_, silences)) return packet;
  }
  return std::nullopt;
}

bool FaultySource::resume(Instant now, FrameId reference, std::uint8_t slot) {
  invariant(taken_at_ >= live_since(), "no run begins with what a lost source left");
  return SyntheticSource::resume(now, reference, slot);
}

}  // namespace holdfast::inline lab::sim
