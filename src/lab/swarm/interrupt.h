#pragma once

namespace holdfast::inline lab {

// From now on SIGINT, SIGTERM, SIGHUP and SIGPIPE only set a flag, so that the program can clean up.
void catch_interrupts();
// The signal that came, or zero.
int interrupt();
// As a shell reports a program that the signal ended; zero if none came.
inline int exit_code_after_interrupt() {
  return interrupt() == 0 ? 0 : 128 + interrupt();
}

}  // namespace holdfast::inline lab
