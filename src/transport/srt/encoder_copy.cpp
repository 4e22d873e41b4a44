#include "transport/srt/encoder_copy.h"

#include <srt/access_control.h>
#include <srt/srt.h>

#include <array>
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
constexpr Duration kLongestWaitForAnAck = 500ms;

class AckWatch {
 public:
  // To be asked as each message is sent.
  bool are_overdue(const SrtSocket& call) {
    const Instant now = monotonic_now();
    if (now < next_look_at_) return false;
    next_look_at_ = now + kLongestWaitForAnAck;
    SRT_TRACEBSTATS link{};
    srt_bstats(call.id(), &link, /*clear=*/0);
    lost_ = link.pktSndLossTotal + link.pktSndDropTotal;
    return std::exchange(acks_, link.pktRecvACKTotal) == link.pktRecvACKTotal;
  }
  // SRT does not tell whether what it sent again came in time.
  bool take_loss() { return std::exchange(told_lost_, lost_) != lost_; }

 private:
  int acks_ = -1;
  int lost_ = 0;
  int told_lost_ = 0;
  Instant next_look_at_ = kLongAgo;
};

}  // namespace

void EncoderCopy::aim_at(const std::optional<EncoderInlet>& inlet, bool is_late) {
  const std::scoped_lock lock(mutex_);
  if (!inlet && !inlet_) return;
  if (!inlet_) state_ = State::kAway;
  inlet_ = inlet;
  has_gap_ = is_late;
  waiting_.clear();
  changed_.notify_one();
}

std::optional<EncoderInlet> EncoderCopy::inlet() const {
  const std::scoped_lock lock(mutex_);
  return inlet_;
}

bool EncoderCopy::is_aimed_at(const Address& address) const {
  const std::scoped_lock lock(mutex_);
  return inlet_ && inlet_->address == address;
}

void EncoderCopy::put(ByteView bytes, Duration kept_for) {
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  if (!inlet_) return;
  // A long opening takes a moment to be sent.
  const bool is_taken = state_ == State::kTaken;
  while (!waiting_.empty() &&
         (is_taken ? now - std::max(waiting_.front().first, taken_at_.load()) > kLongestWait
                   : now - waiting_.front().first >= kept_for)) {
    waiting_.pop_front();
    has_gap_ = true;
  }
  waiting_.emplace_back(now, Bytes(bytes.begin(), bytes.end()));
  changed_.notify_one();
}

Bytes EncoderCopy::take_reply() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reply_, {});
}

void EncoderCopy::keep_replies(const SrtSocket& call) {
  std::array<char, kLargestSrtMessage> message{};
  for (int bytes = 0; (bytes = srt_recv(call.id(), message.data(), message.size())) > 0;) {
    const std::scoped_lock lock(mutex_);
    reply_.assign(message.begin(), message.begin() + bytes);
  }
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

// Gives where they are to go, or nothing if it is told to stop.
std::optional<EncoderInlet> EncoderCopy::await_bytes(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const bool has_bytes = changed_.wait(lock, stop, [this] {
    if (!inlet_) state_ = State::kIdle;
    return !waiting_.empty();
  });
  return has_bytes ? inlet_ : std::nullopt;
}

// Null if libsrt refuses an option.
std::unique_ptr<SrtSocket> EncoderCopy::make_socket(const std::string& name,
                                                    const EncoderInlet& inlet) const {
  auto call = std::make_unique<SrtSocket>(SRT_EPOLL_OUT);
  if (call_.kind.is_page()) deliver_all_at_once(call->id());
  const bool is_set = call->set(SRTO_PAYLOADSIZE, SRT_LIVE_MAX_PLSIZE) &&
                      call->set(SRTO_CONNTIMEO, static_cast<int>(kLongestCopyDial / 1ms)) &&
                      call->set(SRTO_STREAMID, with_start(name, start_())) &&
                      call->set(SRTO_PASSPHRASE, inlet.passphrase);
  return is_set ? std::move(call) : nullptr;
}

tl::expected<std::unique_ptr<SrtSocket>, EncoderCopy::Failure> EncoderCopy::dial(const std::stop_token& stop,
                                                                                 const std::string& name,
                                                                                 const EncoderInlet& inlet) {
  if (inlet.address == Address{}) return tl::unexpected(Failure::kNoAddress);
  std::unique_ptr<SrtSocket> call = make_socket(name, inlet);
  if (!call) return tl::unexpected(Failure::kNoAnswer);
  if (call->connect(inlet.address, stop)) return call;
  const int reason = srt_getrejectreason(call->id());
  if (reason == SRT_REJX_OVERLOAD) return tl::unexpected(Failure::kBusy);
  return tl::unexpected(reason == SRT_REJX_CONFLICT ? Failure::kOtherPresenter : Failure::kNoAnswer);
}

// The host that an encoder has been moved from may go on answering. One that falls silent is dialled again
// beside the call, which libsrt would keep for 5 s. It refuses that if it still has the call.
void EncoderCopy::send_until_it_ends(const std::stop_token& stop, std::unique_ptr<SrtSocket> call,
                                     const std::string& name, const EncoderInlet& inlet) {
  std::unique_ptr<SrtSocket> second;
  AckWatch acks;
  while (!stop.stop_requested() && call->is_connected() && is_aimed_at(inlet.address)) {
    const std::optional<Bytes> bytes = take(stop);
    if (!bytes) continue;
    if (second && second->is_ready_within(0)) {
      if (second->is_connected()) {
        call.swap(second);
        has_gap_ = true;
      }
      second.reset();
      acks = {};
    } else if (!second && acks.are_overdue(*call)) {
      second = make_socket(name, inlet);
      if (!second || !second->begin_connecting(inlet.address)) return;
    }
    if (acks.take_loss()) has_gap_ = true;
    if (!call->send(*bytes)) return;
    if (call_.kind.is_page()) keep_replies(*call);
  }
  if (!says_goodbye_ || !call->send(SrtCall::goodbye())) return;
  // Closing drops what has not been acknowledged.
  const Instant latest = monotonic_now() + kLongestWaitForAnAck;
  while (call->get(SRTO_SNDDATA) > 0 && monotonic_now() < latest) std::this_thread::sleep_for(1ms);
}

// It dials only with bytes to send. So a silent presenter keeps no encoder waiting, and the last call of one
// who has started again has had SRT's latency to drain from another relay.
void EncoderCopy::run(const std::stop_token& stop) {
  std::string name = draw_copy_name(call_.presenter, call_.copier, call_.kind);
  std::string last_news;
  const auto tell = [&](const std::string& news) {
    if (!stop.stop_requested() && std::exchange(last_news, news) != news) call_.tell(news);
  };
  while (const std::optional<EncoderInlet> inlet = await_bytes(stop)) {
    const std::string trouble = "cannot be copied to " + inlet->label + ": ";
    auto call = dial(stop, name, *inlet);
    if (call) {
      tell("is copied to " + inlet->label);
      taken_at_ = monotonic_now();
      state_ = State::kTaken;
      send_until_it_ends(stop, *std::move(call), name, *inlet);
      state_ = State::kAway;
      has_gap_ = true;
    } else if (call.error() == Failure::kOtherPresenter) {
      tell(trouble + "it has another presenter");
      state_ = State::kTurnedAway;
      name = draw_copy_name(call_.presenter, call_.copier, call_.kind);
    } else if (call.error() == Failure::kBusy) {
      state_ = State::kAway;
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
