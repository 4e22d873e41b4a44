#include "media/input/start_gate.h"

#include <utility>

namespace holdfast::inline media {

void StartGate::note_sender(bool is_page, bool is_room) {
  const std::scoped_lock lock(mutex_);
  is_page_ = is_page;
  is_room_ = is_room;
  held_.reset();
}

bool StartGate::passes(Instant at, const std::optional<Made>& made) const {
  if (!shown_hours_) return true;
  const auto [from, until] = shown_hours_(is_page_);
  const auto [earliest, latest] = made.value_or(Made{at, at});
  return (is_room_ ? earliest : std::max(earliest, latest - kLongestDoubt)) >= from && latest < until;
}

bool StartGate::passes_sound(Instant at, const std::optional<Made>& made) {
  const std::scoped_lock lock(mutex_);
  return passes(at, made);
}

bool StartGate::passes_picture(Instant at, const std::optional<Made>& made, Still still) {
  const std::scoped_lock lock(mutex_);
  held_ = passes(at, made) ? std::nullopt : std::optional(std::move(still));
  return !held_;
}

bool StartGate::is_holding(Instant now) {
  const std::scoped_lock lock(mutex_);
  return held_ || !passes(now, {});
}

std::optional<StartGate::Still> StartGate::confirm(Instant at) {
  const std::scoped_lock lock(mutex_);
  return held_ && passes(at, {}) ? std::exchange(held_, std::nullopt) : std::nullopt;
}

}  // namespace holdfast::inline media
