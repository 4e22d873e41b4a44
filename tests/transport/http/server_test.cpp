#include "transport/http/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <fstream>
#include <future>

#include "core/base/terms.h"
#include "core/base/time.h"
#include "transport/net/addresses.h"
#include "transport/net/certificate.h"
#include "transport/net/clock.h"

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

HttpResponse echo(const HttpRequest& request) {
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

  CertificateHash write_certificate() {
    const std::string stem = testing::TempDir() + "holdfast-http-" + std::to_string(getpid());
    const Certificate certificate = make_self_signed_certificate();
    std::ofstream(config.certificate = stem + ".crt") << certificate.chain_pem;
    std::ofstream(config.private_key = stem + ".key") << certificate.key_pem;
    return certificate.hash;
  }

  asio::ssl::stream<tcp::socket> connect_tls() {
    asio::ssl::stream<tcp::socket> stream(connect(), tls);
    stream.handshake(asio::ssl::stream_base::client);
    return stream;
  }

  static CertificateHash shown_by(asio::ssl::stream<tcp::socket> stream) {
    CertificateHash hash{};
    X509_digest(SSL_get0_peer_certificate(stream.native_handle()), EVP_sha256(), hash.data(), nullptr);
    return hash;
  }

  void TearDown() override {
    std::filesystem::remove(config.certificate);
    std::filesystem::remove(config.private_key);
  }

  asio::io_context io;
  asio::ssl::context tls{asio::ssl::context::tls_client};
  Listener listener;
  HttpServerConfig config{.listen = loopback_address(0), .handler = echo, .websockets = &listener};
  std::optional<HttpServer> server;
  std::optional<WebSocket> client;
  boost::system::error_code last_error;
};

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
  write_certificate();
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

TEST_F(HttpServerTest, HandshakesWithACostlyKeyLeaveMostOfTheThreadFree) {
  write_certificate();
  const std::string make = "openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=a -keyout " +
                           config.private_key + " -out " + config.certificate + " 2>/dev/null";
  ASSERT_EQ(std::system(make.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  start();
  const Instant began = monotonic_now();
  for (int made = 0; made < 40; ++made) connect_tls();
  // A busy machine only makes the share smaller.
  EXPECT_LT(server->cpu_time(), (monotonic_now() - began) / 2);
}

TEST_F(HttpServerTest, ReloadsItsCertificateAndKeepsOpenConnections) {
  const CertificateHash first = write_certificate();
  start();
  auto early = connect_tls();
  EXPECT_EQ(shown_by(connect_tls()), first);

  const CertificateHash second = write_certificate();
  server->reload_certificate();
  EXPECT_THAT(exchange(early, kLastRequest), EndsWith("GET /last "));
  EXPECT_EQ(shown_by(connect_tls()), second);

  std::ofstream(config.private_key) << make_self_signed_certificate().key_pem;
  EXPECT_THAT([&] { server->reload_certificate(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr(config.private_key)));
  EXPECT_EQ(shown_by(connect_tls()), second);
}

}  // namespace
}  // namespace holdfast
