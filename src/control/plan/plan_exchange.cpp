#include "control/plan/plan_exchange.h"

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// Any more would say nothing new, and sums stay far from overflow.
constexpr Duration kGreatestAge = 24h * 365;

}  // namespace

PlanExchange::PlanExchange(Instant now, const std::string& stream, const PlanKey& key, Send send)
    : key_(key),
      send_(std::move(send)),
      origin_(now - 1us),
      plan_{.id = first_lecture_of(stream), .stream = stream},
      signed_(key.sign(plan_)),
      revised_at_(now) {}

bool PlanExchange::gives_way_to(const LecturePlan& plan) const {
  return are_of_one_stream(plan.id, plan_.id) && plan.is_newer_than(plan_);
}

void PlanExchange::adopt(Instant revised_at, const LecturePlan& plan) {
  if (!gives_way_to(plan)) return;
  plan_ = plan;
  signed_ = key_.sign(plan);
  revised_at_ = revised_at;
}

void PlanExchange::on_news(Instant now, const Address& from, const PlanNews& news) {
  const std::optional<LecturePlan> theirs = peek_at_plan(news.signed_plan);
  if (!theirs || !are_of_one_stream(theirs->id, plan_.id)) return;
  if (gives_way_to(*theirs)) {
    if (!key_.has_signed(news.signed_plan)) return;
    plan_ = *theirs;
    signed_ = news.signed_plan;
    revised_at_ = now - std::min(news.age, kGreatestAge);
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
