#include "service/control_link/poster.h"

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <charconv>

#include "service/access/secrets.h"
#include "service/server/whereabouts.h"
#include "transport/http/derived_certificate.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

}  // namespace

struct Poster::Line {
  // Only operations that are begun this way heed the stream's deadline.
  void await(auto begin) {
    beast::error_code outcome;
    begin([&](beast::error_code error, auto&&... /*result*/) { outcome = error; });
    context.restart();
    context.run();
    if (outcome) throw std::runtime_error(outcome.message());
  }

  void connect() {
    const auto found = asio::ip::tcp::resolver(context).resolve(place.host, std::to_string(place.port));
    beast::tcp_stream& tcp = stream.emplace(context, tls).next_layer();
    tcp.expires_after(PostLimits().patience);
    await([&](auto done) { tcp.async_connect(found, done); });
    tcp.socket().set_option(asio::ip::tcp::no_delay(true));
    const asio::ip::tcp::endpoint own = tcp.socket().local_endpoint();
    request.set("X-Holdfast-From", format_host_port({own.address().to_string(), own.port()}));
    if (is_loopback(place)) return;
    try {
      await([&](auto done) { stream->async_handshake(asio::ssl::stream_base::client, done); });
    } catch (const std::runtime_error&) {
      if (SSL_get_verify_result(stream->native_handle()) == X509_V_OK) throw;
      throw std::runtime_error("it has another fleet.admin_token");
    }
  }

  Answer exchange(auto& over, const PostLimits& limits) {
    beast::get_lowest_layer(over).expires_after(limits.patience);
    await([&](auto done) { http::async_write(over, request, done); });
    beast::flat_buffer buffer;
    http::response_parser<http::string_body> parser;
    parser.body_limit(limits.answer_bytes);
    await([&](auto done) { http::async_read(over, buffer, parser, done); });
    if (!parser.keep_alive()) stream.reset();
    Answer answer{parser.get().result_int(), std::move(parser.get().body())};
    const auto time = parser.get()["X-Holdfast-Time"];
    std::from_chars(time.begin(), time.end(), answer.time_ms);
    answer.is_stale = parser.get().count("X-Holdfast-Stale") > 0;
    answer.wants_a_keeper = parser.get().count("X-Holdfast-Keeper") > 0;
    answer.lent_secret = std::string(parser.get()["X-Holdfast-Inputs"]);
    const auto news = parser.get()["X-Holdfast-Forums"];
    std::from_chars(news.begin(), news.end(), answer.forum_news);
    return answer;
  }

  HostPort place;
  http::request<http::string_body> request{http::verb::post, "/", 11};
  asio::io_context context{1};
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::optional<asio::ssl::stream<beast::tcp_stream>> stream;
};

Poster::Poster(const std::string& address, const ServerSettings& settings) : line_(std::make_unique<Line>()) {
  line_->place = parse_host_port(address).value();
  line_->request.set(http::field::host, address);
  line_->request.set(http::field::authorization, "Bearer " + settings.admin_token);
  line_->request.set("X-Holdfast-Command", host_proof(settings.fleet_secret));
  line_->request.set("X-Holdfast-Boot", own_boot());
  if (!settings.input_secret.empty())
    line_->request.set("X-Holdfast-Inputs", input_proof(settings.input_secret));
  if (is_loopback(line_->place)) return;
  line_->tls.add_certificate_authority(
      asio::buffer(derive_certificate(settings.admin_token, kAdminCertificateName).certificate.chain_pem));
  line_->tls.set_verify_mode(asio::ssl::verify_peer);
}

Poster::~Poster() = default;

Poster::Answer Poster::post(const std::string& path, std::string body, const PostLimits& limits) try {
  line_->request.target(path);
  line_->request.body() = std::move(body);
  line_->request.prepare_payload();
  if (!line_->stream) line_->connect();
  return is_loopback(line_->place) ? line_->exchange(line_->stream->next_layer(), limits)
                                   : line_->exchange(*line_->stream, limits);
} catch (const std::runtime_error&) {
  line_->stream.reset();
  throw;
}

}  // namespace holdfast::inline service
