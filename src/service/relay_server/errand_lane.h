#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>
#include <vector>

#include "service/control_link/any_control.h"
#include "service/server/server_basics.h"
#include "transport/http/message.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

// A browser's request that only control can answer.
struct Errand {
  std::string step;
  std::string call;
  Instant deadline;
  // By this, control tells a repeat of ours from one of the browser's.
  std::string name = std::to_string(draw_seed());
  std::promise<HttpResponse> answer;
};
using Errands = std::vector<Errand>;

// A queue, and the threads that take it to control.
class ErrandLane {
 public:
  // It gives back those that must be tried again.
  using Carry = std::function<Errands(AnyControl&, Errands)>;

  ErrandLane(const ServerSettings& settings, std::size_t most_callers, std::size_t most_at_once, Carry carry)
      : settings_(settings),
        most_callers_(most_callers),
        most_at_once_(most_at_once),
        carry_(std::move(carry)) {}

  // False, and it takes nothing, if there is no room for a thread.
  bool take(Errand& errand);
  // Its threads end once their calls have.
  void close();

 private:
  Errands next(const std::stop_token& stop);
  void call(const std::stop_token& stop);

  const ServerSettings& settings_;
  const std::size_t most_callers_;
  const std::size_t most_at_once_;
  const Carry carry_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<Errand> waiting_;
  Instant called_at_ = kLongAgo;
  bool is_closed_ = false;
  std::vector<std::jthread> callers_;
};

}  // namespace holdfast::inline service
