#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "transport/srt/srt_call.h"
#include "transport/srt/srt_door.h"

namespace holdfast::inline transport {

// Takes one presenter's call at a time. FFmpeg's own listener closes once it has a caller, so it can tell of
// no second one, and it does not tell of loss.
class SrtListener {
 public:
  using Tell = SrtCall::Tell;

  static tl::expected<std::unique_ptr<SrtListener>, std::string> open(const SrtUrl& url, Tell tell);

  // Waits for a presenter. Null if told to stop. The call must not outlive the listener.
  std::unique_ptr<SrtCall> answer(const std::stop_token& stop);

 private:
  class Call;

  struct Caller {
    std::shared_ptr<SrtSocket> socket;
    Address peer;
    std::string label;
    std::string copy_name;  // empty unless it is a relay
  };

  SrtListener(Tell tell, bool fits_latency, bool is_one_of_a_pair)
      : tell_(std::move(tell)), fits_latency_(fits_latency), is_one_of_a_pair_(is_one_of_a_pair) {}

  void accept_caller();
  void turn_away_caller(const std::string& present);
  [[nodiscard]] bool has_turned_away(const char* copy_name);

  Tell tell_;
  const bool fits_latency_;  // since the URL sets none
  const bool is_one_of_a_pair_;
  // libsrt's thread reads these, until `socket_` is closed.
  std::mutex mutex_;
  std::deque<std::string> turned_away_;
  std::optional<SrtDoor> door_;
  std::shared_ptr<SrtSocket> socket_;
  // Connected, but not yet heard. It may be the presenter, back before the old call is known to be dead.
  std::optional<Caller> caller_;
};

}  // namespace holdfast::inline transport
