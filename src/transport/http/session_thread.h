#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline transport {

// A thread with the sessions that belong to it. Its owner must stop it before it is destroyed.
template <typename Session>
class SessionThread {
 public:
  // `run` must run io() until that has no more work.
  void start(std::function<void()> run) {
    tick();
    thread_ = std::thread([run = std::move(run)] {
      // OpenSSL writes with no MSG_NOSIGNAL.
      sigset_t broken_pipe;
      sigemptyset(&broken_pipe);
      sigaddset(&broken_pipe, SIGPIPE);
      pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
      run();
    });
  }

  // Calls `first` on the thread, aborts the sessions, and waits until they have ended.
  void stop(std::function<void()> first) {
    boost::asio::post(io_, [this, first = std::move(first)] {
      first();
      is_stopping_ = true;
      timer_.cancel();
      for (const auto& [id, session] : sessions_) session->abort();
    });
    thread_.join();
  }

  [[nodiscard]] boost::asio::io_context& io() { return io_; }
  [[nodiscard]] pthread_t handle() { return thread_.native_handle(); }
  // Oldest first. Only for the thread itself.
  [[nodiscard]] std::map<ConnectionId, std::shared_ptr<Session>>& sessions() { return sessions_; }

 private:
  void tick() {
    for (const auto& [id, session] : sessions_) session->tick();
    if (is_stopping_) return;
    timer_.expires_after(1s);
    timer_.async_wait([this](boost::system::error_code /*cancelled*/) { tick(); });
  }

  boost::asio::io_context io_{1};
  boost::asio::steady_timer timer_{io_};
  std::map<ConnectionId, std::shared_ptr<Session>> sessions_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace holdfast::inline transport
