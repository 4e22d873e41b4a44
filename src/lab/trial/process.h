#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "core/base/time.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline lab {

struct Launch {
  std::filesystem::path program;
  std::vector<std::string> arguments;
  // NAME=VALUE. The child inherits the rest of this process's environment, except Holdfast's own settings.
  std::vector<std::string> environment;
  std::filesystem::path log;     // its stderr is added to this file; if empty, it shares this process's
  bool shares_stdin = false;     // otherwise it reads what write_line() gives
  int orphans_signal = SIGKILL;  // what it gets if this process dies
  int input = -1;                // a descriptor for its stdin, in place of either
};

struct Ending {
  int exit_code = 0;
  int signal = 0;  // zero if it exited
  double cpu_s = 0;
  std::uint64_t peak_memory_bytes = 0;

  [[nodiscard]] std::string describe() const;
};

// A child process that outlives neither this object nor this process, however that ends. It has its own
// process group, so Ctrl-C reaches the parent alone. Any thread may call it.
class Process {
 public:
  // Throws std::system_error if it cannot be started.
  explicit Process(const Launch& launch);
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // Does nothing once it has ended. `value` is as for sigqueue().
  void signal(int number, int value = 0);
  // To its stdin. Dropped if it has ended, or has left much unread.
  void write_line(const std::string& line);
  // The next line of its stdout; nothing if it ends first or the time runs out.
  std::optional<std::string> read_line(Duration timeout);
  // Nothing if it is still there when the time runs out.
  std::optional<Ending> wait(Duration timeout);
  Ending kill();

  [[nodiscard]] pid_t id() const { return id_; }

 private:
  void attend(int output);

  std::optional<Descriptor> input_;
  std::mutex mutex_;
  std::condition_variable changed_;
  pid_t id_ = 0;
  std::deque<std::string> lines_;
  std::optional<Ending> ending_;
  // The kernel kills the child when the thread that made it ends, so each child has a thread for life.
  std::jthread parent_;
};

// The `holdfast` beside this program, which starts any command.
std::filesystem::path holdfast_program();

}  // namespace holdfast::inline lab
