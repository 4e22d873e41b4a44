#include "transport/srt/encoder_copy.h"

#include <srt/access_control.h>
#include <srt/srt.h>

#include <utility>

#include "transport/net/clock.h"
#include "transport/net/wait.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr Duration kRedialPause = 200ms;
// Long enough for the other encoder's answer to come meanwhile.
constexpr Duration kPauseWhenTurnedAway = 2s;
// Enough that an encoder which answers at once gets the presenter's first key frame.
constexpr Duration kLongestWait = 500ms;

}  // namespace

void EncoderCopy::put(ByteView bytes) {
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  while (!waiting_.empty() && now - waiting_.front().first > kLongestWait) waiting_.pop_front();
  waiting_.emplace_back(now, Bytes(bytes.begin(), bytes.end()));
  changed_.notify_one();
}

// Nothing if none come in a socket's wait.
std::optional<Bytes> EncoderCopy::take(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const std::chrono::milliseconds patience(kSrtWaitMs);
  if (!changed_.wait_for(lock, stop, patience, [this] { return !waiting_.empty(); })) return std::nullopt;
  Bytes bytes = std::move(waiting_.front().second);
  waiting_.pop_front();
  return bytes;
}

bool EncoderCopy::await_bytes(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  return changed_.wait(lock, stop, [this] { return !waiting_.empty(); });
}

tl::expected<std::unique_ptr<SrtSocket>, EncoderCopy::Failure> EncoderCopy::dial(const std::stop_token& stop,
                                                                                 const std::string& name,
                                                                                 Address address) const {
  if (address == Address{}) return tl::unexpected(Failure::kNoAddress);
  address.port = url_.place.port;
  auto call = std::make_unique<SrtSocket>(SRT_EPOLL_OUT);
  if (!call->set(SRTO_PAYLOADSIZE, SRT_LIVE_MAX_PLSIZE) || !call->set(SRTO_STREAMID, name) ||
      !call->set(SRTO_PASSPHRASE, url_.option("passphrase").value_or(""))) {
    return tl::unexpected(Failure::kNoAnswer);
  }
  if (call->connect(address, stop)) return call;
  return tl::unexpected(srt_getrejectreason(call->id()) == SRT_REJX_CONFLICT ? Failure::kOtherPresenter
                                                                             : Failure::kNoAnswer);
}

// The host that an encoder has been moved from may go on answering.
void EncoderCopy::send_until_it_ends(const std::stop_token& stop, const SrtSocket& call,
                                     const Address& host) {
  while (!stop.stop_requested() && call.is_connected() && find_host_() == host) {
    const std::optional<Bytes> bytes = take(stop);
    if (bytes && srt_send(call.id(), reinterpret_cast<const char*>(bytes->data()),
                          static_cast<int>(bytes->size())) == SRT_ERROR) {
      return;
    }
  }
}

// It dials only with bytes to send. So a silent presenter keeps no encoder waiting, and the last call of one
// who has started again has had SRT's latency to drain from another relay.
void EncoderCopy::run(const std::stop_token& stop) {
  std::string name = draw_copy_name(presenter_);
  std::string last_news;
  const auto tell = [&](const std::string& news) {
    if (!stop.stop_requested() && std::exchange(last_news, news) != news) tell_(news);
  };
  const std::string trouble = "cannot be copied to " + url_.label + ": ";
  while (await_bytes(stop)) {
    const std::optional<Address> host = find_host_();
    if (!host) {
      state_ = State::kAway;
      if (!sleep_until(stop, monotonic_now() + kRedialPause)) return;
      continue;
    }
    const auto call = dial(stop, name, *host);
    if (call) {
      tell("is copied to " + url_.label);
      state_ = State::kTaken;
      send_until_it_ends(stop, **call, *host);
      state_ = State::kAway;
    } else if (call.error() == Failure::kOtherPresenter) {
      tell(trouble + "it has another presenter");
      state_ = State::kTurnedAway;
      name = draw_copy_name(presenter_);
    } else {
      tell(trouble + (call.error() == Failure::kNoAddress ? "its name has not been found"
                                                          : "no answer, or a wrong passphrase"));
      state_ = State::kAway;
    }
    const Duration pause = state_ == State::kTurnedAway ? kPauseWhenTurnedAway : kRedialPause;
    if (!sleep_until(stop, monotonic_now() + pause)) return;
  }
}

}  // namespace holdfast::inline transport
