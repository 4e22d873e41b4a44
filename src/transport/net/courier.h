#pragma once

#include <utility>
#include <vector>

#include "transport/net/event_loop.h"

namespace holdfast::inline transport {

// Carries messages from one thread to another's loop, in order and in batches. It never waits and loses
// none, so the sender must bound what it sends. It must last for as long as that loop runs.
template <typename Message>
class Courier {
 public:
  Courier(EventLoop& to, std::function<void(Message&)> reader) : to_(to), reader_(std::move(reader)) {}

  void add(Message message) { batch_.push_back(std::move(message)); }

  void deliver() {
    if (batch_.empty()) return;
    const auto sent = std::make_shared<std::vector<Message>>(std::exchange(batch_, {}));
    const bool is_posted = to_.post([this, sent] {
      for (Message& message : std::exchange(*sent, {})) reader_(message);
    });
    if (!is_posted) batch_ = std::move(*sent);
  }

 private:
  EventLoop& to_;
  std::function<void(Message&)> reader_;
  std::vector<Message> batch_;
};

}  // namespace holdfast::inline transport
