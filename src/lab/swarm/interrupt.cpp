#include "lab/swarm/interrupt.h"

#include <atomic>
#include <csignal>

namespace holdfast::inline lab {
namespace {

std::atomic<int> caught = 0;

}  // namespace

void catch_interrupts() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(signal, [](int number) { caught = number; });
  }
}

int interrupt() {
  return caught;
}

}  // namespace holdfast::inline lab
