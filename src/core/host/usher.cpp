#include "core/host/usher.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kLongestStay = 5s;
constexpr double kAnswersPerSecond = 20;
constexpr double kAnswersBurst = 5;

}  // namespace

void Usher::take(Instant now, ConnectionId connection, LectureId lecture) {
  waiting_.try_emplace(connection, Waiting{lecture, {kAnswersPerSecond, kAnswersBurst}});
  closings_.emplace_back(now + kLongestStay, connection);
}

std::optional<LectureId> Usher::hear(Instant now, ConnectionId connection) {
  const auto found = waiting_.find(connection);
  if (found == waiting_.end() || !found->second.answers.try_spend(now, 1)) return std::nullopt;
  return found->second.lecture;
}

void Usher::tell(ConnectionId connection, const wire::Refusal& refusal) {
  host_.send_to_viewer(connection, wire::write(refusal).view(), {});
}

void Usher::poll(Instant now) {
  for (; deadline() <= now; closings_.pop_front()) {
    if (waiting_.erase(closings_.front().second) > 0) host_.close_viewer(closings_.front().second);
  }
}

}  // namespace holdfast::inline core
