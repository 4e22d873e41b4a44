#include "lab/trial/stand_in_agent.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace holdfast::inline lab {
namespace {

int open_socket() {
  return check_system(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "cannot open a socket");
}

}  // namespace

StandInAgent::StandInAgent(Duty duty, LectureId lecture, const Address& real_address)
    : duty_(std::move(duty)),
      lecture_(lecture),
      real_address_(real_address),
      listener_(open_socket()),
      line_(open_socket()) {
  sockaddr_un name{.sun_family = AF_UNIX};
  auto* const address = reinterpret_cast<sockaddr*>(&name);
  socklen_t size = sizeof name;
  // With no path, the kernel gives it a name.
  const bool is_joined = bind(listener(), address, sizeof name.sun_family) == 0 &&
                         listen(listener(), 1) == 0 && getsockname(listener(), address, &size) == 0 &&
                         connect(line_.descriptor(), address, size) == 0;
  check_system(is_joined ? 0 : -1, "cannot make an encoder's line");
}

void StandInAgent::follow(const Bulletin& bulletin) {
  const auto open = bulletin.lectures.find(lecture_);
  if (open == bulletin.lectures.end() || open->second.plan.revision <= duty_.bulletin.revision) return;
  duty_.bulletin = excerpt_for(open->second, bulletin);
  duty_.bulletin.lectures.at(lecture_).plan.encoders.at(duty_.slot).address = real_address_;
  const std::string text = write_duty(duty_);
  line_.send(Bytes(text.begin(), text.end()));
}

bool StandInAgent::hears_pulse(Duration timeout) const {
  pollfd line{.fd = line_.descriptor(), .events = POLLIN};
  if (poll(&line, 1, static_cast<int>(timeout / 1ms)) <= 0) return false;
  const std::string message = line_.receive();
  return wire::is_one_of<Pulse>(Bytes(message.begin(), message.end()));
}

}  // namespace holdfast::inline lab
