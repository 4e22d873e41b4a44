#include "lab/swarm/student.h"

#include <fmt/format.h>

namespace holdfast::inline lab {

StudentBody::StudentBody(const StudentOptions& options, std::size_t viewers)
    : answer_within_(from_seconds(options.answer_within_s)) {
  if (!options.tickets.empty()) {
    std::ifstream lines(options.tickets);
    for (std::string ticket; lines >> ticket;) tickets_.push_back(ticket);
    if (tickets_.size() < viewers)
      throw std::runtime_error(fmt::format("--student-tickets: needs a file of {} tickets", viewers));
  }
  if (options.answers.empty()) return;
  log_.open(options.answers);
  if (!log_) throw std::runtime_error("--answers: cannot write " + options.answers.string());
}

void StudentBody::note(TrueTime at, std::uint32_t viewer, std::string_view event, const std::string& fields) {
  const std::string line =
      fmt::format(R"({{"at_s":{:.3f},"viewer":{},"event":"{}"{}}})", to_seconds(at), viewer, event, fields);
  const std::scoped_lock lock(mutex_);
  log_ << line << '\n' << std::flush;
}

void Student::on_message(TrueTime now, ByteView message) {
  forum_.on_message(Instant(now), message);
  take_news(now);
}

TrueTime Student::due() const {
  return std::min(answer_at_, forum_.deadline().time_since_epoch());
}

void Student::take_news(TrueTime now) {
  for (const auto& [topic, is_question, outcome, choice] : forum_.take_receipts()) {
    body_.note(now, viewer_, outcome == PostOutcome::kStored ? "stored" : "refused",
               fmt::format(R"(,"poll":"{:016x}","choice":{})", raw(topic), choice));
  }
  const std::optional<Sheet> sheet = forum_.take_sheet();
  if (!sheet || !sheet->head.poll.is_open || sheet->head.poll.topic == poll_.topic) return;
  poll_ = sheet->head.poll;
  answer_at_ = now + from_seconds(random_.unit() * to_seconds(body_.answer_within()));
  body_.note(now, viewer_, "shown",
             fmt::format(R"(,"poll":"{:016x}","modelled":{})", raw(poll_.topic), is_modelled_));
}

std::optional<wire::Writer> Student::step(TrueTime now, const ViewerStatus& status) {
  if (now >= answer_at_) {
    answer_at_ = kForever;
    const auto choice = static_cast<std::uint32_t>(random_.below(std::max(poll_.choices, 1U)));
    forum_.post(Instant(now), {.browser = viewer_, .topic = poll_.topic, .choice = choice});
    body_.note(now, viewer_, "answered",
               fmt::format(R"(,"poll":"{:016x}","choice":{})", raw(poll_.topic), choice));
  }
  std::optional<wire::Writer> message = forum_.poll(Instant(now), {status.connection, status.shift});
  take_news(now);
  return message;
}

void Student::review(TrueTime now, const ViewerStatus& status) {
  if (std::exchange(freezes_, status.freezes) < status.freezes) body_.note(now, viewer_, "froze");
}

}  // namespace holdfast::inline lab
