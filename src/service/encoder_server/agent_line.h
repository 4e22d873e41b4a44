#pragma once

#include "service/agent/duty.h"
#include "service/encoder_server/encoder_server.h"
#include "service/encoder_server/lecture_start.h"

namespace holdfast::inline service {

// The settings of an encoder of the pool.
EncoderSettings settings_for(const Duty& duty);

// A pooled encoder's side of its agent, which may come and go.
class AgentLine {
 public:
  // Waits for its duty. Throws with one line that names the cause.
  AgentLine();
  AgentLine(const AgentLine&) = delete;
  AgentLine& operator=(const AgentLine&) = delete;
  ~AgentLine();

  [[nodiscard]] const Duty& duty() const { return duty_; }
  [[nodiscard]] EncoderSettings settings() const;
  // Runs the server until it is stopped, or has had neither an agent nor a relay for a minute.
  void run(EncoderServer& server);
  void say_last_words(std::string_view cause) const;

 private:
  void answer(EncoderServer& server);
  void watch(EncoderServer& server);
  void hear(EncoderServer& server);
  void take_revocations(EncoderServer& server, ByteView answer);
  void hang_up(EventLoop& loop);
  void beat(EncoderServer& server);

  std::optional<DutyLine> agent_;
  Duty duty_;
  Instant current_at_ = kLongAgo;  // when an agent that hears control last had no more revocations
  std::shared_ptr<LectureStart> start_ = std::make_shared<LectureStart>();
  std::shared_ptr<PresenterPause> pause_ = std::make_shared<PresenterPause>();
  Instant needed_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
