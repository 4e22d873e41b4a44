#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "transport/srt/call_places.h"
#include "transport/srt/contender.h"
#include "transport/srt/srt_call.h"
#include "transport/srt/srt_port.h"

namespace holdfast::inline transport {

// Takes one presenter's call at a time. FFmpeg's own listener closes once it has a caller, so it can tell of
// no second one, and it does not tell of loss.
class SrtListener {
 public:
  using Tell = SrtCall::Tell;

  static tl::expected<std::unique_ptr<SrtListener>, std::string> open(
      const SrtUrl& url, Tell tell, const ServedCalls& former = {}, std::shared_ptr<CallPlaces> places = {});
  // A listener at the same port, for another thread, which takes the presenter's backup from now on.
  std::unique_ptr<SrtListener> open_for_backup(Tell tell);

  // Waits for a presenter. Null if told to stop. The call must not outlive the listener.
  // A port that has just opened keeps a newcomer's copy waiting while it `may_await_presenter` from before.
  std::unique_ptr<SrtCall> answer(
      const std::stop_token& stop, const std::function<bool()>& may_await_presenter = [] { return true; });
  // As SrtPort::served().
  ServedCalls served();

 private:
  class Call;
  struct Shared;

  struct Caller : Contender {
    std::shared_ptr<SrtSocket> socket;
    Address peer;
    int latency_ms = 0;
    Duration latency_to_copier{};
    bool is_new_copy = false;
  };

  SrtListener(Tell tell, std::shared_ptr<Shared> shared, std::size_t seat)
      : tell_(std::move(tell)), shared_(std::move(shared)), seat_(seat) {}

  std::optional<Caller> next_caller(std::chrono::milliseconds patience);
  void turn_away_caller(const std::string& present);
  // If it has none, the caller has the seat.
  std::optional<std::string> find_stranger_in_other_seat(const Caller& caller);

  Tell tell_;
  std::shared_ptr<Shared> shared_;
  std::size_t seat_;  // 1 for the backup's
  // Connected, but not yet heard. It may be the presenter, back before the old call is known to be dead.
  std::optional<Caller> caller_;
};

}  // namespace holdfast::inline transport
