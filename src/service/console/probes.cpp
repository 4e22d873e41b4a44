#include "service/console/probes.h"

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "service/access/seal.h"
#include "transport/net/clock.h"
#include "transport/net/event_loop.h"
#include "transport/net/places.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kPatience = 4s;
constexpr Duration kRetryPeriod = 500ms;

// One UDP conversation, which lasts until finish() or until patience runs out.
class Exchange {
 public:
  explicit Exchange(const Address& peer) : peer_(peer), socket_(local_address_toward(peer)) {}

  void send(ByteView packet) { socket_.send(peer_, packet); }

  void finish(const std::string& failure = "") {
    if (!result_) result_ = failure.empty() ? ProbeResult(monotonic_now() - start_) : tl::unexpected(failure);
    loop_.stop();
  }

  ProbeResult run(const std::function<void(ByteView)>& on_packet, const EventLoop::Turn& turn) {
    loop_.watch(socket_.descriptor(), [&] {
      socket_.receive([&](const Address& /*from*/, ByteView packet) { on_packet(packet); });
      socket_.flush();
    });
    loop_.run([&](Instant now) {
      if (now >= start_ + kPatience)
        finish("no answer in 4 s; is the server running, and UDP let through both ways?");
      const Instant due = turn(now);
      socket_.flush();
      return std::min(due, start_ + kPatience);
    });
    return *result_;
  }

 private:
  Address peer_;
  UdpSocket socket_;
  EventLoop loop_;
  Instant start_ = monotonic_now();
  std::optional<ProbeResult> result_;
};

class SessionProbe final : public WebTransportClientHost {
 public:
  SessionProbe(const Address& peer, const WebTransportTarget& target, bool takes_refusal)
      : takes_refusal_(takes_refusal), exchange_(peer), client_(monotonic_now(), target, *this) {}

  ProbeResult run() {
    return exchange_.run([this](ByteView packet) { client_.on_packet(monotonic_now(), packet); },
                         [this](Instant now) { return client_.poll(now); });
  }

 private:
  void send_packet(ByteView packet) override { exchange_.send(packet); }
  void on_message(Instant /*now*/, ByteView /*message*/) override {}
  void on_closed(Instant /*now*/) override {
    const bool is_answer = takes_refusal_ && client_.failure().starts_with("HTTP status 40");
    exchange_.finish(is_answer ? "" : "the session failed: " + client_.failure());
  }
  void on_opened(Instant now) override {
    exchange_.finish();
    client_.close(now);
  }

  bool takes_refusal_;
  Exchange exchange_;
  WebTransportClient client_;
};

}  // namespace

ProbeResult probe_webtransport(const WebTransportTarget& target, bool takes_refusal) {
  return resolve_address(target.contact.place).and_then([&](const Address& peer) {
    return probe_webtransport(target, peer, takes_refusal);
  });
}

ProbeResult probe_webtransport(const WebTransportTarget& target, const Address& peer, bool takes_refusal) {
  return SessionProbe(peer, target, takes_refusal).run();
}

ProbeResult probe_fleet_port(const HostPort& place, const std::string& fleet_secret) {
  return resolve_address(place).and_then([&](const Address& peer) {
    Exchange exchange(peer);
    Seal seal(fleet_secret);
    return exchange.run(
        [&](ByteView packet) {
          exchange.finish(seal.open(packet) ? "" : "it answers, but has another fleet.secret");
        },
        [&](Instant now) {
          exchange.send(seal.seal(std::nullopt, kFleetProbe, {}));
          return now + kRetryPeriod;
        });
  });
}

ProbeResult probe_srt(const HostPort& place) {
  // An induction request (draft-sharabayko-srt, section 4.3.1.1), for which a listener keeps no state.
  constexpr std::array<std::uint32_t, 16> kWords{0x8000'0000, 0, 0, 0, 4, 2, 1, 1500, 8192, 1, 1};
  Bytes request;
  for (const std::uint32_t word : kWords) {
    for (const int shift : {24, 16, 8, 0}) request.push_back(static_cast<std::uint8_t>(word >> shift));
  }
  return resolve_address(place).and_then([&](const Address& peer) {
    Exchange exchange(peer);
    return exchange.run([&](ByteView /*packet*/) { exchange.finish(); },
                        [&](Instant now) {
                          exchange.send(request);
                          return now + kRetryPeriod;
                        });
  });
}

ProbeResult probe_tcp(const HostPort& place) {
  return resolve_address(place).and_then([](const Address& peer) {
    const Instant began_at = monotonic_now();
    ProbeResult result = tl::unexpected(std::string("no answer; a firewall may drop it"));
    boost::asio::io_context context;
    boost::asio::ip::tcp::socket socket(context);
    socket.async_connect(
        {boost::asio::ip::make_address(format_ip(peer)), peer.port}, [&](boost::system::error_code error) {
          result = error ? ProbeResult(tl::unexpected(error.message())) : monotonic_now() - began_at;
        });
    context.run_for(kPatience);
    return result;
  });
}

}  // namespace holdfast::inline service
