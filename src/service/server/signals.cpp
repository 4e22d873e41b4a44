#include "service/server/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

namespace holdfast::inline service {
namespace {

int take_over_signals() {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGRTMIN, SIGRTMIN + 1}) {
    sigaddset(&set, signal);
  }
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a write past a limit on file size then fails, as on a full disk
  return check_system(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd");
}

}  // namespace

Signals::Signals(EventLoop& loop, Handler handler) : loop_(loop), descriptor_(take_over_signals()) {
  loop_.watch(descriptor_.get(), [this, handle = std::move(handler)] {
    signalfd_siginfo info{};
    if (read(descriptor_.get(), &info, sizeof info) == sizeof info) {
      handle(static_cast<int>(info.ssi_signo), info.ssi_int);
    }
  });
}

Signals::~Signals() {
  loop_.unwatch(descriptor_.get());
}

}  // namespace holdfast::inline service
