#include <gtest/gtest.h>
#include <sched.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <future>
#include <thread>

#include "transport/http/server.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
#include "transport/net/host_limits.h"

namespace holdfast {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::string_view kLast = "the end";

class SlowClients : public testing::Test {
 protected:
  void start(std::size_t file_bytes) {
    file = std::string(file_bytes, '.').append(kLast);
    server.emplace(config);
  }

  tcp::socket connect(const char* from = "127.0.0.1") {
    tcp::socket socket(io, {asio::ip::make_address(from), 0});
    socket.set_option(tcp::socket::receive_buffer_size(2048));
    socket.connect({asio::ip::address_v4::loopback(), server->port()});
    return socket;
  }

  static void ask(auto& stream, std::string_view path = "/file") {
    boost::system::error_code refused;
    asio::write(stream, asio::buffer("GET " + std::string(path) + " HTTP/1.1\r\n\r\n"), refused);
  }

  tcp::socket begin_download() {
    tcp::socket socket = connect();
    ask(socket);
    socket.wait(tcp::socket::wait_read);
    return socket;
  }

  // It takes 1,000 bytes after each pause.
  static bool gets_the_end(auto& stream, Duration pause = {}) {
    std::string got;
    for (boost::system::error_code error; !error && !got.ends_with(kLast);
         std::this_thread::sleep_for(pause)) {
      std::array<char, 1000> piece{};
      got.append(piece.data(), stream.read_some(asio::buffer(piece), error));
    }
    return got.ends_with(kLast);
  }

  bool is_served(const char* from = "127.0.0.1") {
    tcp::socket socket = connect(from);
    ask(socket, "/short");
    return gets_the_end(socket);
  }

  asio::io_context io;
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::string file;
  HttpServerConfig config{.listen = loopback_address(0), .handler = [this](const HttpRequest& request) {
                            return HttpResponse{.file = request.path() == "/file" ? file : kLast};
                          }};
  std::optional<HttpServer> server;
};

TEST_F(SlowClients, ADownloadThatMovesHasNoDeadlineAndOneThatStandsIsDropped) {
  config.stalled_seconds = 3;
  start(300'000);
  tcp::socket stopped = begin_download();
  tcp::socket slow = begin_download();
  EXPECT_TRUE(gets_the_end(slow, 20ms));
  EXPECT_FALSE(gets_the_end(stopped));
}

TEST_F(SlowClients, TheSameHoldsOverTls) {
  config.stalled_seconds = 3;
  config.identity = make_https_identity(make_self_signed_certificate());
  start(300'000);
  asio::ssl::stream<tcp::socket> stopped(connect(), tls);
  asio::ssl::stream<tcp::socket> slow(connect(), tls);
  for (auto* each : {&stopped, &slow}) {
    each->handshake(asio::ssl::stream_base::client);
    ask(*each);
  }
  EXPECT_TRUE(gets_the_end(slow, 20ms));
  EXPECT_FALSE(gets_the_end(stopped));
}

TEST_F(SlowClients, EachGetsItsOwnFileThoughAllAreReadIntoOnePlace) {
  const auto text_of = [](std::string_view path) {
    std::string text;
    while (text.size() < 600'000) text.append(path).append(std::to_string(text.size()));
    return text;
  };
  std::string place;
  config.is_for_downloads = true;
  config.identity = make_https_identity(make_self_signed_certificate());
  config.handler = [&](const HttpRequest& request) {
    const std::string text = text_of(request.path());
    const auto read = [&place, text, at = std::make_shared<std::size_t>()] {
      return std::string_view(place.assign(text, std::exchange(*at, *at + 60'000), 60'000));
    };
    return HttpResponse{.rest_size = text.size(), .read_rest = read};
  };
  start(0);
  std::map<std::string, asio::ssl::stream<tcp::socket>> streams;
  for (const char* path : {"/first", "/second"}) {
    auto& stream = streams.try_emplace(path, connect(), tls).first->second;
    stream.handshake(asio::ssl::stream_base::client);
    ask(stream, path);
    std::string head;
    asio::read_until(stream, asio::dynamic_buffer(head), "\r\n\r\n");
  }
  for (auto& [path, stream] : streams) {
    std::string body(text_of(path).size(), ' ');
    asio::read(stream, asio::buffer(body));
    EXPECT_TRUE(body == text_of(path)) << path;
  }
  server.reset();
}

TEST_F(SlowClients, WaitingForTheServersOwnLimitIsNoStall) {
  config.stalled_seconds = 1;
  start(300'000);
  server->limit_downloads(0.6);
  tcp::socket socket = begin_download();
  EXPECT_TRUE(gets_the_end(socket));
}

TEST_F(SlowClients, TheTimeForTheNextRequestBeginsOnceTheAnswerHasArrived) {
  start(12'000);
  tcp::socket socket = begin_download();
  std::this_thread::sleep_for(12s);
  ask(socket, "/short");
  std::string both;
  boost::system::error_code error;
  socket.shutdown(tcp::socket::shutdown_send, error);
  asio::read(socket, asio::dynamic_buffer(both), error);
  EXPECT_TRUE(both.ends_with("\r\n\r\n" + std::string(kLast)));
}

TEST_F(SlowClients, ALongBodyThatKeepsComingHasNoDeadline) {
  config.may_send_much = [](const HttpRequest&) { return true; };
  start(0);
  tcp::socket socket = connect();
  boost::system::error_code error;
  asio::write(socket, asio::buffer(std::string("POST / HTTP/1.1\r\nContent-Length: 130000\r\n\r\n")));
  for (int piece = 0; piece < 130; ++piece, std::this_thread::sleep_for(100ms))
    asio::write(socket, asio::buffer(std::string(1000, '.')), error);
  EXPECT_TRUE(gets_the_end(socket));
}

TEST_F(SlowClients, AtTheCapAnIdleConnectionGoesBeforeAnOlderDownload) {
  config.max_connections = 4;
  start(300'000);
  tcp::socket download = begin_download();
  std::vector<tcp::socket> idle;
  std::generate_n(std::back_inserter(idle), 20, [this] { return connect(); });
  EXPECT_TRUE(is_served());
  EXPECT_TRUE(gets_the_end(download));
}

TEST_F(SlowClients, APortThatIsFullOfDownloadsRefusesANewcomerAndSaysSo) {
  config.max_connections = 4;
  start(300'000);
  std::vector<tcp::socket> downloads;
  std::generate_n(std::back_inserter(downloads), 4, [this] { return begin_download(); });
  const std::uint64_t before = times_reached(HostLimit::kConnections);
  EXPECT_FALSE(is_served());
  EXPECT_EQ(times_reached(HostLimit::kConnections), before + 1);
  for (tcp::socket& each : downloads) EXPECT_TRUE(gets_the_end(each));
}

TEST_F(SlowClients, OneHostsDownloadsCannotShutOthersOut) {
  config.max_connections = 4;
  start(300'000);
  std::vector<tcp::socket> downloads;
  std::generate_n(std::back_inserter(downloads), 4, [this] { return begin_download(); });
  EXPECT_TRUE(is_served("127.0.0.2"));
  EXPECT_TRUE(gets_the_end(downloads.front()));
}

TEST_F(SlowClients, AtTheCapADownloadThatStandsGivesWaySooner) {
  config.max_connections = 1;
  config.stalled_seconds = 8;
  start(300'000);
  const tcp::socket stopped = begin_download();
  const Instant limit = monotonic_now() + 60s;
  std::uint64_t before = 0;
  do {
    std::this_thread::sleep_for(200ms);
    before = times_reached(HostLimit::kConnections);
  } while (!is_served() && monotonic_now() < limit);
  EXPECT_LT(monotonic_now(), limit);
  EXPECT_EQ(times_reached(HostLimit::kConnections), before + 1) << "it had its place until the newcomer came";
}

TEST_F(SlowClients, ASessionResumesAfterTheSameCertificateIsLoadedAgain) {
  const Certificate certificate = make_self_signed_certificate();
  config.identity = make_https_identity(certificate);
  start(0);
  std::unique_ptr<SSL_SESSION, void (*)(SSL_SESSION*)> session(nullptr, SSL_SESSION_free);
  const auto resumes = [&] {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    SSL_set_session(stream.native_handle(), session.get());
    stream.handshake(asio::ssl::stream_base::client);
    ask(stream);
    EXPECT_TRUE(gets_the_end(stream));
    session.reset(SSL_get1_session(stream.native_handle()));
    SSL_set_shutdown(stream.native_handle(), SSL_SENT_SHUTDOWN);
    return SSL_session_reused(stream.native_handle()) == 1;
  };
  EXPECT_FALSE(resumes());
  server->set_identity(make_https_identity(certificate));
  EXPECT_TRUE(resumes());
  server->set_identity(make_https_identity(make_self_signed_certificate()));
  EXPECT_FALSE(resumes());
}

TEST_F(SlowClients, ACrowdMayWaitInAsLongAQueueAsTheHostAllowsAndItsOverflowIsCounted) {
  std::thread([this] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    // NOLINTBEGIN(cert-env33-c): fixed commands
    ASSERT_EQ(std::system("ip link set lo up && echo 20000 >/proc/sys/net/core/somaxconn"), 0);
    start(0);
    EXPECT_EQ(std::system("ss -Hltn | grep -qw 20000"), 0);
    ASSERT_EQ(std::system("echo 1 >/proc/sys/net/core/somaxconn"), 0);
    // NOLINTEND(cert-env33-c)
    std::promise<void> entered;
    std::promise<void> released;
    config.handler = [&](const HttpRequest& request) {
      if (request.path() == "/file") {
        entered.set_value();
        released.get_future().wait();
      }
      return HttpResponse{.file = kLast};
    };
    start(0);
    const std::uint64_t before = times_reached(HostLimit::kListenQueue);
    tcp::socket first = connect();
    ask(first);
    entered.get_future().wait();
    std::vector<tcp::socket> crowd;
    for (int i = 0; i < 10; ++i)
      crowd.emplace_back(io).async_connect({asio::ip::address_v4::loopback(), server->port()}, [](auto) {});
    released.set_value();
    crowd.clear();
    EXPECT_TRUE(is_served());
    EXPECT_GT(times_reached(HostLimit::kListenQueue), before);
    server.reset();
  }).join();
}

TEST_F(SlowClients, AResetOfAConnectionThatIsGoneIsNoOverflow) {
  std::thread([this] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    ASSERT_EQ(std::system("ip link set lo up"), 0);  // NOLINT(cert-env33-c): a fixed command
    start(0);
    const std::uint64_t before = times_reached(HostLimit::kListenQueue);
    constexpr std::uint16_t kResetFlag = 0x5004;
    constexpr std::uint32_t kSumOfTheIpHeader = 2 * (0x7f00 + 1) + IPPROTO_TCP + 20;
    const std::uint32_t sum = kSumOfTheIpHeader + 1 + server->port() + kResetFlag;
    const auto checksum = static_cast<std::uint16_t>(~(sum % 0xffff));
    const std::array<std::uint16_t, 10> reset{htons(1), htons(server->port()), 0, 0, 0, 0, htons(kResetFlag),
                                              0,        htons(checksum)};
    const Descriptor raw(socket(AF_INET, SOCK_RAW, IPPROTO_TCP));
    const tcp::endpoint own(asio::ip::address_v4::loopback(), 0);
    ASSERT_EQ(sendto(raw.get(), reset.data(), sizeof reset, 0, own.data(), own.size()), sizeof reset);
    EXPECT_TRUE(is_served());
    EXPECT_EQ(times_reached(HostLimit::kListenQueue), before);
    server.reset();
  }).join();
}

}  // namespace
}  // namespace holdfast
