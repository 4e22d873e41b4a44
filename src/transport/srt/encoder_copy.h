#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "transport/srt/call_places.h"
#include "transport/srt/srt_call.h"

namespace holdfast::inline transport {

// Where an encoder listens for its source.
struct EncoderInlet {
  Address address;  // Address{} if its name was never found
  std::string passphrase;
  std::string label;  // for the log
};

struct CopiedCall {
  Address presenter;
  SrtCall::Tell tell;
  std::string copier;  // as for draw_copy_name()
  CallKind kind;
  CallPlaces* places = nullptr;
  std::string lecture;  // if those are of several
  Duration latency{};
  bool has_begun = false;  // before these copies, which lack its first key
};

// One call's way to one encoder. An encoder that is slow or away holds up no other.
class EncoderCopy {
 public:
  // Enough that an encoder which answers at once gets the presenter's first key frame.
  static constexpr Duration kLongestWait = 500ms;

  enum class State : std::uint8_t { kIdle, kAway, kTaken, kTurnedAway };

  // `start` is called on its own thread.
  EncoderCopy(const CopiedCall& call, std::function<CallStart()> start)
      : call_(call), start_(std::move(start)) {}

  // With none it hangs up. One that `is_late` has missed the call's first bytes.
  void aim_at(const std::optional<EncoderInlet>& inlet, bool is_late = true);
  [[nodiscard]] std::optional<EncoderInlet> inlet() const;
  [[nodiscard]] bool is_aimed_at(const Address& address) const;
  // It has no inlet, and is done with the last.
  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }
  // Until the encoder has answered, earlier bytes are `kept_for` so long.
  void put(ByteView bytes, Duration kept_for);
  // The encoder's newest since the last call. Empty if it has sent none.
  Bytes take_reply();
  // Whether the encoder, which has the call now, has missed some of it since this was last true.
  bool take_gap() { return state_ == State::kTaken && has_gap_.exchange(false); }
  // Its end will tell the encoder that the presenter has hung up.
  void end_with_goodbye() { says_goodbye_ = true; }
  [[nodiscard]] State state() const { return state_; }

 private:
  enum class Failure : std::uint8_t { kNoAddress, kNoAnswer, kBusy, kOtherPresenter };

  std::optional<Bytes> take(const std::stop_token& stop);
  std::optional<EncoderInlet> await_bytes(const std::stop_token& stop);
  [[nodiscard]] std::unique_ptr<SrtSocket> make_socket(const std::string& name,
                                                       const EncoderInlet& inlet) const;
  tl::expected<std::unique_ptr<SrtSocket>, Failure> dial(const std::stop_token& stop, const std::string& name,
                                                         const EncoderInlet& inlet);
  void keep_replies(const SrtSocket& call);
  void send_until_it_ends(const std::stop_token& stop, std::unique_ptr<SrtSocket> call,
                          const std::string& name, const EncoderInlet& inlet);
  void run(const std::stop_token& stop);

  const CopiedCall& call_;
  std::function<CallStart()> start_;
  std::atomic<State> state_ = State::kIdle;
  std::atomic<Instant> taken_at_ = kLongAgo;
  std::atomic<bool> has_gap_ = false;
  std::atomic<bool> says_goodbye_ = false;
  mutable std::mutex mutex_;
  std::optional<EncoderInlet> inlet_;
  std::condition_variable_any changed_;
  std::deque<std::pair<Instant, Bytes>> waiting_;
  Bytes reply_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline transport
