#include "transport/srt/srt_call.h"

#include <fmt/format.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <thread>
#include <utility>

#include "transport/net/clock.h"
#include "transport/srt/srt_latency.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr Duration kTailPollPeriod = 5ms;
constexpr Duration kTailSlack = 100ms;
constexpr Duration kLossPeriod = 2s;
constexpr double kNotableLossPercent = 0.5;
constexpr double kRoundTripsToComplain = 3;

// The options of FFmpeg's srt:// URLs that matter to a receiver. FFmpeg gives latencies in microseconds.
// `tlpktdrop` is not among them, since with it off libsrt 1.5.1 can hang at a lost packet.
struct NumberOption {
  const char* name;
  SRT_SOCKOPT option;
  int divisor = 1;
};
constexpr std::array<NumberOption, 11> kNumberOptions{{{"latency", SRTO_LATENCY, 1000},
                                                       {"tsbpddelay", SRTO_LATENCY, 1000},
                                                       {"rcvlatency", SRTO_RCVLATENCY, 1000},
                                                       {"peerlatency", SRTO_PEERLATENCY, 1000},
                                                       {"connect_timeout", SRTO_CONNTIMEO},
                                                       {"nakreport", SRTO_NAKREPORT},
                                                       {"lossmaxttl", SRTO_LOSSMAXTTL},
                                                       {"pbkeylen", SRTO_PBKEYLEN},
                                                       {"mss", SRTO_MSS},
                                                       {"ffs", SRTO_FC},
                                                       {"rcvbuf", SRTO_RCVBUF}}};

}  // namespace

std::optional<std::string> configure_receiver(const SrtSocket& socket, const SrtUrl& url) {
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

tl::expected<std::unique_ptr<SrtCall>, std::string> SrtCall::dial(const SrtUrl& url, Tell tell,
                                                                  const std::stop_token& stop) {
  const auto address = resolve_address(url.place);
  if (!address) return tl::unexpected(address.error());
  auto socket = std::make_shared<SrtSocket>(SRT_EPOLL_OUT);
  if (const auto refused = configure_receiver(*socket, url))
    return tl::unexpected("bad value for " + *refused);
  const std::string stream_id = url.option("streamid").value_or(url.option("srt_streamid").value_or(""));
  if (!socket->set(SRTO_STREAMID, stream_id)) return tl::unexpected<std::string>("bad value for streamid");
  if (url.option("enforced_encryption") == "0") socket->set(SRTO_ENFORCEDENCRYPTION, 0);
  if (!socket->connect(*address, stop)) {
    const int reason = srt_getrejectreason(socket->id());
    if (reason == SRT_REJ_PEER || reason == SRT_REJX_NOTFOUND || reason == SRT_REJX_FALLBACK)
      return tl::unexpected<std::string>(kSrtCallRefused);
    return tl::unexpected<std::string>(
        "no answer, or a wrong passphrase (to wait for a sender, add mode=listener)");
  }
  socket->be_ready_on(SRT_EPOLL_IN);
  return std::make_unique<SrtCall>(std::move(socket), *address, std::move(tell));
}

SrtCall::SrtCall(std::shared_ptr<SrtSocket> socket, const Address& peer, Tell tell, const CallKind& kind)
    : socket_(std::move(socket)),
      peer_(peer),
      tell_(std::move(tell)),
      kind_(kind),
      next_loss_check_(monotonic_now() + kLossPeriod) {}

Duration SrtCall::latency() const {
  return kind_.is_page() ? 0ms : std::chrono::milliseconds(socket_->get(SRTO_RCVLATENCY));
}

std::optional<std::size_t> SrtCall::read(std::span<std::uint8_t> into) {
  note_arrivals();
  if (monotonic_now() >= next_loss_check_) check_loss();
  if (!socket_->is_ready_within(kSrtWaitMs)) return 0;
  const int bytes =
      srt_recv(socket_->id(), reinterpret_cast<char*>(into.data()), static_cast<int>(into.size()));
  if (bytes < 0 && srt_getlasterror(nullptr) == SRT_EASYNCRCV) return 0;
  if (bytes > 0 && is_copy() && std::ranges::equal(into.first(static_cast<std::size_t>(bytes)), goodbye())) {
    has_read_goodbye_ = true;
    return 0;
  }
  if (bytes >= 0) return static_cast<std::size_t>(bytes);
  // What came before the call's end is still held for its time. A lost packet would hold the rest for ever.
  over_at_ = std::min(over_at_, monotonic_now());
  const std::chrono::milliseconds latency(socket_->get(SRTO_RCVLATENCY));
  if (socket_->get(SRTO_RCVDATA) == 0 || monotonic_now() > over_at_ + latency + kTailSlack)
    return std::nullopt;
  std::this_thread::sleep_for(kTailPollPeriod);
  return 0;
}

// libsrt does not tell why a call ended. A sender that gives up closes it too, also during a stall.
std::optional<bool> SrtCall::has_hung_up() const {
  if (over_at_ == kNever) return std::nullopt;
  if (is_copy()) return has_read_goodbye_;
  const Instant lately = over_at_ - kSilenceOfABreak;
  return (socket_->echo ? socket_->echo->load() : heard_until_) > lately && woken_at_ < lately;
}

const Bytes& SrtCall::goodbye() {
  static const Bytes packet = [] {
    const std::string text = "\x47\x1f\xff\x10" + fmt::format("{:184}", "goodbye");
    return Bytes(text.begin(), text.end());
  }();
  return packet;
}

std::int64_t SrtCall::packets_received() const {
  SRT_TRACEBSTATS link{};
  return srt_bstats(socket_->id(), &link, /*clear=*/0) == 0 ? link.pktRecvTotal : 0;
}

void SrtCall::note_arrivals() {
  const Instant last_counted_at = std::exchange(counted_at_, monotonic_now());
  if (last_counted_at != kLongAgo && counted_at_ - last_counted_at > kSilenceOfABreak)
    woken_at_ = counted_at_;
  const std::int64_t received = packets_received();
  if (received > std::exchange(received_, received)) heard_until_ = last_counted_at;
}

void SrtCall::check_loss() {
  next_loss_check_ = monotonic_now() + kLossPeriod;
  SRT_TRACEBSTATS link{};
  if (srt_bstats(socket_->id(), &link, /*clear=*/1) != 0 || link.pktRecv == 0) return;
  const double percent = 100.0 * link.pktRcvLoss / static_cast<double>(link.pktRecv);
  const auto fitting_ms = static_cast<int>(fitting_latency(from_seconds(link.msRTT / 1000)).count());
  const bool is_too_short =
      percent >= kNotableLossPercent && link.msRcvTsbPdDelay < kRoundTripsToComplain * link.msRTT;
  if (link.pktRcvDrop == 0 && !is_too_short) return;
  tell_(fmt::format(
      "has {:.1f}% packet loss at a round trip of {:.0f} ms, too much for SRT's latency of {} ms, so "
      "pictures "
      "may be damaged: add &latency={}000 to the presenter's URL, or lower the bit rate",
      percent, link.msRTT, link.msRcvTsbPdDelay, std::max(fitting_ms, 2 * link.msRcvTsbPdDelay)));
  next_loss_check_ = kNever;  // the latency is fixed for the whole call
}

}  // namespace holdfast::inline transport
