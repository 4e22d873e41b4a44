#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "service/console/caption_call.h"

namespace holdfast::inline service {

// Repeats confirmed posts at one more relay, which may be on the other side of a split fleet. Nobody waits
// for it until it is destroyed, and then only for as long as that relay takes them.
class CaptionCopier {
 public:
  CaptionCopier(std::string url, CaptionCaller caller) : url_(std::move(url)), caller_(std::move(caller)) {}

  void copy(const CaptionPost& post);
  // From now on it gives up at the first failure.
  void finish() { thread_.request_stop(); }

 private:
  struct Copy {
    CaptionPost post;
    Instant until;
  };

  void run(const std::stop_token& stop);

  std::string url_;
  CaptionCaller caller_;
  std::mutex mutex_;
  std::condition_variable_any copied_;
  std::deque<Copy> copies_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
