#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "input/byte_feed.h"
#include "input/input_place.h"

namespace holdfast {

// Takes one presenter's call at a time. FFmpeg's own listener closes once it has a caller, so it can tell of
// no second one, and it does not tell of loss.
class SrtListener {
 public:
  using Tell = std::function<void(const std::string&)>;

  static tl::expected<std::unique_ptr<SrtListener>, std::string> open(const InputPlace& place, Tell tell);

  // Waits for a presenter. Null if told to stop. The call must not outlive the listener.
  std::unique_ptr<ByteFeed> answer(const std::stop_token& stop);

 private:
  class Socket;
  class Call;

  SrtListener(std::shared_ptr<Socket> socket, Tell tell)
      : socket_(std::move(socket)), tell_(std::move(tell)) {}

  void accept_caller();

  std::shared_ptr<Socket> socket_;
  Tell tell_;
  // Connected, but not yet heard. It may be the presenter, back before the old call is known to be dead.
  std::shared_ptr<Socket> caller_;
  std::string caller_host_;
};

}  // namespace holdfast
