#include "control/plan/plan_exchange.h"

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// Any more would say nothing new, and sums stay far from overflow.
constexpr Duration kGreatestAge = 24h * 365;
constexpr Duration kRounding = 1s;
// Each of two clocks may be 30 s off.
constexpr Duration kGreatestSkew = 1min;

}  // namespace

Bytes write_plan(const LecturePlan& plan) {
  const wire::Writer writer = wire::write(plan);
  return {writer.view().begin(), writer.view().end()};
}

std::optional<LecturePlan> read_plan(ByteView bytes) {
  std::optional<LecturePlan> plan;
  wire::dispatch<LecturePlan>(bytes, [&](const LecturePlan& read) { plan = read; });
  return plan;
}

PlanExchange::PlanExchange(Instant now, const std::string& stream, Send send)
    : send_(std::move(send)),
      origin_(now - 1us),
      plan_{.id = first_lecture_of(stream), .stream = stream},
      written_(write_plan(plan_)),
      revised_at_(now) {}

bool PlanExchange::gives_way_to(const LecturePlan& plan) const {
  return are_of_one_stream(plan.id, plan_.id) && plan.is_newer_than(plan_);
}

std::chrono::seconds PlanExchange::clock_ahead(Instant now,
                                               std::chrono::system_clock::time_point wall) const {
  if (plan_.revised_ms == 0 || plan_.revised_ms / 1000 > UINT32_MAX) return {};
  const std::chrono::sys_time<Duration> revised{std::chrono::milliseconds(plan_.revised_ms)};
  const auto ahead = std::chrono::round<std::chrono::seconds>(revised + (now - revised_at_) - wall);
  return abs(ahead) > kRounding && abs(ahead) <= kGreatestSkew ? ahead : 0s;
}

void PlanExchange::adopt(Instant revised_at, const LecturePlan& plan) {
  if (!gives_way_to(plan)) return;
  plan_ = plan;
  written_ = write_plan(plan);
  revised_at_ = revised_at;
  is_age_by_clock_ = false;
}

void PlanExchange::restore(Instant revised_at, const LecturePlan& plan) {
  if (!gives_way_to(plan)) return;
  adopt(revised_at, plan);
  is_age_by_clock_ = true;
}

void PlanExchange::on_news(Instant now, const Address& from, const PlanNews& news) {
  const std::optional<LecturePlan> theirs = read_plan(news.written_plan);
  if (!theirs || !are_of_one_stream(theirs->id, plan_.id)) return;
  if (gives_way_to(*theirs) || (*theirs == plan_ && is_age_by_clock_ && !news.is_age_by_clock)) {
    plan_ = *theirs;
    written_ = news.written_plan;
    revised_at_ = now - std::min(news.age, kGreatestAge);
    is_age_by_clock_ = news.is_age_by_clock;
  }
  if (news.answer != Duration{} && news.answer <= now - origin_)
    confirmed_at_ = std::max(confirmed_at_, origin_ + news.answer);
  if (news.question == Duration{} && !plan_.is_newer_than(*theirs)) return;
  PlanNews answer = this->news(now);
  answer.answer = news.question;
  send_(from, answer);
}

void PlanExchange::ask(Instant now, const Address& whom) {
  if (!questions_.try_spend(now, 1)) return;
  PlanNews question = news(now);
  question.question = now - origin_;
  send_(whom, question);
}

}  // namespace holdfast::inline control
