#pragma once

#include <filesystem>

#include "service/agent/duty.h"
#include "service/control_link/control_link.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Where an agent keeps a socket for each of its encoders. One agent has it at a time.
class SocketFolder {
 public:
  // Throws with one line that names the cause.
  explicit SocketFolder(const std::filesystem::path& path);

  [[nodiscard]] std::vector<std::string> names() const;
  // It is short enough for a socket's address, however long the folder's own path is.
  [[nodiscard]] std::string path_of(const std::string& name) const;

 private:
  Descriptor folder_;
};

// The agent's hold on one encoder's process, which runs on when this is destroyed.
class EncoderProcess {
 public:
  // Throws std::system_error.
  static std::unique_ptr<EncoderProcess> start(EventLoop& loop, const std::filesystem::path& program,
                                               const std::string& socket);
  // One that an earlier agent started. Null if it has ended.
  static std::unique_ptr<EncoderProcess> adopt(EventLoop& loop, const std::string& socket);
  ~EncoderProcess();
  EncoderProcess(const EncoderProcess&) = delete;
  EncoderProcess& operator=(const EncoderProcess&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] const std::optional<Pulse>& pulse() const { return pulse_; }
  [[nodiscard]] const std::string& last_words() const { return last_words_; }
  [[nodiscard]] bool was_told(const LecturePlan& plan, CampusTime origin, const std::string& secret) const {
    return told_plan_ == plan && abs(told_origin_ - origin) < 100ms && told_secret_ == secret;
  }

  void tell(const Duty& duty);
  // The encoder is told from this what is revoked, for its relays that cannot reach control.
  void answer_from(const ControlLink& control) { control_ = &control; }
  void signal(int number) const;
  // Adds `round` to its silence, and gives that. So time for which the whole host stood still does not count.
  Duration count_silence(Duration round) { return silence_ += round; }
  [[nodiscard]] Duration silence() const { return silence_; }

 private:
  EncoderProcess(EventLoop& loop, std::string socket);
  void hear();

  EventLoop& loop_;
  std::string socket_;
  DutyLine line_;
  const ControlLink* control_ = nullptr;
  pid_t pid_ = 0;
  bool has_ended_ = false;
  std::optional<Pulse> pulse_;
  std::string last_words_;
  LecturePlan told_plan_;
  CampusTime told_origin_;
  std::string told_secret_;
  Duration silence_{};
};

}  // namespace holdfast::inline service
