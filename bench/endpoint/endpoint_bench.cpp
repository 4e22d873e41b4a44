// What the transport alone costs a relay: one endpoint sends each viewer a burst of pieces 30 times a second,
// over loopback, and each answers with feedback. The viewers run in other processes, and drop some packets.

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <list>

#include "core/base/random.h"
#include "core/base/terms.h"
#include "transport/endpoint/quic_endpoint.h"
#include "transport/net/clock.h"
#include "transport/quic/webtransport_client.h"

namespace holdfast {
namespace {

constexpr Duration kFramePeriod = 33333us;
constexpr Duration kTick = 1ms;
constexpr std::uint8_t kLastPiece = 1;

struct Options {
  std::size_t viewers = 1000;
  std::size_t pieces = 8;
  std::size_t processes = 4;
  double loss = 0.02;
  int seconds = 5;
};

class BenchViewer final : WebTransportClientHost {
 public:
  BenchViewer(EventLoop& loop, const Contact& contact, double loss, Random random)
      : server_(loopback_address(contact.place.port)),
        client_(monotonic_now(), {.contact = contact}, *this),
        random_(random) {
    loop.watch(socket_.descriptor(), [this, loss] {
      const Instant now = monotonic_now();
      socket_.receive([&](const Address&, ByteView packet) {
        if (random_.unit() >= loss) client_.on_packet(now, packet);
        poll(now);
      });
    });
  }

  void poll(Instant now) {
    client_.poll(now);
    socket_.flush();
  }

 private:
  void send_packet(ByteView packet) override { socket_.send(server_, packet); }
  void on_opened(Instant /*now*/) override {}
  void on_closed(Instant /*now*/) override {}
  void on_message(Instant now, ByteView message) override {
    if (message[0] == kLastPiece) client_.send(now, message.first(40));
  }

  Address server_;
  UdpSocket socket_{loopback_address(0)};
  WebTransportClient client_;
  Random random_;
};

[[noreturn]] void run_viewers(const Contact& contact, std::size_t count, double loss, Random random) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  EventLoop loop;
  // On loopback the sender pays for waking the receiver, which a real relay does not.
  loop.set_round_spacing(2 * kTick);
  std::list<BenchViewer> viewers;
  Instant next_tick = monotonic_now();
  loop.run([&](Instant now) {
    if (now < next_tick) return next_tick;
    if (viewers.size() < count) viewers.emplace_back(loop, contact, loss, random.fork(viewers.size()));
    for (BenchViewer& viewer : viewers) viewer.poll(now);
    return next_tick = now + kTick;
  });
  _exit(0);
}

struct Sample {
  Instant at;
  double cpu_seconds = 0;
  double peak_kilobytes = 0;
  Duration idle{};
  UdpCounters udp;
};

class BenchRelay final : SessionListener {
 public:
  explicit BenchRelay(const Certificate& certificate)
      : endpoint_(loop_, UdpSocket(loopback_address(0)), certificate, *this) {}

  [[nodiscard]] std::uint16_t port() const { return endpoint_.local_address().port; }
  [[nodiscard]] std::size_t viewers() const { return viewers_.size(); }

  Sample sample() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return {.at = monotonic_now(),
            .cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
            .peak_kilobytes = static_cast<double>(usage.ru_maxrss),
            .idle = loop_.idle_time(),
            .udp = endpoint_.udp_counters()};
  }

  // Viewers' frames are spread over the period, as their round trips spread them.
  void stream(std::size_t pieces, Duration span) {
    const Instant start = monotonic_now();
    std::size_t bursts = 0;
    loop_.run([&](Instant now) {
      const std::size_t due = viewers_.size() * (now - start) / kFramePeriod;
      for (; bursts < due && pieces > 0; ++bursts) send_frame(viewers_[bursts % viewers_.size()], pieces);
      if (now >= start + span) loop_.stop();
      return std::min(now + kTick, endpoint_.flush(now));
    });
  }

 private:
  void send_frame(ConnectionId viewer, std::size_t pieces) {
    for (std::size_t left = pieces; left > 0; --left) {
      const std::array<std::uint8_t, kHeadBytes> head = {left == 1 ? kLastPiece : std::uint8_t{0}};
      endpoint_.send(viewer, head, body_);
    }
  }

  int authorise(ConnectionId, const Address&, std::string_view, std::string_view) override {
    return kStatusOk;
  }
  void on_opened(Instant /*now*/, ConnectionId connection) override { viewers_.push_back(connection); }
  void on_message(Instant /*now*/, ConnectionId /*connection*/, ByteView /*message*/) override {}
  void on_closed(Instant /*now*/, ConnectionId connection) override { std::erase(viewers_, connection); }

  static constexpr std::size_t kHeadBytes = 40;

  EventLoop loop_;
  QuicEndpoint endpoint_;
  std::vector<ConnectionId> viewers_;
  Bytes body_ = Bytes(kMaxMessageBytes - kHeadBytes, 1);
};

void report(double viewers, const Sample& idle, const Sample& joined, const Sample& first,
            const Sample& last) {
  const double cpu = last.cpu_seconds - first.cpu_seconds;
  const double cores = cpu / to_seconds(last.at - first.at);
  const auto gained = [&](std::uint64_t UdpCounters::* counter) {
    return static_cast<double>(last.udp.*counter - first.udp.*counter);
  };
  const double packets = gained(&UdpCounters::sent_packets);
  std::printf("%.0f viewers, %.0f us a join, %.0f kB a viewer\n", viewers,
              1e6 * (joined.cpu_seconds - idle.cpu_seconds) / viewers,
              (last.peak_kilobytes - idle.peak_kilobytes) / viewers);
  std::printf("%.2f packets a batch, %.2f received for each sent, %.0f ns a packet sent\n",
              packets / gained(&UdpCounters::sent_batches), gained(&UdpCounters::received_packets) / packets,
              1e9 * cpu / packets);
  std::printf("the thread works %.3f of the time\n",
              1 - to_seconds(last.idle - first.idle) / to_seconds(last.at - first.at));
  std::printf("%.3f cores, %.0f viewers a core, %.2f Gbit/s a core\n", cores, viewers / cores,
              gained(&UdpCounters::sent_bytes) * 8e-9 / cpu);
}

void run(const Options& options) {
  const Certificate certificate = make_self_signed_certificate();
  BenchRelay relay(certificate);
  const Contact contact{.place = {.host = "127.0.0.1", .port = relay.port()}, .hashes = {certificate.hash}};
  for (std::size_t i = 0; i < options.processes; ++i) {
    const std::size_t share = (options.viewers + i) / options.processes;
    if (fork() == 0) run_viewers(contact, share, options.loss, Random(i));
  }
  const Sample idle = relay.sample();
  while (relay.viewers() < options.viewers && monotonic_now() < idle.at + 30s) relay.stream(0, 100ms);
  const Sample joined = relay.sample();
  relay.stream(options.pieces, 1s);
  const Sample first = relay.sample();
  relay.stream(options.pieces, std::chrono::seconds(options.seconds));
  report(static_cast<double>(relay.viewers()), idle, joined, first, relay.sample());
}

}  // namespace
}  // namespace holdfast

int main(int argc, char** argv) try {
  holdfast::Options options;
  CLI::App app("Measures what WebTransport costs a relay");
  app.option_defaults()->always_capture_default();
  app.add_option("--viewers", options.viewers)->check(CLI::PositiveNumber);
  app.add_option("--pieces", options.pieces, "Of 1,180 bytes, in each frame")->check(CLI::PositiveNumber);
  app.add_option("--processes", options.processes, "That run the viewers")->check(CLI::PositiveNumber);
  app.add_option("--loss", options.loss, "Toward the viewers")->check(CLI::Range(0.0, 0.5));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  holdfast::run(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
