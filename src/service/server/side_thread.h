#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Does for a loop what may wait for a disk or a name server, so that the loop never does.
class SideThread {
 public:
  // What the loop is to do about a job's outcome. It may be empty.
  using Sequel = std::function<void()>;
  // It must not throw, and must own all that it touches, since a job that is stuck outlives this object.
  using Job = std::function<Sequel(bool is_asked)>;

  // Runs `job` when asked. With a `period`, also at once, and that long after each run.
  SideThread(EventLoop& loop, std::optional<Duration> period, Job job);
  // Leaves a job that is stuck behind. The loop must not run again.
  ~SideThread();
  SideThread(const SideThread&) = delete;
  SideThread& operator=(const SideThread&) = delete;

  // The job runs once more, from its start.
  void ask();

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
};

}  // namespace holdfast::inline service
