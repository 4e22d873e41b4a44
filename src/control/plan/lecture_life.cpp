#include "control/plan/lecture_life.h"

#include <utility>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// What waited in a queue while the process stood still confirms nothing.
constexpr Duration kConfirmationLasts = 1500ms;
// For the plan of the other side of a split to come. Those of this side confirm nothing about that.
constexpr Duration kHealing = 3s;
// An encoder that stands still for longer may have missed its presenter's call.
constexpr Duration kLongestUnseen = 2s;
// So that a start outranks all renewals of the wait for it, on any side of a split.
constexpr std::uint64_t kFirstStartedRevision = 1 << 30;

}  // namespace

bool awaits_start(const LecturePlan& plan) {
  return plan.needs_new_source && plan.phase == LecturePhase::kAwaited &&
         plan.revision < kFirstStartedRevision;
}

std::uint64_t revision_of_start(const LecturePlan& plan) {
  return std::max(plan.revision + 1, kFirstStartedRevision);
}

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

bool LectureLife::has_timed_out(Instant now, const PlanExchange& plans) const {
  return ends_after_ != Duration{} && now - plans.revised_at() > ends_after_ + renewal_period();
}

bool LectureLife::seems_vacated(Instant now, const PlanExchange& plans) const {
  return awaits_start(plans.plan()) && has_timed_out(now, plans);
}

// An encoder that is started after a recording's end plays another, or the same from its start.
bool LectureLife::seems_over(Instant now, const PlanExchange& plans) const {
  const bool is_replayed = plans.plan().phase == LecturePhase::kPlayedOut && plans.revised_at() < started_at_;
  const bool has_broken = longest_break_ != Duration{} && seen_break_ >= longest_break_;
  const bool is_abandoned =
      plans.plan().phase != LecturePhase::kAwaited && (has_broken || has_timed_out(now, plans));
  return (is_replayed || is_abandoned) &&
         std::cmp_greater_equal(wall().time_since_epoch().count(), plans.plan().held_until);
}

// An encoder that has slept through the end learns its time only from the other's clock.
void LectureLife::follow(Instant now, const PlanExchange& plans) {
  const LecturePlan& plan = plans.plan();
  // The last presenter's call may still be up at the order, or seem to be.
  if (plan.needs_new_source && plan.phase == LecturePhase::kAwaited && !awaits_start(plan)) {
    followed_ = plan.id;
    last_ended_at_ = plans.revised_at();
  }
  if (std::exchange(followed_, plan.id) == plan.id || !plan.needs_new_source) return;
  const auto wall_s = static_cast<std::uint64_t>(wall().time_since_epoch().count());
  const std::chrono::seconds ago(wall_s - std::min(wall_s, plan.last_end));
  const bool is_the_end = plan.phase == LecturePhase::kAwaited && plan.revision == 0;
  last_ended_at_ = std::min(plans.revised_at(), is_the_end ? now : now - ago);
}

bool LectureLife::is_left_over(const PlanExchange& plans, SourceState source, Instant called_at) const {
  const LecturePlan& plan = plans.plan();
  if (number_of(plan.id) == 1 || plan.held_until == kHeldForGood) return false;
  if (source != SourceState::kLive) return plan.phase == LecturePhase::kAwaited;
  // After a restart, only a clock could date the end of the last lecture once this one has begun.
  if (plan.phase != LecturePhase::kAwaited) called_at = std::max(called_at, started_at_);
  return awaits_start(plan) || (plan.needs_new_source && called_at < last_ended_at_);
}

// Once it is long enough, a source that comes before the end is confirmed is the next lecture's.
void LectureLife::watch_break(Instant now, const PlanExchange& plans, const Encoder& encoder) {
  const Duration passed = std::min(now - std::exchange(judged_at_, now), kLongestUnseen);
  if (plans.plan().phase != LecturePhase::kBegun || plans.revised_at() > live_at_ + 1s) {
    seen_break_ = {};
  } else if (seen_break_ < longest_break_) {
    if (encoder.source == SourceState::kLive) seen_break_ = {};
    if (encoder.source == SourceState::kDisconnected && encoder.speaks_for_fleet) seen_break_ += passed;
  }
}

std::optional<LecturePlan> LectureLife::judge_vacancy(Instant now, const PlanExchange& plans,
                                                      const Encoder& encoder) const {
  LecturePlan plan = plans.plan();
  ++plan.revision;
  if (seems_vacated(now, plans)) {
    plan.needs_new_source = false;
    return plans.confirmed_at() > now - kConfirmationLasts ? std::optional(plan) : std::nullopt;
  }
  const bool is_stale = ends_after_ != Duration{} && now - plans.revised_at() >= renewal_period();
  return encoder.has_source && is_stale ? std::optional(plan) : std::nullopt;
}

std::optional<LecturePlan> LectureLife::judge(Instant now, const PlanExchange& plans,
                                              const Encoder& encoder) {
  const bool is_live = encoder.leads && encoder.source == SourceState::kLive;
  watch_break(now, plans, encoder);
  const bool is_over = seems_over(now, plans);
  if (is_live && !is_over) live_at_ = now;
  if (!encoder.leads) live_at_ = kLongAgo;
  if (awaits_start(plans.plan())) return judge_vacancy(now, plans, encoder);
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
  const bool follows_a_wait = plans.plan().phase == LecturePhase::kAwaited && plan.revision > 0;
  plan.revision = follows_a_wait ? revision_of_start(plan) : plan.revision + 1;
  plan.revised_ms =
      static_cast<std::uint64_t>((clock_() + plans.clock_ahead(now, clock_())).time_since_epoch() / 1ms);
  return plan;
}

}  // namespace holdfast::inline control
