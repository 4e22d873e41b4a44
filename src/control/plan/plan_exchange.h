#pragma once

#include <functional>

#include "core/base/token_bucket.h"
#include "core/wire/lecture_plan.h"

namespace holdfast::inline control {

// The `held_until` of a lecture that only the control service ends.
inline constexpr std::uint64_t kHeldForGood = UINT32_MAX;

// Servers pass on and store a plan's very bytes, so a field that one of them does not know is not lost.
Bytes write_plan(const LecturePlan& plan);
std::optional<LecturePlan> read_plan(ByteView bytes);

// It has session id 0, and is heeded under the id of any lecture.
struct PlanNews {
  static constexpr std::uint8_t kType = 53;
  Bytes written_plan;
  Duration age{};                // of that revision
  Duration question{};           // the sender's stamp, if it wants an answer
  Duration answer{};             // the stamp of the question that this answers
  bool is_age_by_clock = false;  // it was reckoned from a time on a disk, and not counted

  static void fields(auto& io, auto& self) {
    io.text(self.written_plan, 1100);
    io.duration(self.age);
    io.duration(self.question);
    io.duration(self.answer);
    io.tagged(1, self.is_age_by_clock);
  }
};

// Which lecture a stream has, as one server knows it, and how that passes between servers. It only ever gives
// way to a newer one, so no restart, old disk or late message brings a lecture back. It does no I/O.
class PlanExchange {
 public:
  using Send = std::function<void(const Address& to, const PlanNews& news)>;

  // It begins with the stream's first lecture.
  PlanExchange(Instant now, const std::string& stream, Send send);

  [[nodiscard]] const LecturePlan& plan() const { return plan_; }
  [[nodiscard]] const Bytes& written_plan() const { return written_; }
  [[nodiscard]] Instant revised_at() const { return revised_at_; }
  // How far the clock that will date this lecture's end is ahead of `wall`. A difference that may be only
  // rounding counts as none, and so does one that no sound clock has.
  [[nodiscard]] std::chrono::seconds clock_ahead(Instant now,
                                                 std::chrono::system_clock::time_point wall) const;
  // When it asked the last question that was answered. Its plan was then no older than the other's.
  [[nodiscard]] Instant confirmed_at() const { return confirmed_at_; }
  [[nodiscard]] PlanNews news(Instant now) const {
    return {.written_plan = written_, .age = now - revised_at_, .is_age_by_clock = is_age_by_clock_};
  }

  // Takes `plan`, if it is a newer one of this stream.
  void adopt(Instant revised_at, const LecturePlan& plan);
  // The same, from a disk. The machine's clock may be wrong, so an age that another has counted replaces
  // this.
  void restore(Instant revised_at, const LecturePlan& plan);
  void on_news(Instant now, const Address& from, const PlanNews& news);
  // Does nothing if it has asked too often.
  void ask(Instant now, const Address& whom);

 private:
  [[nodiscard]] bool gives_way_to(const LecturePlan& plan) const;

  Send send_;
  Instant origin_;  // of its stamps
  LecturePlan plan_;
  Bytes written_;
  Instant revised_at_;
  bool is_age_by_clock_ = false;
  Instant confirmed_at_ = kLongAgo;
  TokenBucket questions_{4, 4};
};

}  // namespace holdfast::inline control
