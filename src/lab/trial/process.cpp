#include "lab/trial/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <future>
#include <utility>

#include "transport/net/descriptor.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kMaxUnreadLines = 1024;
constexpr std::size_t kMaxLineBytes = 4096;
constexpr int kExitNotStarted = 127;

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Between fork() and exec only async-signal-safe calls are allowed.
[[noreturn]] void become(char* const* arguments, char* const* environment, pid_t parent, int input,
                         int output, int log, int orphans_signal) {
  prctl(PR_SET_PDEATHSIG, orphans_signal);
  if (getppid() != parent) _exit(kExitNotStarted);
  setpgid(0, 0);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  std::signal(SIGTTOU, SIG_IGN);  // it may write to the terminal from outside the foreground group
  dup2(output, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup2(input, STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, environment);
  _exit(kExitNotStarted);
}

pid_t spawn(const Launch& launch, int input, int output) {
  check_system(access(launch.program.c_str(), X_OK), "cannot run " + launch.program.string());
  std::vector<std::string> arguments = launch.arguments;
  arguments.insert(arguments.begin(), launch.program);
  std::vector<std::string> environment = launch.environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with("HOLDFAST_")) environment.emplace_back(*entry);
  }
  const std::vector<char*> argv = pointers_to(arguments);
  const std::vector<char*> envp = pointers_to(environment);
  const Descriptor log(check_system(
      launch.log.empty() ? fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
                         : open(launch.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
      "cannot write " + launch.log.string()));
  if (launch.shares_stdin) input = STDIN_FILENO;
  if (launch.input >= 0) input = launch.input;
  const pid_t parent = getpid();
  const pid_t child = check_system(fork(), "cannot start a process");
  if (child == 0) {
    become(argv.data(), envp.data(), parent, input, output, log.get(), launch.orphans_signal);
  }
  return child;
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

std::string Ending::describe() const {
  return signal != 0 ? fmt::format("was ended by SIG{}", sigabbrev_np(signal))
                     : fmt::format("exited with code {}", exit_code);
}

Process::Process(const Launch& launch) {
  std::promise<void> promise;
  std::future<void> started = promise.get_future();
  parent_ = std::jthread([this, &launch, promise = std::move(promise)]() mutable {
    try {
      std::array<int, 2> ends{};
      check_system(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
      const Descriptor output(ends[0]);
      {
        const Descriptor its_output(ends[1]);
        check_system(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
                     "cannot make a socket pair");
        input_.emplace(ends[0]);
        id_ = spawn(launch, Descriptor(ends[1]).get(), its_output.get());
      }
      promise.set_value();
      attend(output.get());
    } catch (const std::system_error&) {
      promise.set_exception(std::current_exception());
    }
  });
  started.get();
}

Process::~Process() {
  kill();
}

void Process::write_line(const std::string& line) {
  const std::string text = line + '\n';
  send(input_->get(), text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

void Process::attend(int output) {
  std::string line;
  std::array<char, 512> chunk{};
  for (ssize_t size = 0; (size = read(output, chunk.data(), chunk.size())) != 0;) {
    if (size < 0 && errno != EINTR) break;
    const std::scoped_lock lock(mutex_);
    for (ssize_t index = 0; index < size; ++index) {
      if (chunk[index] != '\n') {
        if (line.size() < kMaxLineBytes) line += chunk[index];
        continue;
      }
      if (lines_.size() == kMaxUnreadLines) lines_.pop_front();
      lines_.push_back(std::exchange(line, {}));
    }
    changed_.notify_all();
  }
  // It is reaped under the lock, so that signal() cannot reach another process with the same id.
  siginfo_t info{};
  while (waitid(P_PID, id_, &info, WEXITED | WNOWAIT) < 0 && errno == EINTR) {
  }
  const std::scoped_lock lock(mutex_);
  int status = 0;
  rusage usage{};
  wait4(id_, &status, 0, &usage);
  ending_ = {.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 0,
             .signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0,
             .cpu_s = seconds(usage.ru_utime) + seconds(usage.ru_stime),
             .peak_memory_bytes = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024};
  changed_.notify_all();
}

void Process::signal(int number, int value) {
  const std::scoped_lock lock(mutex_);
  if (!ending_) sigqueue(id_, number, {.sival_int = value});
}

std::optional<std::string> Process::read_line(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [this] { return !lines_.empty() || ending_; });
  if (lines_.empty()) return std::nullopt;
  std::string line = std::move(lines_.front());
  lines_.pop_front();
  return line;
}

std::optional<Ending> Process::wait(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [this] { return ending_.has_value(); });
  return ending_;
}

Ending Process::kill() {
  signal(SIGKILL);
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return ending_.has_value(); });
  return *ending_;
}

std::filesystem::path holdfast_program() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("holdfast");
}

}  // namespace holdfast::inline lab
