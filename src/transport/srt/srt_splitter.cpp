#include "transport/srt/srt_splitter.h"

#include <fmt/format.h>
#include <srt/srt.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <utility>

#include "core/base/bytes.h"
#include "transport/net/clock.h"
#include "transport/net/socket_address.h"
#include "transport/net/wait.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr Duration kRedialPause = 200ms;
// Enough that an encoder which answers at once gets the presenter's first key frame.
constexpr Duration kLongestWait = 500ms;

// One call's way to one encoder. An encoder that is slow or away holds up no other.
class EncoderCopy {
 public:
  EncoderCopy(const SrtUrl& url, const SrtListener::Tell& tell) : url_(url), tell_(tell) {}

  void put(ByteView bytes) {
    const Instant now = monotonic_now();
    const std::scoped_lock lock(mutex_);
    while (!waiting_.empty() && now - waiting_.front().first > kLongestWait) waiting_.pop_front();
    waiting_.emplace_back(now, Bytes(bytes.begin(), bytes.end()));
    changed_.notify_one();
  }

 private:
  std::optional<Bytes> take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !waiting_.empty(); })) return std::nullopt;
    Bytes bytes = std::move(waiting_.front().second);
    waiting_.pop_front();
    return bytes;
  }

  // Null if the encoder does not answer, or if told to stop.
  [[nodiscard]] std::unique_ptr<SrtSocket> dial(const std::stop_token& stop) const {
    const auto address = resolve_address(url_.place);
    if (!address) return nullptr;
    auto call = std::make_unique<SrtSocket>(SRT_EPOLL_OUT);
    const int family = is_ipv4(*address) ? AF_INET : AF_INET6;
    const SocketAddress peer = to_socket_address(*address, family);
    if (!call->set(SRTO_PAYLOADSIZE, SRT_LIVE_MAX_PLSIZE) ||
        !call->set_passphrase(url_.option("passphrase").value_or("")) ||
        srt_connect(call->id(), &peer.any, static_cast<int>(socket_address_size(family))) == SRT_ERROR) {
      return nullptr;
    }
    while (!stop.stop_requested() && !call->is_ready_within(kSrtWaitMs)) {
    }
    return srt_getsockstate(call->id()) == SRTS_CONNECTED ? std::move(call) : nullptr;
  }

  void run(const std::stop_token& stop) {
    std::optional<bool> was_reached;
    do {
      const std::unique_ptr<SrtSocket> call = dial(stop);
      if (!stop.stop_requested() && std::exchange(was_reached, call != nullptr) != (call != nullptr)) {
        tell_(call != nullptr ? "is copied to " + url_.label
                              : "cannot be copied to " + url_.label + ": no answer, or a wrong passphrase");
      }
      while (call != nullptr) {
        const std::optional<Bytes> bytes = take(stop);
        if (!bytes || srt_send(call->id(), reinterpret_cast<const char*>(bytes->data()),
                               static_cast<int>(bytes->size())) == SRT_ERROR)
          break;
      }
    } while (sleep_until(stop, monotonic_now() + kRedialPause));
  }

  const SrtUrl& url_;
  const SrtListener::Tell& tell_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::pair<Instant, Bytes>> waiting_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

tl::expected<SrtUrl, std::string> parse_listener(const std::string& input, const std::string& passphrase) {
  const auto refusal = tl::unexpected<std::string>("it must be an SRT listener, such as srt://0.0.0.0:9000");
  if (!input.starts_with(kSrtScheme)) return refusal;
  auto url = parse_srt_url(input, passphrase);
  if (url && !url->listens) return refusal;
  return url;
}

SrtUrl caller_of(const SrtUrl& listener, const std::string& host) {
  const HostPort place{host, listener.place.port};
  return {.place = place,
          .options = {{"passphrase", listener.option("passphrase").value_or("")}},
          .label = std::string(kSrtScheme) + format_host_port(place)};
}

}  // namespace

tl::expected<std::unique_ptr<SrtSplitter>, std::string> SrtSplitter::open(
    const std::string& input, const std::vector<CopyTarget>& targets, const SrtListener::Tell& tell) {
  std::vector<SrtUrl> copies;
  for (const CopyTarget& target : targets) {
    const auto listener = parse_listener(target.input, target.passphrase);
    if (!listener) {
      return tl::unexpected(fmt::format("it is copied to the input that the file gives encoder {}: {}",
                                        copies.size() + 1, listener.error()));
    }
    copies.push_back(caller_of(*listener, target.host));
  }
  const auto place = parse_listener(input, copies.at(0).option("passphrase").value_or(""));
  if (!place) return tl::unexpected(place.error());
  const auto tell_of_input = [tell, label = place->label](const std::string& news) {
    tell("input " + label + " " + news);
  };
  auto listener = SrtListener::open(*place, tell_of_input);
  if (!listener) return tl::unexpected(place->label + ": " + listener.error());
  return std::unique_ptr<SrtSplitter>(
      new SrtSplitter(*std::move(listener), std::move(copies), tell_of_input));
}

SrtSplitter::SrtSplitter(std::unique_ptr<SrtListener> listener, std::vector<SrtUrl> copies,
                         SrtListener::Tell tell)
    : listener_(std::move(listener)),
      copies_(std::move(copies)),
      tell_(std::move(tell)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

// The encoders are called afresh for each presenter, so they see just what a direct call would show them.
void SrtSplitter::run(const std::stop_token& stop) {
  while (const std::unique_ptr<SrtCall> call = listener_->answer(stop)) {
    std::list<EncoderCopy> copies;
    for (const SrtUrl& url : copies_) copies.emplace_back(url, tell_);
    std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message{};
    for (std::optional<std::size_t> bytes = 0; bytes && !stop.stop_requested(); bytes = call->read(message)) {
      if (*bytes == 0) continue;
      for (EncoderCopy& copy : copies) copy.put(ByteView(message).first(*bytes));
    }
    tell_("has dropped");
  }
}

}  // namespace holdfast::inline transport
