#include "lab/demo/demo_server.h"

#include <fmt/core.h>

#include <csignal>

namespace holdfast::inline lab {

DemoServer::DemoServer(std::string name, Launch launch, Duration down_time)
    : name_(std::move(name)), launch_(std::move(launch)), down_time_(down_time) {
  launch_.program = holdfast_program();
  process_ = std::make_unique<Process>(launch_);
}

DemoServer::~DemoServer() {
  if (!process_->wait({})) killpg(process_->id(), SIGKILL);
}

void DemoServer::await_start() {
  constexpr Duration kStartTime = 30s;
  if (!process_->read_line(kStartTime)) throw std::runtime_error(name_ + " did not start");
}

void DemoServer::tend(Instant now) {
  if (now >= restart_at_) {
    restart_at_ = kNever;
    process_ = std::make_unique<Process>(launch_);
  } else if (!is_down() && process_->wait({})) {
    restart_at_ = now + down_time_;
  }
}

std::string DemoServer::end(int signal, std::string_view deed) {
  if (process_->wait({})) return name_ + " is down already.";
  killpg(process_->id(), signal);
  return fmt::format("{} {}. It starts again {} s later.", name_, deed, down_time_ / 1s);
}

}  // namespace holdfast::inline lab
