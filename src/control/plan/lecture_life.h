#pragma once

#include "control/plan/plan_exchange.h"
#include "core/source/source.h"

namespace holdfast::inline control {

// The plan that ends the lecture of `plan`, which was on until `end`, and awaits its stream's next.
LecturePlan successor_of(const LecturePlan& plan, bool is_cut_off, std::chrono::sys_seconds end);

// After `lecture end`, no source is shown until `lecture start`, or until there has been none for the
// timeout. Nothing else tells the last presenter from the next.
bool awaits_start(const LecturePlan& plan);
// Its next revision, once it awaits that no longer.
std::uint64_t revision_of_start(const LecturePlan& plan);

// How a lecture begins and ends when nobody says so. While its source is live, the leading encoder keeps
// revising the plan. So the plan's age tells any encoder, also after a restart, how long the source has been
// gone. It does no I/O.
class LectureLife {
 public:
  struct Encoder {
    bool leads = false;
    bool speaks_for_fleet = false;  // no other encoder can be serving the lecture
    SourceState source{};
    bool has_source = false;  // that is live, even if it is withheld
  };

  // With an `ends_after` of zero, no absence ends a lecture. A `longest_break` ends it sooner, but only if
  // the leader sees all of that. So a fault of the fleet's own has the longer time to pass.
  LectureLife(Instant now, Duration ends_after, std::function<std::chrono::system_clock::time_point()> clock,
              Duration longest_break = {})
      : started_at_(now), ends_after_(ends_after), longest_break_(longest_break), clock_(std::move(clock)) {}

  // By what this server knows, which others have then to confirm.
  [[nodiscard]] bool seems_over(Instant now, const PlanExchange& plans) const;
  // Likewise, that the stream's source has been gone for the timeout since the last lecture was cut off.
  [[nodiscard]] bool seems_vacated(Instant now, const PlanExchange& plans) const;
  // Whether all that the source has, or says of itself, is left over from an earlier lecture. `called_at` is
  // kNever for an input that nobody calls, such as a camera.
  [[nodiscard]] bool is_left_over(const PlanExchange& plans, SourceState source, Instant called_at) const;
  [[nodiscard]] bool has_called_since_the_end(Instant called_at) const {
    return called_at != kNever && called_at >= last_ended_at_;
  }
  // To be called before those two.
  void follow(Instant now, const PlanExchange& plans);
  // When the lecture last had a live source. It errs on the late side, unless this encoder saw that.
  [[nodiscard]] std::chrono::sys_seconds last_live(Instant now, const PlanExchange& plans) const;
  // Gives the next plan, if one is due.
  std::optional<LecturePlan> judge(Instant now, const PlanExchange& plans, const Encoder& encoder);

 private:
  [[nodiscard]] std::chrono::sys_seconds wall() const {
    return std::chrono::floor<std::chrono::seconds>(clock_());
  }
  [[nodiscard]] Duration renewal_period() const { return ends_after_ / 10; }
  [[nodiscard]] bool has_timed_out(Instant now, const PlanExchange& plans) const;
  void watch_break(Instant now, const PlanExchange& plans, const Encoder& encoder);
  [[nodiscard]] std::optional<LecturePlan> judge_vacancy(Instant now, const PlanExchange& plans,
                                                         const Encoder& encoder) const;

  Instant started_at_;
  Duration ends_after_;
  Duration longest_break_;
  std::function<std::chrono::system_clock::time_point()> clock_;
  Instant live_at_ = kLongAgo;  // if it has led ever since
  Instant judged_at_ = kLongAgo;
  Duration seen_break_{};  // for which it has spoken for the fleet since then
  LectureId followed_{};
  Instant last_ended_at_ = kLongAgo;  // of the lecture before that one, or when this was ordered to start
  Instant parted_since_ = kNever;
  Instant earliest_end_ = kLongAgo;
};

}  // namespace holdfast::inline control
