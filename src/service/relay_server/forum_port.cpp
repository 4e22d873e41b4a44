#include "service/relay_server/forum_port.h"

#include "control/forum_call/forum_call.h"
#include "core/wire/lecture_id.h"
#include "service/control_link/any_control.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

// Of IP, UDP and QUIC.
constexpr double kBytesAroundAMessage = 80;
constexpr Duration kWaitIsAFault = 10s;

}  // namespace

// It belongs to the caller's thread.
class ForumPort::Line {
 public:
  explicit Line(const ServerSettings& settings) : control_(settings) {}

  std::optional<ForumReply> call(const ForumCall& call) try {
    const std::optional<std::string> body = control_.post("/posts", write_forum_call(call));
    if (!body) return fail(control_.refusal().empty() ? "control does not answer" : control_.refusal());
    ForumReply reply = read_forum_reply(*body);
    if (std::exchange(has_failed_, false)) log_event(LogLevel::kInfo, "posts stored again");
    return reply;
  } catch (const std::invalid_argument& error) {
    return fail(error.what());
  }

 private:
  std::nullopt_t fail(const std::string& cause) {
    if (!std::exchange(has_failed_, true)) {
      log_event(LogLevel::kError, "posts not stored",
                {{"cause", cause.substr(0, cause.find('\n'))}, {"effect", "questions and answers wait"}});
    }
    return std::nullopt;
  }

  AnyControl control_;
  bool has_failed_ = false;
};

ForumPort::ForumPort(EventLoop& loop, const ServerSettings& settings, const core::Host& host,
                     ViewerPorts& ports)
    : loop_(loop),
      settings_(settings),
      host_(host),
      ports_(ports),
      link_(0, host.link()),
      forum_(*this, settings.is_of_campus()) {}

bool ForumPort::take(Instant now, ConnectionId connection, ByteView message) {
  const Bearer* bearer = ports_.bearer_of(connection);
  if (bearer == nullptr) return false;
  RelayForum::Speaker speaker{ports_.lecture_of(connection), bearer->holder, {}};
  if (speaker.student.size() > kMaxHolderBytes)
    speaker.student = format_lecture_id(LectureId{raw(bearer->device.holder)});
  for (const RevocationId id : bearer->ids) speaker.revocation_ids.push_back(raw(id));
  return forum_.on_viewer_message(now, connection, std::move(speaker), message);
}

Instant ForumPort::poll(Instant now) {
  if (reply_.valid() && reply_.wait_for(0s) == std::future_status::ready) forum_.on_reply(now, reply_.get());
  return forum_.poll(now);
}

std::vector<ConnectionId> ForumPort::seats(LectureId lecture) {
  const Relay* relay = host_.relay(lecture);
  return relay == nullptr ? std::vector<ConnectionId>{} : relay->seats();
}

void ForumPort::send(Instant now, LectureId lecture, ConnectionId connection, ByteView message) {
  if (ports_.lecture_of(connection) != lecture) return;
  link_.spend(now, static_cast<double>(message.size()) + kBytesAroundAMessage);
  ports_.send(connection, message, {});
}

void ForumPort::call_control(ForumCall call) {
  const auto task = std::make_shared<Call>([call = std::move(call)](Line& line) { return line.call(call); });
  reply_ = task->get_future();
  call_->publish(task);
  if (!caller_) {
    caller_.emplace(loop_, std::nullopt,
                    [next = call_, line = std::make_shared<Line>(settings_)](bool /*is_asked*/) {
                      (*next->get())(*line);
                      // It only wakes the loop.
                      return [] {};
                    });
  }
  caller_->ask();
}

std::string ForumPort::fault(Instant now) const {
  if (forum_.queue().longest_wait(now) < kWaitIsAFault) return "";
  return "Control does not store its students' questions and answers. Upgrade it, or see this relay's log.";
}

std::vector<Figure> ForumPort::figures(Instant now) const {
  const RelayForum::Counts& counts = forum_.counts();
  return {{"relay_posts_stored_total", "Questions and votes that control has confirmed to it",
           static_cast<double>(counts.stored)},
          {"relay_posts_refused_total", "Questions and votes that it or control has refused",
           static_cast<double>(counts.refused)},
          {"relay_posts_dropped_total", "Questions and votes that it had no room for, and that stay pending",
           static_cast<double>(counts.dropped)},
          {"relay_posts_wait_seconds", "How long its oldest question or vote has waited for control",
           to_seconds(forum_.queue().longest_wait(now))}};
}

}  // namespace holdfast::inline service
