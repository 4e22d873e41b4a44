#pragma once

#include <future>

#include "transport/http/message.h"

namespace holdfast::inline service {

// For a handler whose answer another thread makes.
inline HttpResponse once_ready(const std::shared_future<HttpResponse>& answer) {
  if (answer.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return answer.get();
  return {.later = [answer] { return once_ready(answer); }};
}

}  // namespace holdfast::inline service
