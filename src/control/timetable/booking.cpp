#include "control/timetable/booking.h"

#include <stdexcept>

#include "control/plan/lecture_life.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using namespace std::chrono;

constexpr sys_seconds kFirstStart = sys_days(2026y / 1 / 1);
constexpr sys_seconds kLastEnd = sys_days(2100y / 1 / 1);

void require(bool holds, const char* cause) {
  if (!holds) throw std::invalid_argument(cause);
}

}  // namespace

void require_sound(const BookedLecture& booking) {
  require(booking.title.size() <= kMaxTitleBytes, "title: must be at most 200 bytes");
  require(std::ranges::none_of(booking.title, [](unsigned char c) { return c < ' ' || c == 0x7f; }),
          "title: has a line break or another control character");
  require(booking.from > kFirstStart && booking.from < kLastEnd, "from: must be in the years 2026 to 2099");
  require(booking.until >= booking.from + 1min && booking.until <= booking.from + 24h,
          "until: must be 1 minute to 24 hours after from");
}

LectureId lecture_id_at(std::string_view stream, sys_seconds start) {
  return LectureId{raw(first_lecture_of(stream)) + static_cast<std::uint64_t>((start - kFirstStart).count())};
}

std::optional<LecturePlan> plan_due(sys_seconds now, const LecturePlan& plan,
                                    std::span<const BookedLecture> bookings) {
  if (!bookings.empty() && bookings.front().id == plan.id) {
    if (!bookings.front().is_over(now)) return std::nullopt;
    return successor_of(plan, /*is_cut_off=*/true, now);
  }
  const auto next =
      std::ranges::find_if(bookings, [&](const BookedLecture& each) { return !each.is_over(now); });
  if (next == bookings.end()) return std::nullopt;
  const bool awaits_presenter = plan.phase == LecturePhase::kAwaited && !next->is_always_on;
  if (now < next->from - (awaits_presenter ? kChangeOfLectures : 0min)) return std::nullopt;
  LecturePlan opened = successor_of(plan, awaits_presenter && plan.needs_new_source, now);
  if (plan.phase == LecturePhase::kAwaited) opened.last_end = plan.last_end;
  opened.id = next->id;
  opened.held_until =
      static_cast<std::uint64_t>((next->until - kChangeOfLectures).time_since_epoch().count());
  return opened;
}

}  // namespace holdfast::inline control
