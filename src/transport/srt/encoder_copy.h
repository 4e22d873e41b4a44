#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "transport/srt/srt_listener.h"

namespace holdfast::inline transport {

// One call's way to one encoder. An encoder that is slow or away holds up no other.
class EncoderCopy {
 public:
  enum class State : std::uint8_t { kAway, kTaken, kTurnedAway };
  // Where the encoder's host is now, or Address{} if it was never found. With nothing, no copy is wanted.
  using FindHost = std::function<std::optional<Address>()>;

  EncoderCopy(const SrtUrl& url, FindHost find_host, const Address& presenter, const SrtListener::Tell& tell)
      : url_(url), find_host_(std::move(find_host)), presenter_(presenter), tell_(tell) {}

  void put(ByteView bytes);
  [[nodiscard]] State state() const { return state_; }

 private:
  enum class Failure : std::uint8_t { kNoAddress, kNoAnswer, kOtherPresenter };

  std::optional<Bytes> take(const std::stop_token& stop);
  [[nodiscard]] bool await_bytes(const std::stop_token& stop);
  [[nodiscard]] tl::expected<std::unique_ptr<SrtSocket>, Failure> dial(const std::stop_token& stop,
                                                                       const std::string& name,
                                                                       Address address) const;
  void send_until_it_ends(const std::stop_token& stop, const SrtSocket& call, const Address& host);
  void run(const std::stop_token& stop);

  const SrtUrl& url_;
  FindHost find_host_;
  Address presenter_;
  const SrtListener::Tell& tell_;
  std::atomic<State> state_ = State::kAway;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::pair<Instant, Bytes>> waiting_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline transport
