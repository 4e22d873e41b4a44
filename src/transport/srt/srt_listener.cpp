#include "transport/srt/srt_listener.h"

#include <fmt/format.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <system_error>
#include <utility>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/socket_address.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_latency.h"
#include "transport/srt/srt_log.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr Duration kLossPeriod = 2s;
constexpr double kNotableLossPercent = 0.5;
constexpr double kRoundTripsToComplain = 3;
constexpr std::size_t kRememberedCopies = 64;

// The options of FFmpeg's srt:// URLs that matter to a receiver. FFmpeg gives latencies in microseconds.
// `tlpktdrop` is not among them, since with it off libsrt 1.5.1 can hang at a lost packet.
struct NumberOption {
  const char* name;
  SRT_SOCKOPT option;
  int divisor = 1;
};
constexpr std::array<NumberOption, 9> kNumberOptions{{{"latency", SRTO_LATENCY, 1000},
                                                      {"tsbpddelay", SRTO_LATENCY, 1000},
                                                      {"rcvlatency", SRTO_RCVLATENCY, 1000},
                                                      {"nakreport", SRTO_NAKREPORT},
                                                      {"lossmaxttl", SRTO_LOSSMAXTTL},
                                                      {"pbkeylen", SRTO_PBKEYLEN},
                                                      {"mss", SRTO_MSS},
                                                      {"ffs", SRTO_FC},
                                                      {"rcvbuf", SRTO_RCVBUF}}};

// Returns the name of an option that is refused.
std::optional<std::string> configure(const SrtSocket& socket, const SrtUrl& url) {
  for (const auto& [name, option, divisor] : kNumberOptions) {
    const std::optional<std::string> text = url.option(name);
    if (!text) continue;
    int value = 0;
    const char* end = text->data() + text->size();
    if (std::from_chars(text->data(), end, value).ptr != end || !socket.set(option, value / divisor)) {
      return name;
    }
  }
  if (!socket.set(SRTO_PASSPHRASE, url.option("passphrase").value_or(""))) return "passphrase";
  return std::nullopt;
}

void fit_latency(SRTSOCKET call) {
  const auto latency = static_cast<int>(fitting_latency(srt_handshake_time()).count());
  srt_setsockflag(call, SRTO_RCVLATENCY, &latency, sizeof latency);
}

int latency_ms_of(SRTSOCKET id) {
  int latency = 0;
  int size = sizeof latency;
  srt_getsockflag(id, SRTO_RCVLATENCY, &latency, &size);
  return latency;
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
      : listener_(listener), socket_(std::move(caller.socket)), peer_(caller.peer), label_(caller.label) {}

  std::optional<std::size_t> read(std::span<std::uint8_t> into) override {
    if (listener_.socket_->is_ready_within(0)) {
      listener_.accept_caller();
      received_before_rival_ = packets_received();
    }
    // What is read may be older than the rival's call by SRT's latency, so it does not show who is there now.
    if (listener_.caller_ && packets_received() > received_before_rival_) listener_.turn_away_caller(label_);
    note_arrivals();
    if (monotonic_now() >= next_loss_check_) check_loss();
    if (!socket_->is_ready_within(kSrtWaitMs)) return 0;
    const int bytes =
        srt_recv(socket_->id(), reinterpret_cast<char*>(into.data()), static_cast<int>(into.size()));
    if (bytes < 0 && srt_getlasterror(nullptr) == SRT_EASYNCRCV) return 0;
    if (bytes < 0) return std::nullopt;
    return static_cast<std::size_t>(bytes);
  }

  [[nodiscard]] Instant heard_until() const override { return heard_until_; }
  [[nodiscard]] Address peer() const override { return peer_; }
  [[nodiscard]] bool is_another_waiting() const override {
    return listener_.caller_ && listener_.caller_->socket->is_connected();
  }

 private:
  // Zero once the call is broken.
  [[nodiscard]] std::int64_t packets_received() const {
    SRT_TRACEBSTATS link{};
    return srt_bstats(socket_->id(), &link, /*clear=*/0) == 0 ? link.pktRecvTotal : 0;
  }

  void note_arrivals() {
    const Instant last_counted_at = std::exchange(counted_at_, monotonic_now());
    const std::int64_t received = packets_received();
    if (received > std::exchange(received_, received)) heard_until_ = last_counted_at;
  }

  void check_loss() {
    next_loss_check_ = monotonic_now() + kLossPeriod;
    SRT_TRACEBSTATS link{};
    if (srt_bstats(socket_->id(), &link, /*clear=*/1) != 0 || link.pktRecv == 0) return;
    const double percent = 100.0 * link.pktRcvLoss / static_cast<double>(link.pktRecv);
    const auto fitting_ms = static_cast<int>(fitting_latency(from_seconds(link.msRTT / 1000)).count());
    const bool is_too_short =
        percent >= kNotableLossPercent && link.msRcvTsbPdDelay < kRoundTripsToComplain * link.msRTT;
    if (link.pktRcvDrop == 0 && !is_too_short) return;
    listener_.tell_(fmt::format(
        "has {:.1f}% packet loss at a round trip of {:.0f} ms, too much for SRT's latency of {} ms, so "
        "pictures "
        "may be damaged: add &latency={}000 to the presenter's URL, or lower the bit rate",
        percent, link.msRTT, link.msRcvTsbPdDelay, std::max(fitting_ms, 2 * link.msRcvTsbPdDelay)));
    next_loss_check_ = kNever;  // the latency is fixed for the whole call
  }

  SrtListener& listener_;
  std::shared_ptr<SrtSocket> socket_;
  Address peer_;
  std::string label_;
  std::int64_t received_before_rival_ = 0;
  std::int64_t received_ = 0;
  Instant counted_at_ = kLongAgo;
  Instant heard_until_ = kLongAgo;
  Instant next_loss_check_ = monotonic_now() + kLossPeriod;
};

tl::expected<std::unique_ptr<SrtListener>, std::string> SrtListener::open(const SrtUrl& url, Tell tell) {
  const auto address = resolve_address(url.place);
  if (!address) return tl::unexpected(address.error());
  time_srt_handshakes();
  std::unique_ptr<SrtListener> listener(new SrtListener(std::move(tell), !sets_latency(url)));
  const auto socket = listener->socket_ = std::make_shared<SrtSocket>(SRT_EPOLL_IN);
  if (const auto refused = configure(*socket, url)) return tl::unexpected("bad value for " + *refused);

  const int family = is_ipv4(*address) ? AF_INET : AF_INET6;
  if (family == AF_INET6) socket->set(SRTO_IPV6ONLY, 0);
  const SocketAddress bound = to_socket_address(*address, family);
  const auto screen = [](void* self, SRTSOCKET call, int, const sockaddr*, const char* stream_id) {
    auto& called = *static_cast<SrtListener*>(self);
    if (called.fits_latency_) fit_latency(call);
    if (!called.has_turned_away(stream_id)) return 0;
    srt_setrejectreason(call, SRT_REJX_CONFLICT);
    return -1;
  };
  srt_listen_callback(socket->id(), screen, listener.get());
  constexpr int kBacklog = 4;
  if (srt_bind(socket->id(), &bound.any, static_cast<int>(socket_address_size(family))) != 0 ||
      srt_listen(socket->id(), kBacklog) != 0) {
    return tl::unexpected(last_error());
  }
  return listener;
}

// Only a caller who knows the passphrase gets this far.
void SrtListener::accept_caller() {
  SocketAddress peer{};
  int size = sizeof peer;
  const SRTSOCKET id = srt_accept(socket_->id(), &peer.any, &size);
  if (id == SRT_INVALID_SOCK) return;
  Caller caller{std::make_shared<SrtSocket>(SRT_EPOLL_IN, id), from_socket_address(peer.any)};
  caller.label = format_ip(caller.peer);
  const std::string stream_id = stream_id_of(id);
  if (const auto presenter = presenter_of_copy(stream_id)) {
    caller.label = fmt::format("{} through {}", format_ip(*presenter), caller.label);
    caller.copy_name = stream_id;
  }
  tell_(fmt::format("is called from {}, with a latency of {} ms", caller.label, latency_ms_of(id)));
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
