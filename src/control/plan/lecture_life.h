#pragma once

#include "control/plan/plan_exchange.h"
#include "core/source/source.h"

namespace holdfast::inline control {

// The plan that ends the lecture of `plan`, which was on until `end`, and awaits its stream's next.
LecturePlan successor_of(const LecturePlan& plan, bool is_cut_off, std::chrono::sys_seconds end);

// How a lecture begins and ends when nobody says so. While its source is live, the leading encoder keeps
// revising the plan. So the plan's age tells any encoder, also after a restart, how long the source has been
// gone. It does no I/O.
class LectureLife {
 public:
  struct Encoder {
    bool leads = false;
    bool speaks_for_fleet = false;  // no other encoder can be serving the lecture
    SourceState source{};
  };

  // With an `ends_after` of zero, no absence ends a lecture.
  LectureLife(Instant now, Duration ends_after, std::function<std::chrono::system_clock::time_point()> clock)
      : started_at_(now), ends_after_(ends_after), clock_(std::move(clock)) {}

  // By what this server knows, which others have then to confirm.
  [[nodiscard]] bool seems_over(Instant now, const PlanExchange& plans) const;
  // Whether all that the source has, or says of itself, is left over from an earlier lecture.
  [[nodiscard]] bool is_left_over(const PlanExchange& plans, SourceState source, Instant presented_since,
                                  const std::optional<SourceCaller>& caller = SourceCaller{}) const;
  // To be called before that.
  void follow(Instant now, const PlanExchange& plans);
  // The same. A presenter who stays on after the end keeps their host's calls off the air, until one of those
  // ends with a goodbye or none has come for some minutes.
  void watch_caller(Instant now, const PlanExchange& plans, SourceState source, Instant presented_since,
                    const SourceCaller& caller);
  // Before that, for one of a pair. An encoder that was down at the end cannot tell a stayer's new call from
  // the next presenter's, so it goes by whether the other knows of one. True while it waits to hear that.
  bool consult_peer(Instant now, const PlanExchange& plans, std::optional<bool> knows_of_stayer);
  // What watch_caller() has found, for the next process to restore.
  [[nodiscard]] std::string stayer() const;
  void restore_stayer(Instant now, const std::string& text);
  // When the lecture last had a live source. It errs on the late side, unless this encoder saw that.
  [[nodiscard]] std::chrono::sys_seconds last_live(Instant now, const PlanExchange& plans) const;
  // Gives the next plan, if one is due.
  std::optional<LecturePlan> judge(Instant now, const PlanExchange& plans, const Encoder& encoder);

 private:
  [[nodiscard]] std::chrono::sys_seconds wall() const {
    return std::chrono::floor<std::chrono::seconds>(clock_());
  }
  [[nodiscard]] Duration renewal_period() const { return ends_after_ / 10; }
  [[nodiscard]] bool is_abandoned(Instant now, const PlanExchange& plans) const;

  struct Stayer {
    LectureId awaited{};
    std::string host;
    Instant seen_at;
    std::chrono::sys_seconds seen_by_clock;
  };

  std::optional<Stayer> stayer_;
  bool has_had_stayer_ = false;
  bool takes_any_caller_for_stayer_ = false;
  Instant withheld_call_ = kNever;  // when the stayer's latest began. Its last pictures follow its goodbye.
  Instant started_at_;
  Duration ends_after_;
  std::function<std::chrono::system_clock::time_point()> clock_;
  Instant live_at_ = kLongAgo;  // if it has led ever since
  LectureId followed_{};
  Instant last_ended_at_ = kLongAgo;  // of the lecture before that one
  Instant parted_since_ = kNever;
  Instant earliest_end_ = kLongAgo;
};

}  // namespace holdfast::inline control
