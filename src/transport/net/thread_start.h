#pragma once

#include <functional>
#include <system_error>

#include "transport/net/host_limits.h"

// A limit on tasks can refuse a thread at any time, and that must not end a server which has other work.
namespace holdfast::inline transport {

// Calls `start`, which starts threads. False if one was refused.
[[nodiscard]] bool try_to_start(const auto& start) try {
  start();
  return true;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::resource_unavailable_try_again) throw;
  note_reached(HostLimit::kThreads);
  return false;
}

// Runs `work` on a thread that nobody joins. If there is no room for one, it waits for
// start_waiting_threads().
void start_detached(std::function<void()> work);
void start_waiting_threads();

}  // namespace holdfast::inline transport
