#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "core/base/time.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline transport {

class SrtSocket;

// One presenter's bytes.
class SrtCall {
 public:
  virtual ~SrtCall() = default;

  // Returns how many bytes it read, which is 0 if none came in 50 ms, or nothing once the call is over.
  virtual std::optional<std::size_t> read(std::span<std::uint8_t> into) = 0;
  // A packet has arrived since this time, though SRT's latency may keep it from being read yet.
  [[nodiscard]] virtual Instant heard_until() const = 0;
  [[nodiscard]] virtual Address peer() const = 0;
  [[nodiscard]] virtual bool is_another_waiting() const = 0;
};

// Takes one presenter's call at a time. FFmpeg's own listener closes once it has a caller, so it can tell of
// no second one, and it does not tell of loss.
class SrtListener {
 public:
  using Tell = std::function<void(const std::string&)>;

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

  SrtListener(Tell tell, bool fits_latency) : tell_(std::move(tell)), fits_latency_(fits_latency) {}

  void accept_caller();
  void turn_away_caller(const std::string& present);
  [[nodiscard]] bool has_turned_away(const char* copy_name);

  Tell tell_;
  const bool fits_latency_;  // to each caller's round trip, since the URL sets none
  // libsrt's thread reads these, until `socket_` is closed.
  std::mutex mutex_;
  std::deque<std::string> turned_away_;
  std::shared_ptr<SrtSocket> socket_;
  // Connected, but not yet heard. It may be the presenter, back before the old call is known to be dead.
  std::optional<Caller> caller_;
};

}  // namespace holdfast::inline transport
