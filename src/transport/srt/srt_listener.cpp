#include "transport/srt/srt_listener.h"

#include <fmt/format.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

#include "transport/net/addresses.h"
#include "transport/net/socket_address.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_latency.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kRememberedCopies = 64;

void set_latency(SRTSOCKET call, std::chrono::milliseconds latency) {
  const auto milliseconds = static_cast<int>(latency.count());
  srt_setsockflag(call, SRTO_RCVLATENCY, &milliseconds, sizeof milliseconds);
}

std::uint32_t alias_of(const sockaddr& peer) {
  return ntohl(reinterpret_cast<const sockaddr_in&>(peer).sin_addr.s_addr);
}

std::string last_error() {
  int system_error = 0;
  srt_getlasterror(&system_error);
  return system_error != 0 ? std::generic_category().message(system_error) : srt_getlasterror_str();
}

std::string stream_id_of(SRTSOCKET id) {
  constexpr int kLongestStreamId = 512;
  std::array<char, kLongestStreamId + 1> text{};
  int size = kLongestStreamId;
  srt_getsockflag(id, SRTO_STREAMID, text.data(), &size);
  return text.data();
}

}  // namespace

class SrtListener::Call final : public SrtCall {
 public:
  Call(SrtListener& listener, Caller caller)
      : SrtCall(std::move(caller.socket), caller.peer, listener.tell_),
        listener_(listener),
        label_(caller.label) {}

  std::optional<std::size_t> read(std::span<std::uint8_t> into) override {
    if (listener_.socket_->is_ready_within(0)) {
      listener_.accept_caller();
      received_before_rival_ = packets_received();
    }
    // What is read may be older than the rival's call by SRT's latency, so it does not show who is there now.
    if (listener_.caller_ && packets_received() > received_before_rival_) listener_.turn_away_caller(label_);
    return SrtCall::read(into);
  }

  [[nodiscard]] bool is_another_waiting() const override {
    return listener_.caller_ && listener_.caller_->socket->is_connected();
  }

 private:
  SrtListener& listener_;
  std::string label_;
  std::int64_t received_before_rival_ = 0;
};

tl::expected<std::unique_ptr<SrtListener>, std::string> SrtListener::open(const SrtUrl& url, Tell tell) {
  const auto address = resolve_address(url.place);
  if (!address) return tl::unexpected(address.error());
  std::unique_ptr<SrtListener> listener(
      new SrtListener(std::move(tell), !sets_latency(url), url.is_one_of_a_pair));
  const auto socket = listener->socket_ = std::make_shared<SrtSocket>(SRT_EPOLL_IN);
  if (const auto refused = configure_receiver(*socket, url))
    return tl::unexpected("bad value for " + *refused);

  const auto screen = [](void* self, SRTSOCKET call, int, const sockaddr* peer, const char* stream_id) {
    auto& called = *static_cast<SrtListener*>(self);
    // A relay's copies must reach both encoders at the same time.
    if (called.fits_latency_ && !presenter_of_copy(stream_id)) {
      const Duration round_trip = called.door_->caller(alias_of(*peer)).handshake;
      set_latency(call, called.is_one_of_a_pair_ ? kLatencyOfAPair : fitting_latency(round_trip));
    }
    if (!called.has_turned_away(stream_id)) return 0;
    srt_setrejectreason(call, SRT_REJX_CONFLICT);
    return -1;
  };
  srt_listen_callback(socket->id(), screen, listener.get());
  SocketAddress inner{.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}}};
  int size = sizeof inner.v4;
  if (srt_bind(socket->id(), &inner.any, size) != 0 || srt_getsockname(socket->id(), &inner.any, &size) != 0)
    return tl::unexpected(last_error());
  try {
    listener->door_.emplace(*address, ntohs(inner.v4.sin_port));
  } catch (const std::system_error& error) {
    return tl::unexpected(error.code().message());
  }
  constexpr int kBacklog = 4;
  if (srt_listen(socket->id(), kBacklog) != 0) return tl::unexpected(last_error());
  return listener;
}

// Only a caller who knows the passphrase gets this far.
void SrtListener::accept_caller() {
  SocketAddress peer{};
  int size = sizeof peer;
  const SRTSOCKET id = srt_accept(socket_->id(), &peer.any, &size);
  if (id == SRT_INVALID_SOCK) return;
  Caller caller{std::make_shared<SrtSocket>(SRT_EPOLL_IN, id), door_->caller(alias_of(peer.any)).address};
  caller.label = format_ip(caller.peer);
  const std::string stream_id = stream_id_of(id);
  if (const auto presenter = presenter_of_copy(stream_id)) {
    caller.label = fmt::format("{} through {}", format_ip(*presenter), caller.label);
    caller.copy_name = stream_id;
  }
  tell_(fmt::format("is called from {}, with a latency of {} ms", caller.label,
                    caller.socket->get(SRTO_RCVLATENCY)));
  caller_ = std::move(caller);
}

// A relay cannot tell being hung up on from an encoder's restart, so it dials again, and is then told why.
void SrtListener::turn_away_caller(const std::string& present) {
  tell_(fmt::format("turned away a second presenter, at {}: the one at {} is still sending", caller_->label,
                    present));
  if (!caller_->copy_name.empty()) {
    const std::scoped_lock lock(mutex_);
    if (turned_away_.size() == kRememberedCopies) turned_away_.pop_front();
    turned_away_.push_back(caller_->copy_name);
  }
  caller_.reset();
}

bool SrtListener::has_turned_away(const char* copy_name) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::find(turned_away_, copy_name) != turned_away_.end();
}

std::unique_ptr<SrtCall> SrtListener::answer(const std::stop_token& stop) {
  while (!caller_) {
    if (stop.stop_requested()) return nullptr;
    if (socket_->is_ready_within(kSrtWaitMs)) accept_caller();
  }
  return std::make_unique<Call>(*this, *std::exchange(caller_, std::nullopt));
}

}  // namespace holdfast::inline transport
