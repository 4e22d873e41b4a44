#include "service/agent/self_test.h"

#include <csignal>

#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kName = "self-test";
constexpr Duration kSpacing = 2s;

}  // namespace

SelfTest::SelfTest(Post::Host& host, const Address& address) : host_(host), duty_{host.settings.server} {
  duty_.server.records.clear();
  duty_.server.log_level = "error";
  const EncoderSlot any_port{.address = {address.ip}};
  duty_.bulletin.lectures[first_lecture_of(kName)] = {
      .booking = {.stream = kName, .input = std::string(kTestInput)},
      .plan = {.encoders = {any_port, EncoderSlot()}},
      .agents = {0, 0},
      .replaced = {Address(), Address()}};
}

void SelfTest::keep(Instant now) {
  if (!process_) {
    if ((host_.failed_at >= started_at_ || !fault_.empty()) && started_at_ <= now - kSpacing) start(now);
    return;
  }
  if (!is_concluded_ && process_->pulse()) {
    conclude("");
    stop();
  }
  if (now - started_at_ > Post::kHungAfter) process_->signal(SIGKILL);
  if (!process_->has_ended()) return;
  if (!is_concluded_)
    conclude(process_->last_words().empty() ? "it dies or hangs at its start" : process_->last_words());
  process_.reset();
}

void SelfTest::stop() {
  if (process_) process_->signal(SIGTERM);
}

void SelfTest::start(Instant now) try {
  started_at_ = now;
  is_concluded_ = false;
  BookedLecture& booking = duty_.bulletin.lectures.begin()->second.booking;
  booking.from = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  process_ = EncoderProcess::start(host_.loop, host_.program, host_.sockets.path_of(kName));
  process_->tell(duty_);
} catch (const std::system_error& error) {
  conclude(error.what());
}

void SelfTest::conclude(std::string fault) {
  is_concluded_ = true;
  if (!fault.empty() && fault_.empty())
    log_event(LogLevel::kError, "no encoder can start", {{"cause", fault}});
  fault_ = std::move(fault);
}

}  // namespace holdfast::inline service
