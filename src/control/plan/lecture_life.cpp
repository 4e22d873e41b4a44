#include "control/plan/lecture_life.h"

#include <sstream>
#include <utility>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// What waited in a queue while the process stood still confirms nothing.
constexpr Duration kConfirmationLasts = 1500ms;
// For the plan of the other side of a split to come. Those of this side confirm nothing about that.
constexpr Duration kHealing = 3s;
constexpr Duration kLongestRedial = 5min;
constexpr Duration kPeerIsHeardWithin = 3s;

}  // namespace

LecturePlan successor_of(const LecturePlan& plan, bool is_cut_off, std::chrono::sys_seconds end) {
  LecturePlan next = plan;
  next.id = next_lecture(plan.id);
  next.revision = 0;
  next.phase = LecturePhase::kAwaited;
  next.needs_new_source = is_cut_off;
  next.held_until = next.began = next.revised_ms = 0;
  next.last_end = static_cast<std::uint64_t>(std::max(end, {}).time_since_epoch().count());
  return next;
}

std::chrono::sys_seconds LectureLife::last_live(Instant now, const PlanExchange& plans) const {
  const std::chrono::sys_seconds late = wall() + plans.clock_ahead(now, clock_()) + 1s;
  if (live_at_ + 1s >= plans.revised_at())
    return late - std::chrono::floor<std::chrono::seconds>(now - live_at_);
  // No encoder then renews the plan.
  if (ends_after_ == Duration{} && plans.plan().phase == LecturePhase::kBegun) return late;
  const Duration unseen = plans.plan().phase == LecturePhase::kBegun ? renewal_period() : Duration{};
  return late - std::chrono::floor<std::chrono::seconds>(now - plans.revised_at() - unseen);
}

bool LectureLife::is_abandoned(Instant now, const PlanExchange& plans) const {
  return plans.plan().phase != LecturePhase::kAwaited && ends_after_ != Duration{} &&
         now - plans.revised_at() > ends_after_ + renewal_period();
}

// An encoder that is started after a recording's end plays another, or the same from its start.
bool LectureLife::seems_over(Instant now, const PlanExchange& plans) const {
  const bool is_replayed = plans.plan().phase == LecturePhase::kPlayedOut && plans.revised_at() < started_at_;
  return (is_replayed || is_abandoned(now, plans)) &&
         std::cmp_greater_equal(wall().time_since_epoch().count(), plans.plan().held_until);
}

// An encoder that has slept through the end learns its time only from the other's clock.
void LectureLife::follow(Instant now, const PlanExchange& plans) {
  const LecturePlan& plan = plans.plan();
  if (std::exchange(followed_, plan.id) == plan.id || !plan.needs_new_source) return;
  const auto wall_s = static_cast<std::uint64_t>(wall().time_since_epoch().count());
  const std::chrono::seconds ago(wall_s - std::min(wall_s, plan.last_end));
  last_ended_at_ = std::min(plans.revised_at(), plan.phase == LecturePhase::kAwaited ? now : now - ago);
}

bool LectureLife::is_left_over(const PlanExchange& plans, SourceState source, Instant presented_since,
                               const std::optional<SourceCaller>& caller) const {
  const LecturePlan& plan = plans.plan();
  if (number_of(plan.id) == 1 || plan.held_until == kHeldForGood) return false;
  const bool is_awaited = plan.phase == LecturePhase::kAwaited;
  if (source != SourceState::kLive) return is_awaited;
  if (!plan.needs_new_source) return false;
  // After a restart, only a clock could date the end of the last lecture once this one has begun.
  if (!is_awaited) return caller && std::max(presented_since, started_at_) < last_ended_at_;
  if (!caller) return std::max(presented_since, started_at_) < plans.revised_at();
  return presented_since < plans.revised_at() || presented_since == withheld_call_;
}

bool LectureLife::consult_peer(Instant now, const PlanExchange& plans, std::optional<bool> knows_of_stayer) {
  const LecturePlan& plan = plans.plan();
  has_had_stayer_ = has_had_stayer_ || (stayer_ && stayer_->awaited == plan.id);
  const bool has_missed_end = plan.phase == LecturePhase::kAwaited && plan.needs_new_source &&
                              plans.revised_at() < started_at_ && !has_had_stayer_;
  takes_any_caller_for_stayer_ = has_missed_end && knows_of_stayer.value_or(false);
  return has_missed_end && !knows_of_stayer && now < started_at_ + kPeerIsHeardWithin;
}

void LectureLife::watch_caller(Instant now, const PlanExchange& plans, SourceState source,
                               Instant presented_since, const SourceCaller& caller) {
  const LecturePlan& plan = plans.plan();
  const bool is_awaited = plan.phase == LecturePhase::kAwaited;
  if (stayer_ && (!is_awaited || stayer_->awaited != plan.id || caller.has_hung_up ||
                  now - stayer_->seen_at > kLongestRedial))
    stayer_.reset();
  if (source != SourceState::kLive || !is_awaited || caller.has_hung_up) return;
  if (takes_any_caller_for_stayer_ || (stayer_ && stayer_->host == caller.host()))
    withheld_call_ = presented_since;
  if (is_left_over(plans, source, presented_since, caller)) stayer_ = {plan.id, caller.host(), now, wall()};
}

std::string LectureLife::stayer() const {
  if (!stayer_) return "";
  const auto minute = std::chrono::ceil<std::chrono::minutes>(stayer_->seen_by_clock);
  return format_lecture_id(stayer_->awaited) + ' ' + std::to_string(minute.time_since_epoch().count()) + ' ' +
         stayer_->host;
}

void LectureLife::restore_stayer(Instant now, const std::string& text) {
  std::istringstream words(text);
  std::string lecture;
  std::uint32_t minute = 0;
  if (!(words >> lecture >> minute)) return;
  const std::chrono::sys_seconds seen{std::chrono::minutes(minute)};
  stayer_ = {LectureId{parse_hex_id(lecture).value_or(0)}, "", now - std::max<Duration>(wall() - seen, {}),
             seen};
  words >> stayer_->host;
}

std::optional<LecturePlan> LectureLife::judge(Instant now, const PlanExchange& plans,
                                              const Encoder& encoder) {
  const bool is_live = encoder.leads && encoder.source == SourceState::kLive;
  const bool is_over = seems_over(now, plans);
  if (is_live && !is_over) live_at_ = now;
  if (!encoder.leads) live_at_ = kLongAgo;
  if (!encoder.leads) return std::nullopt;
  parted_since_ = is_over && !encoder.speaks_for_fleet ? std::min(parted_since_, now) : kNever;
  if (parted_since_ != kNever) earliest_end_ = now + std::min(now - parted_since_, kHealing);
  if (is_over) {
    if (encoder.speaks_for_fleet && now >= earliest_end_ && plans.confirmed_at() > now - kConfirmationLasts)
      return successor_of(plans.plan(), /*is_cut_off=*/false, last_live(now, plans));
    // Going on could show the next presenter to the last class.
    return std::nullopt;
  }
  LecturePlan plan = plans.plan();
  if (is_live && plan.phase == LecturePhase::kAwaited)
    plan.began = static_cast<std::uint64_t>(wall().time_since_epoch().count());
  if (is_live) plan.phase = LecturePhase::kBegun;
  if (encoder.source == SourceState::kEnded && plan.phase == LecturePhase::kBegun)
    plan.phase = LecturePhase::kPlayedOut;
  const bool is_stale = is_live && ends_after_ != Duration{} && now - plans.revised_at() >= renewal_period();
  if (plan == plans.plan() && !is_stale) return std::nullopt;
  ++plan.revision;
  plan.revised_ms =
      static_cast<std::uint64_t>((clock_() + plans.clock_ahead(now, clock_())).time_since_epoch() / 1ms);
  return plan;
}

}  // namespace holdfast::inline control
