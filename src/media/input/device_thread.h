#pragma once

#include <functional>
#include <future>
#include <memory>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>
#include <utility>

#include "core/base/time.h"
#include "media/av1/job_thread.h"

namespace holdfast::inline media {

// Makes calls to a display, a camera or a microphone. One that hangs cannot be interrupted, so its call is
// left behind, and must own all that it uses.
class DeviceThread {
 public:
  using OnWaiting = std::function<void(Duration waited)>;

  template <typename Call>
  auto call(
      const std::stop_token& stop, Call call, const OnWaiting& on_waiting = [](Duration) {})
      -> decltype(call()) {
    const auto task = std::make_shared<std::packaged_task<decltype(call())()>>(std::move(call));
    auto answer = task->get_future();
    thread_->post([task] { (*task)(); });
    for (Duration waited{}; answer.wait_for(kStep) != std::future_status::ready; waited += kStep) {
      if (gives_up(stop, waited)) return tl::unexpected<std::string>("it does not answer");
      on_waiting(waited);
    }
    return answer.get();
  }

 private:
  static constexpr Duration kStep = 50ms;

  bool gives_up(const std::stop_token& stop, Duration waited);

  std::unique_ptr<JobThread> thread_ = std::make_unique<JobThread>();
};

}  // namespace holdfast::inline media
