#include "transport/http/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <future>
#include <map>
#include <semaphore>
#include <thread>

#include "core/base/terms.h"
#include "core/base/time.h"
#include "kits/known_kit/known_issue.h"
#include "transport/net/addresses.h"
#include "transport/net/certificate.h"
#include "transport/net/clock.h"
#include "transport/net/host_limits.h"

namespace holdfast {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using WebSocket = boost::beast::websocket::stream<tcp::socket, false>;

constexpr std::string_view kLastRequest = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

// Takes one session.
struct Listener : WebSocketListener {
  HttpResponse on_upgrade(ConnectionId /*connection*/, const HttpRequest& request) override {
    return {.status = request.path() == "/watch" ? 200 : 403};
  }
  void on_opened(ConnectionId connection) override { opened.set_value(connection); }
  void on_message(ConnectionId /*connection*/, ByteView message) override {
    heard.emplace_back(message.begin(), message.end());
  }
  void on_closed(ConnectionId /*connection*/) override { closed.set_value(); }

  std::promise<ConnectionId> opened;
  std::promise<void> closed;
  std::vector<Bytes> heard;  // to be read once closed
};

std::string_view large_file() {
  static const std::string file = [] {
    std::string numbers;
    while (numbers.size() < 1'000'000) numbers += std::to_string(numbers.size());
    return numbers;
  }();
  return file;
}

HttpResponse echo(const HttpRequest& request) {
  if (request.path() == "/file") return {.file = large_file()};
  if (request.path() == "/throw") {
    throw std::runtime_error("a secret");
  }
  return {.body = request.method + " " + request.target + " " + std::string(request.header("x-name")) +
                  request.body,
          .headers = {{"X-Echo", request.query("echo")}}};
}

std::string exchange(auto& stream, std::string_view request) {
  std::string answer;
  boost::system::error_code ended;
  asio::write(stream, asio::buffer(request), ended);
  asio::read(stream, asio::dynamic_buffer(answer), ended);
  return answer;
}

// Whether the peer has closed, or does so soon.
bool is_closed(tcp::socket& socket, Duration patience = 5s) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP, .revents = 0};
  return poll(&watched, 1, static_cast<int>(patience / 1ms)) == 1;
}

class HttpServerTest : public testing::Test {
 protected:
  void start() { server.emplace(config); }

  tcp::socket connect() {
    tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), server->port()});
    return socket;
  }

  std::string ask(std::string_view request) {
    tcp::socket socket = connect();
    return exchange(socket, request);
  }

  ConnectionId open_websocket() {
    client.emplace(connect());
    client->handshake("localhost", "/watch");
    client->binary(true);
    return listener.opened.get_future().get();
  }

  // Empty once the server has closed.
  Bytes receive() {
    Bytes message;
    auto buffer = asio::dynamic_buffer(message);
    client->read(buffer, last_error);
    return message;
  }

  CertificateHash use_certificate(const Certificate& certificate = make_self_signed_certificate()) {
    config.identity = make_https_identity(certificate);
    return certificate.hash;
  }

  void use_rsa_certificate(int bits) {
    const std::string file = testing::TempDir() + "holdfast-http-" + std::to_string(getpid());
    const std::string make = "openssl req -x509 -newkey rsa:" + std::to_string(bits) +
                             " -nodes -subj /CN=a -keyout " + file + ".key -out " + file + " 2>/dev/null";
    ASSERT_EQ(std::system(make.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    use_certificate(load_certificate(file, file + ".key").value());
    std::filesystem::remove(file);
    std::filesystem::remove(file + ".key");
  }

  asio::ssl::stream<tcp::socket> connect_tls() {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    stream.handshake(asio::ssl::stream_base::client);
    return stream;
  }

  // Its hello is padded with the names of protocols.
  asio::ssl::stream<tcp::socket> connect_tls_with_hello_of(std::size_t bytes) {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    const Bytes names(bytes / 100 * 100, 99);
    EXPECT_EQ(SSL_set_alpn_protos(stream.native_handle(), names.data(), names.size()), 0);
    stream.handshake(asio::ssl::stream_base::client, last_error);
    return stream;
  }

  // It never hears the answer.
  void send_hello(tcp::socket& socket) {
    const std::unique_ptr<SSL, void (*)(SSL*)> ssl(SSL_new(tls.native_handle()), SSL_free);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new_socket(socket.native_handle(), BIO_NOCLOSE));
    SSL_connect(ssl.get());
  }

  void stream_to(ConnectionId connection) {
    server->send(connection, Bytes(1), {});
    server->flush();
    receive();
  }

  void expect_no_cost_to_seats(std::string_view frames) {
    start();
    stream_to(open_websocket());
    const Duration before = server->cpu_time();
    asio::write(client->next_layer(), asio::buffer(frames));
    client->close(boost::beast::websocket::close_code::normal);
    listener.closed.get_future().get();
    EXPECT_FALSE(listener.heard.empty());
    EXPECT_LT(server->websocket_cpu_time(), (server->cpu_time() - before) / 4);
  }

  static CertificateHash shown_by(asio::ssl::stream<tcp::socket> stream) {
    CertificateHash hash{};
    X509_digest(SSL_get0_peer_certificate(stream.native_handle()), EVP_sha256(), hash.data(), nullptr);
    return hash;
  }

  asio::io_context io;
  asio::ssl::context tls{asio::ssl::context::tls_client};
  Listener listener;
  HttpServerConfig config{.listen = loopback_address(0), .handler = echo, .websockets = &listener};
  std::optional<HttpServer> server;
  std::optional<WebSocket> client;
  boost::system::error_code last_error;
};

TEST_F(HttpServerTest, AnAnswerThatFailsAfterItsWaitEndsNoServer) {
  config.handler = [](const HttpRequest& request) {
    return HttpResponse{.later = [request] { return echo(request); }};
  };
  start();
  EXPECT_THAT(ask("GET /throw HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 500"), Not(HasSubstr("secret"))));
  EXPECT_THAT(ask(kLastRequest), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AnAnswerThatWaitsHoldsUpNoOther) {
  std::atomic<bool> is_ready = false;
  std::promise<void> asked;
  const std::function<HttpResponse()> wait = [&] {
    return is_ready ? HttpResponse{.body = "at last"} : HttpResponse{.later = wait};
  };
  config.handler = [&](const HttpRequest& request) {
    if (request.path() != "/wait") return echo(request);
    asked.set_value();
    return wait();
  };
  start();
  tcp::socket waiting = connect();
  asio::write(waiting, asio::buffer(std::string_view("GET /wait HTTP/1.1\r\n\r\n")));
  asked.get_future().wait();
  EXPECT_THAT(ask(kLastRequest), HasSubstr("GET /last"));
  EXPECT_EQ(waiting.available(), 0U);
  is_ready = true;
  EXPECT_THAT(exchange(waiting, kLastRequest), testing::ContainsRegex("at last.*GET /last"));
}

TEST_F(HttpServerTest, AnswersSeveralRequestsOnOneConnection) {
  start();
  const std::string answers =
      ask("POST /a?b HTTP/1.1\r\nX-NAME: ada\r\nContent-Length: 2\r\n\r\n!!" + std::string(kLastRequest));
  EXPECT_THAT(answers, StartsWith("HTTP/1.1 200 OK"));
  EXPECT_THAT(answers, HasSubstr("\r\n\r\nPOST /a?b ada!!HTTP/1.1 200"));
  EXPECT_THAT(answers, EndsWith("GET /last "));
}

TEST_F(HttpServerTest, HeadGetsTheLengthAndNoBody) {
  start();
  const std::string answer = ask("HEAD /a HTTP/1.0\r\n\r\n");
  EXPECT_THAT(answer, HasSubstr("Content-Length: 7\r\n"));
  EXPECT_THAT(answer, EndsWith("\r\n\r\n"));
}

TEST_F(HttpServerTest, TextInAHeaderCannotStartAnother) {
  start();
  EXPECT_THAT(ask("GET /?echo=a%0d%0aSet-Cookie:b HTTP/1.0\r\n\r\n"), HasSubstr("X-Echo: aSet-Cookie:b\r\n"));
}

TEST_F(HttpServerTest, BadRequestsCostOnlyTheirOwnConnection) {
  start();
  EXPECT_THAT(ask("\x16\x03\x01 not HTTP\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ask("GET /" + std::string(17000, 'a') + " HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(ask("POST / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(ask("GET /throw HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 500"), Not(HasSubstr("secret"))));
  EXPECT_THAT(ask(kLastRequest), StartsWith("HTTP/1.1 200"));
}

// Each piece ends just inside a field's name, where Beast 1.81 starts its own count again.
TEST_F(HttpServerTest, HeadersThatComeInPiecesHaveTheSameLimit) {
  start();
  tcp::socket socket = connect();
  socket.set_option(tcp::no_delay(true));
  asio::write(socket, asio::buffer(std::string("GET / HTTP/1.0\r\nX")));
  for (int piece = 0; piece < 50; ++piece) {
    ask(kLastRequest);  // by its answer, the server has read the last piece
    asio::write(socket, asio::buffer(": " + std::string(400, 'a') + "\r\nX"), last_error);
  }
  EXPECT_THAT(exchange(socket, ": b\r\n\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, TakesHeadersAndABodyOfTheLargestSize) {
  start();
  std::string request = "POST / HTTP/1.0\r\nContent-Length: 16384\r\nCookie: ";
  request.resize((16 << 10) - 4, 'a');
  EXPECT_THAT(ask(request + "\r\n\r\n" + std::string(16 << 10, 'b')), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AClientThatIsStillSendingIsRefusedAndNotReset) {
  start();
  tcp::socket socket = connect();
  const std::string request =
      "POST / HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n" + std::string(8'000'000, 'a');
  asio::write(socket, asio::buffer(request), last_error);
  EXPECT_FALSE(last_error) << last_error.message();
  EXPECT_THAT(exchange(socket, ""), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, ClosesAConnectionThatNeverFinishesItsRequest) {
  start();
  EXPECT_EQ(ask("GET / HTTP/1.1\r\nX-Slow: "), "");
}

TEST_F(HttpServerTest, AtTheCapIdleConnectionsMakeRoomAndWebSocketsStay) {
  config.max_connections = 4;
  start();
  const ConnectionId connection = open_websocket();
  std::vector<tcp::socket> idle;
  std::generate_n(std::back_inserter(idle), 20, [this] { return connect(); });
  EXPECT_THAT(ask(kLastRequest), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(exchange(idle.front(), kLastRequest), "");
  server->send(connection, Bytes{7}, {});
  server->flush();
  EXPECT_EQ(receive(), Bytes{7});
}

TEST_F(HttpServerTest, WebSocketsLeaveRoomForPages) {
  struct Counter : Listener {
    void on_opened(ConnectionId /*connection*/) override { opened.release(); }
    void on_closed(ConnectionId /*connection*/) override {}
    std::counting_semaphore<> opened{0};
  } counter;
  config.websockets = &counter;
  config.max_connections = 32;
  start();
  const std::uint64_t before = times_reached(HostLimit::kConnections);
  std::vector<WebSocket> sockets;
  while (!last_error && sockets.size() <= 32) {
    sockets.emplace_back(connect()).handshake("localhost", "/watch", last_error);
    if (!last_error) counter.opened.acquire();
  }
  EXPECT_EQ(sockets.size(), 31U);
  EXPECT_GT(times_reached(HostLimit::kConnections), before);
  EXPECT_THAT(ask(kLastRequest), StartsWith("HTTP/1.1 200"));
  server.reset();
}

TEST_F(HttpServerTest, NamesAPortThatIsTaken) {
  start();
  config.listen.port = server->port();
  EXPECT_THAT([&] { HttpServer second(config); },
              testing::ThrowsMessage<std::system_error>(HasSubstr("port " + std::to_string(server->port()))));
}

TEST_F(HttpServerTest, CarriesMessagesOfEveryLengthBothWaysAndThenCloses) {
  start();
  const ConnectionId connection = open_websocket();
  std::vector<Bytes> messages;
  for (const std::size_t size : {1, 125, 126, 127, 256, 1180}) {
    const Bytes& message = messages.emplace_back(size, static_cast<std::uint8_t>(size));
    client->write(asio::buffer(message));
    server->send(connection, ByteView(message).first(1), ByteView(message).subspan(1));
  }
  server->flush();
  for (const Bytes& message : messages) {
    EXPECT_EQ(receive(), message);
  }
  client->close(boost::beast::websocket::close_code::normal);
  listener.closed.get_future().get();
  EXPECT_EQ(listener.heard, messages);
}

TEST_F(HttpServerTest, ALastMessageArrivesBeforeTheClose) {
  start();
  const ConnectionId connection = open_websocket();
  server->send(connection, Bytes{1}, {});
  server->close(connection);
  server->send(connection, Bytes{2}, {});
  server->flush();
  EXPECT_EQ(receive(), Bytes{1});
  EXPECT_EQ(receive(), Bytes{});
  EXPECT_EQ(last_error, boost::beast::websocket::error::closed);
  listener.closed.get_future().get();
}

TEST_F(HttpServerTest, AnOversizedMessageEndsItsConnection) {
  start();
  open_websocket();
  client->write(asio::buffer(Bytes(kMaxMessageBytes + 1)));
  EXPECT_EQ(receive(), Bytes{});
  listener.closed.get_future().get();
  EXPECT_TRUE(listener.heard.empty());
}

TEST_F(HttpServerTest, TheListenerCanRefuseAnUpgrade) {
  start();
  WebSocket refused(connect());
  refused.handshake("localhost", "/other", last_error);
  EXPECT_EQ(last_error, boost::beast::websocket::error::upgrade_declined);
}

TEST_F(HttpServerTest, APeerThatStopsReadingLosesMessagesAndThenGetsFreshOnes) {
  start();
  const ConnectionId connection = open_websocket();
  constexpr int kSent = 10'000;
  for (int sent = 0; sent < kSent; ++sent) {
    server->send(connection, Bytes(1000, 1), {});
    server->flush();
  }
  ask(kLastRequest);  // by its answer, the server's thread has dealt with all of them
  int stale = 0;
  do {
    server->send(connection, Bytes{2}, {});
    server->flush();
  } while (receive().size() == 1000 && ++stale < kSent);
  EXPECT_FALSE(last_error);
  EXPECT_GT(stale, 0);
  EXPECT_LT(stale, kSent / 10);
}

TEST_F(HttpServerTest, AnUrgentMessageOvertakesAFullQueue) {
  start();
  const ConnectionId connection = open_websocket();
  for (int sent = 0; sent < 10'000; ++sent) {
    server->send(connection, Bytes(1000, 1), {});
    server->flush();
  }
  server->send(connection, Bytes(999, 2), {}, true);
  server->close(connection);
  server->flush();
  ask(kLastRequest);
  while (receive() == Bytes(1000, 1)) continue;
  int overtaken = 0;
  while (receive() == Bytes(1000, 1)) ++overtaken;
  EXPECT_GT(overtaken, 40);
}

TEST_F(HttpServerTest, AgreesOnlyToCheapKeyExchanges) {
  use_certificate();
  start();
  const auto agrees = [&](const char* group) {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    EXPECT_EQ(SSL_set1_groups_list(stream.native_handle(), group), 1);
    return !stream.handshake(asio::ssl::stream_base::client, last_error);
  };
  EXPECT_TRUE(agrees("X25519"));
  EXPECT_TRUE(agrees("P-256"));
  EXPECT_FALSE(agrees("P-521"));
  EXPECT_FALSE(agrees("ffdhe8192"));
}

TEST_F(HttpServerTest, HandshakesCostTheWebSocketsThreadNothing) {
  use_rsa_certificate(4096);
  start();
  for (int made = 0; made < 40; ++made) connect_tls();
  EXPECT_LT(server->cpu_time(), 10ms);
}

TEST_F(HttpServerTest, AWebSocketIsServedWhileADoorIsBusy) {
  std::promise<void> entered;
  std::promise<void> streamed;
  config.handler = [&](const HttpRequest& /*request*/) {
    entered.set_value();
    return HttpResponse{.status =
                            streamed.get_future().wait_for(5s) == std::future_status::ready ? 200 : 504};
  };
  start();
  const ConnectionId connection = open_websocket();
  tcp::socket socket = connect();
  asio::write(socket, asio::buffer(kLastRequest));
  entered.get_future().wait();
  stream_to(connection);
  streamed.set_value();
  EXPECT_THAT(exchange(socket, ""), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ItsDoorsShareOneLimitOnDownloadsAndCallTheHandlerInTurn) {
  std::atomic<int> callers = 0;
  config.handler = [&](const HttpRequest& request) {
    EXPECT_EQ(++callers, 1);
    std::this_thread::sleep_for(20ms);
    --callers;
    return echo(request);
  };
  config.doors = 4;
  start();
  server->limit_downloads(40);
  const Instant began = monotonic_now();
  std::vector<tcp::socket> sockets;
  const std::string_view request = "GET /file HTTP/1.0\r\n\r\n";
  while (sockets.size() < 4) asio::write(sockets.emplace_back(connect()), asio::buffer(request));
  std::vector<std::jthread> readers;
  for (tcp::socket& socket : sockets)
    readers.emplace_back([&socket] { EXPECT_TRUE(exchange(socket, "").ends_with(large_file())); });
  readers.clear();
  EXPECT_GT(monotonic_now() - began, 750ms);
}

TEST_F(HttpServerTest, ReloadsItsCertificateAndKeepsOpenConnections) {
  const CertificateHash first = use_certificate();
  start();
  auto early = connect_tls();
  EXPECT_EQ(shown_by(connect_tls()), first);

  const CertificateHash second = use_certificate();
  server->set_identity(config.identity);
  EXPECT_THAT(exchange(early, kLastRequest), EndsWith("GET /last "));
  EXPECT_EQ(shown_by(connect_tls()), second);

  const Certificate mixed{.chain_pem = make_self_signed_certificate().chain_pem,
                          .key_pem = make_self_signed_certificate().key_pem};
  EXPECT_THAT([&] { server->set_identity(make_https_identity(mixed)); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("private key")));
  EXPECT_EQ(shown_by(connect_tls()), second);
}

TEST_F(HttpServerTest, AgreesToNoKeyExchangeWithoutForwardSecrecy) {
  use_rsa_certificate(2048);
  start();
  const auto agrees = [&](const char* ciphers) {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    SSL_set_max_proto_version(stream.native_handle(), TLS1_2_VERSION);
    EXPECT_EQ(SSL_set_cipher_list(stream.native_handle(), ciphers), 1);
    return !stream.handshake(asio::ssl::stream_base::client, last_error);
  };
  EXPECT_TRUE(agrees("ECDHE-RSA-AES128-GCM-SHA256"));
  EXPECT_FALSE(agrees("kRSA"));
}

TEST_F(HttpServerTest, AnswersAClientThatWaitsForLeaveToSendItsBody) {
  start();
  tcp::socket socket = connect();
  asio::write(
      socket,
      asio::buffer(std::string_view(
          "POST /a HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 2\r\nConnection: close\r\n\r\n")));
  std::string leave;
  asio::read_until(socket, asio::dynamic_buffer(leave), "\r\n\r\n", last_error);
  EXPECT_EQ(leave, "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(exchange(socket, "!!"), EndsWith("POST /a !!"));
}

TEST_F(HttpServerTest, TakesATargetInAbsoluteForm) {
  start();
  EXPECT_THAT(ask("GET http://host:1/a?b=c://d HTTP/1.0\r\n\r\n"), EndsWith("GET /a?b=c://d "));
  EXPECT_THAT(ask("GET HTTPS://host?b HTTP/1.0\r\n\r\n"), EndsWith("GET /?b "));
  EXPECT_THAT(ask("GET /a?b=c://d/e HTTP/1.0\r\n\r\n"), EndsWith("GET /a?b=c://d/e "));
}

TEST_F(HttpServerTest, SendsAFileWholeAndNoFasterThanItMay) {
  use_certificate();
  start();
  server->limit_downloads(20);
  auto stream = connect_tls();
  const std::string requests = "GET /file HTTP/1.1\r\n\r\n" + std::string(kLastRequest);
  const Instant began = monotonic_now();
  const std::string answers = exchange(stream, std::string_view(requests));
  EXPECT_NE(answers.find("\r\n\r\n" + std::string(large_file()) + "HTTP/1.1 200"), std::string::npos);
  EXPECT_GT(monotonic_now() - began, 350ms);
}

TEST_F(HttpServerTest, AFloodOfRequestsCostsTheWebSocketsThreadNothing) {
  start();
  std::string requests;
  while (requests.size() < 400'000) requests += "HEAD / HTTP/1.1\r\n\r\n";
  requests += kLastRequest;
  tcp::socket socket = connect();
  const std::jthread writer(
      [&] { std::ignore = ::send(socket.native_handle(), requests.data(), requests.size(), 0); });
  std::string answers;
  asio::read(socket, asio::dynamic_buffer(answers), last_error);
  EXPECT_THAT(answers.substr(answers.size() - 20), EndsWith("GET /last "));
  EXPECT_LT(server->cpu_time(), 10ms);
  EXPECT_EQ(server->websocket_cpu_time(), Duration{});
}

TEST_F(HttpServerTest, PutsTheWorkOfAWebSocketDownToIt) {
  start();
  const ConnectionId connection = open_websocket();
  const Duration before = server->cpu_time();
  for (int round = 0; round < 900; ++round) {
    client->write(asio::buffer(Bytes(20)));
    server->send(connection, Bytes(1000), {});
    server->flush();
    receive();
  }
  EXPECT_GT(server->websocket_cpu_time(), (server->cpu_time() - before) * 3 / 4);
}

TEST_F(HttpServerTest, ButNotOnceItIsOnlyAnswered) {
  start();
  const ConnectionId connection = open_websocket();
  stream_to(connection);
  const Instant deadline = monotonic_now() + 20s;
  for (int free_rounds = 0; free_rounds < 20;) {
    ASSERT_LT(monotonic_now(), deadline);
    const Duration before = server->websocket_cpu_time();
    client->write(asio::buffer(Bytes(20)));
    server->answer(connection, Bytes(20), {});
    server->flush();
    EXPECT_EQ(receive(), Bytes(20));
    std::this_thread::sleep_for(10ms);
    free_rounds = server->websocket_cpu_time() == before ? free_rounds + 1 : 0;
  }
}

TEST_F(HttpServerTest, UnfinishedRequestsShareABudgetAndTheOldestGivesWay) {
  config.max_connections = 1000;
  start();
  const std::string unfinished =
      "POST / HTTP/1.0\r\nContent-Length: 16000\r\nA: " + std::string(16'000, 'a') + "\r\n\r\n" +
      std::string(15'999, 'b');
  std::vector<tcp::socket> sockets;
  for (int count = 0; count < 150; ++count) {
    asio::write(sockets.emplace_back(connect()), asio::buffer(unfinished));
    // By these answers, the server has read it.
    for (int turn = 0; turn < 10; ++turn) ask(kLastRequest);
  }
  EXPECT_EQ(exchange(sockets.front(), "b"), "");
  EXPECT_THAT(exchange(sockets.back(), "b"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, UnfinishedHellosShareABudgetAndDisplaceNobodyElse) {
  config.max_connections = 1000;
  use_certificate();
  start();
  auto honest = connect_tls();
  // These few bytes make OpenSSL set aside the 130,816 that they announce.
  const std::string_view announcement("\x16\x03\x01\x00\x04\x01\x01\xff\x00", 9);
  std::vector<tcp::socket> sockets;
  for (int count = 0; count < 300; ++count) {
    asio::write(sockets.emplace_back(connect()), asio::buffer(announcement));
  }
  EXPECT_TRUE(is_closed(sockets.front(), 3s));
  EXPECT_FALSE(is_closed(sockets.back(), 0s));
  EXPECT_THAT(exchange(honest, kLastRequest), EndsWith("GET /last "));
}

TEST_F(HttpServerTest, TakesAHelloFarLargerThanABrowsersButNotAnySize) {
  use_certificate();
  start();
  auto large = connect_tls_with_hello_of(15'000);
  EXPECT_THAT(exchange(large, kLastRequest), EndsWith("GET /last "));
  auto huge = connect_tls_with_hello_of(60'000);
  EXPECT_EQ(exchange(huge, kLastRequest), "");
}

TEST_F(HttpServerTest, ACrowdMayBeInTheMiddleOfItsHandshakes) {
  config.max_connections = 1000;
  use_certificate();
  start();
  std::vector<std::pair<tcp::socket, std::unique_ptr<SSL, void (*)(SSL*)>>> crowd;
  for (int count = 0; count < 450; ++count) {
    auto& [socket, ssl] = crowd.emplace_back(
        connect(), std::unique_ptr<SSL, void (*)(SSL*)>(SSL_new(tls.native_handle()), SSL_free));
    // It sends its hello, and never hears the answer.
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new_socket(socket.native_handle(), BIO_NOCLOSE));
    SSL_connect(ssl.get());
  }
  crowd.back().first.wait(tcp::socket::wait_read);
  EXPECT_FALSE(is_closed(crowd.front().first, 0s));
}

TEST_F(HttpServerTest, SpendsNoHandshakeOnAClientThatHasGivenUp) {
  use_certificate();
  start();
  tcp::socket socket = connect();
  // So that the hello and the end arrive together, as they lie in a long queue.
  const int on = 1;
  ASSERT_EQ(setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CORK, &on, sizeof(on)), 0);
  send_hello(socket);
  socket.shutdown(tcp::socket::shutdown_send);
  std::string answer;
  asio::read(socket, asio::dynamic_buffer(answer), last_error);
  EXPECT_EQ(answer.size(), 0);
}

// Answers each session as it opens, and notes the thread that it is on.
struct Greeter : WebSocketListener {
  explicit Greeter(std::optional<HttpServer>& its_server) : server(its_server) {}
  HttpResponse on_upgrade(ConnectionId /*connection*/, const HttpRequest& /*request*/) override { return {}; }
  void on_opened(ConnectionId connection) override {
    ++sessions[std::this_thread::get_id()];
    server->send(connection, Bytes{7}, {}, false, 2);
    server->flush(2);
  }
  void on_message(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void on_closed(ConnectionId /*connection*/) override {}

  std::optional<HttpServer>& server;
  std::map<std::thread::id, int> sessions;
};

TEST_F(HttpServerTest, DealsWebSocketsAmongAThreadForEachSender) {
  Greeter greeter(server);
  config.websockets = &greeter;
  config.senders = 4;
  start();
  for (int count = 0; count < 40; ++count) {
    ask(kLastRequest);
    client.emplace(connect());
    client->handshake("localhost", "/watch");
    EXPECT_EQ(receive(), Bytes{7});
  }
  server.reset();
  EXPECT_THAT(greeter.sessions,
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, testing::Ge(5)))));
}

TEST_F(HttpServerTest, AnswersTheLastOfACrowdWithinTheWaitThatAJoinerIsPromised) {
  const KnownIssue issue("crowd-on-tcp", "the promised wait", KnownIssue::kSometimes);
  config.doors = 4;
  config.max_connections = 1000;
  // Its slow signatures stand in for a larger crowd.
  use_rsa_certificate(4096);
  start();
  std::vector<tcp::socket> crowd;
  for (int count = 0; count < 450; ++count) send_hello(crowd.emplace_back(connect()));
  pollfd last{.fd = crowd.back().native_handle(), .events = POLLIN, .revents = 0};
  EXPECT_EQ(poll(&last, 1, 2500), 1) << "the promised wait";
  EXPECT_EQ(poll(&last, 1, 60'000), 1);
}

TEST_F(HttpServerTest, AViewerOverTlsWhoseProxyPingsStillCountsAsAWebSocket) {
  use_certificate();
  start();
  boost::beast::websocket::stream<asio::ssl::stream<tcp::socket>, false> viewer(connect_tls());
  viewer.next_layer().next_layer().set_option(tcp::no_delay(true));
  viewer.handshake("localhost", "/watch");
  const ConnectionId connection = listener.opened.get_future().get();
  const Duration before = server->cpu_time();
  boost::beast::flat_buffer received;
  for (int round = 0; round < 900; ++round) {
    if (round % 30 == 0) viewer.ping({});
    viewer.write(asio::buffer(Bytes(round % 10 == 0 ? kMaxMessageBytes : 20)));
    server->send(connection, Bytes(1000), {});
    server->flush();
    viewer.read(received);
  }
  EXPECT_GT(server->websocket_cpu_time(), (server->cpu_time() - before) * 3 / 4);
}

TEST_F(HttpServerTest, SoDoesOneWhoseProxyPassesEachMessageOnInPieces) {
  start();
  const ConnectionId connection = open_websocket();
  tcp::socket& socket = client->next_layer();
  socket.set_option(tcp::no_delay(true));
  stream_to(connection);
  const std::string frame = "\x82\xdamask" + std::string(90, 'a');
  const Duration before = server->cpu_time();
  for (int round = 0; round < 150; ++round) {
    for (std::size_t at = 0; at < frame.size(); at += 16) {
      asio::write(socket, asio::buffer(std::string_view(frame).substr(at, 16)));
      std::this_thread::sleep_for(300us);
    }
    stream_to(connection);
  }
  EXPECT_GT(server->websocket_cpu_time(), (server->cpu_time() - before) * 3 / 4);
}

TEST_F(HttpServerTest, EmptyFragmentsAreNotPutDownToWebSockets) {
  std::string frames = "\x02\x80mask";
  for (int count = 0; count < 300'000; ++count) frames += std::string_view("\x00\x80mask", 6);
  expect_no_cost_to_seats(frames + "\x80\x81mask!");
}

TEST_F(HttpServerTest, NorArePingsBetweenMessages) {
  std::string frames;
  for (int count = 1; count <= 9000; ++count) frames += count % 900 == 0 ? "\x82\x81mask!" : "\x89\x80mask";
  expect_no_cost_to_seats(frames);
}

}  // namespace
}  // namespace holdfast
