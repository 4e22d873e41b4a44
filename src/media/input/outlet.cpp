#include "media/input/outlet.h"

#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline media {

OutputSwitch::Turn OutputSwitch::offer(Instant now, std::size_t output, const SharedPicture& picture,
                                       std::optional<Made> made, const SenderStamp& stamp) {
  const std::scoped_lock lock(mutex_);
  Turn& own = pictures_.at(output);
  if (picture) own = {.picture = picture, .made = made, .stamp = stamp};
  if (picture) has_rested_.at(output) = false;
  if (output != on_air_ && !(own.picture && is_needed(now, output))) return {};
  given_at_ = now;
  const bool is_turn = std::exchange(on_air_, output) != output;
  const bool has_picture = picture || (is_turn && !has_rested_.at(output));
  Turn turn = has_picture && follows(now, own.stamp, last_picture_) ? own : Turn{};
  turn.ends_rest = is_turn && has_rested_.at(output);
  turn.is_on_air = picture ? turn.picture != nullptr : follows(now, stamp, last_sound_);
  return turn;
}

bool OutputSwitch::is_needed(Instant now, std::size_t output) const {
  const bool is_sounder = damaged_until_.at(output) <= now && now < damaged_until_.at(on_air_);
  return is_sounder || !pictures_.at(on_air_).picture || now >= given_at_ + kLongestSilence;
}

bool OutputSwitch::follows(Instant now, const SenderStamp& stamp, Aired& last) const {
  if (on_air_ != last.output && now < last.at + SenderStamps::kLongestHold &&
      stamps_.likely_lead(stamp, last.stamp).value_or(Duration::max()) <= SenderStamps::kSameTime)
    return false;
  last = {on_air_, stamp, now};
  return true;
}

bool OutputSwitch::lose(std::size_t output) {
  const std::scoped_lock lock(mutex_);
  pictures_.at(output) = {};
  return pictures_.at(1 - output).picture == nullptr;
}

Instant OutputSwitch::note_call(std::size_t output, Instant at) {
  const std::scoped_lock lock(mutex_);
  called_at_.at(output) = at;
  return std::min(called_at_[0], called_at_[1]);
}

void OutputSwitch::note_damage(Instant now, std::size_t output) {
  const std::scoped_lock lock(mutex_);
  damaged_until_.at(output) = now + kDamageLasts;
}

bool OutputSwitch::is_on_air(std::size_t output) {
  const std::scoped_lock lock(mutex_);
  return output == on_air_;
}

bool OutputSwitch::may_rest(Instant now, std::size_t output, bool is_standby) {
  const std::scoped_lock lock(mutex_);
  if (!pictures_.at(output).picture || (output == on_air_ ? !is_standby : is_needed(now, output)))
    return false;
  if (output == on_air_) given_at_ = now;
  return has_rested_.at(output) = true;
}

Outlet Outlet::for_backup() const {
  Outlet other = *this;
  other.output_ = 1;
  other.gate_ = std::make_shared<StartGate>(gate_->shown_hours());
  other.sender_clock_ = std::make_shared<SenderClock>();
  return other;
}

void Outlet::show(const SharedPicture& picture, Instant at, std::optional<Made> made,
                  const SenderStamp& stamp) {
  if (is_shut_out() || !gate_->passes_picture(at, made, {picture, stamp})) return disconnect();
  if (switch_->offer(monotonic_now(), output_, picture, made, stamp).is_on_air)
    source_.show(picture, at, made, stamp);
}

std::optional<std::stop_token> Outlet::take_leave() {
  const Instant now = monotonic_now();
  std::stop_token leave = source_.inputs_rest().next_stir();
  const bool is_standby = is_standing_by();
  if (source_.state() != SourceState::kLive || is_shut_out() || gate_->is_holding(now) ||
      !switch_->may_rest(now, output_, is_standby))
    return std::nullopt;
  if (!is_standby) {
    off_air_at_ = now;
  } else if (is_on_air()) {
    source_.stop_capturing();
  }
  return leave;
}

void Outlet::show_past(const Capturer::Past& past) {
  if (!is_shut_out() && gate_->passes_picture(past.at, past.made, {past.picture, past.stamp}) && is_on_air())
    source_.show_past(past);
}

void Outlet::play(AudioPacket packet, std::optional<Made> made) {
  if (is_shut_out() || !gate_->passes_sound(packet.at, made)) return;
  const Instant now = monotonic_now();
  const OutputSwitch::Turn turn = switch_->offer(now, output_, nullptr, {}, packet.stamp);
  if (turn.ends_rest) source_.inputs_rest().stir();
  if (turn.picture) source_.show(turn.picture, now, turn.made, turn.stamp);
  if (turn.is_on_air) source_.play(std::move(packet), made);
}

void Outlet::confirm_picture(Instant at) {
  if (is_shut_out()) return;
  if (const auto still = gate_->confirm(at))
    show(still->picture, monotonic_now(), Made{at, at}, still->stamp);
  if (is_on_air()) source_.confirm_picture(at);
}

void Outlet::set_paused(bool is_paused) {
  if (!is_room_) pause_->hear(is_paused);
  if (is_on_air() && !is_shut_out()) source_.set_paused(is_paused);
}

void Outlet::note_sender(bool is_page, bool is_room) {
  gate_->note_sender(is_page, is_room);
  is_room_ = is_room;
  ends_at_call_ = pause_->ends();
}

void Outlet::disconnect() {
  if (switch_->lose(output_)) source_.disconnect();
}

void Outlet::note_call(Instant at) {
  const Instant since = switch_->note_call(output_, at);
  if (since != kNever) source_.set_presented_since(since);
}

void Outlet::note_damage() {
  switch_->note_damage(monotonic_now(), output_);
}

void Outlet::hear(Instant sent_at) {
  if (switch_->is_on_air(output_)) source_.hear(sent_at);
}

}  // namespace holdfast::inline media
