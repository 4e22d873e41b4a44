#pragma once

#include <memory>

#include "lab/trial/process.h"

namespace holdfast::inline lab {

inline constexpr std::string_view kKilled = "is killed with no warning";

// One of the demo's processes, which is started again whenever it has ended.
class DemoServer {
 public:
  // `launch` needs no program.
  DemoServer(std::string name, Launch launch, Duration down_time = 5s);
  ~DemoServer();
  DemoServer(const DemoServer&) = delete;
  DemoServer& operator=(const DemoServer&) = delete;

  // For one that prints a line once it listens. Throws std::runtime_error if it does not.
  void await_start();
  void tend(Instant now);
  [[nodiscard]] bool is_down() const { return restart_at_ != kNever; }
  // Its children get the signal too. Returns a sentence that says what it did.
  std::string end(int signal, std::string_view deed);

 private:
  std::string name_;
  Launch launch_;
  Duration down_time_;
  std::unique_ptr<Process> process_;
  Instant restart_at_ = kNever;
};

}  // namespace holdfast::inline lab
