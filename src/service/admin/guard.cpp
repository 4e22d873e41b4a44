#include "service/admin/guard.h"

#include <optional>

#include "service/access/secrets.h"
#include "transport/net/gnutls_support.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

std::string shown_token(const HttpRequest& request) {
  const std::string_view basic = request.credential("Basic");
  if (basic.empty()) return std::string(request.credential("Bearer"));
  const gnutls_datum_t encoded = as_datum(basic);
  gnutls_datum_t decoded;
  if (gnutls_base64_decode2(&encoded, &decoded) < 0) return "";
  const std::string name_and_password = take_datum(decoded);
  return name_and_password.substr(name_and_password.find(':') + 1);
}

std::optional<HttpResponse> refusal(const std::string& admin_token, const HttpRequest& request) {
  if (request.path() == "/healthz" || request.path() == "/readyz") return std::nullopt;
  if (request.is_exposed) {
    return HttpResponse{
        .status = 403,
        .body = "From another host, use https://. `holdfast admin-certificate` prints what to trust.\n"};
  }
  if (admin_token.empty()) {
    // Any web page can make its own name resolve to loopback.
    const auto host = parse_advertised(request.header("host"), 80);
    if (!host || !is_loopback(*host)) {
      return HttpResponse{.status = 403, .body = "With no fleet.admin_token, use a loopback address.\n"};
    }
  } else if (!same_secret(shown_token(request), admin_token)) {
    HttpResponse refused{.status = 401,
                         .body = "This needs fleet.admin_token, as a bearer token or a password.\n"};
    // A browser holds a script's request at a challenge, so the fleet page could not say what is wrong.
    if (request.header("x-holdfast-command").empty())
      refused.headers = {{"WWW-Authenticate", R"(Basic realm="Holdfast admin token")"}};
    return refused;
  }
  // Another site's page can post a form here with the browser's saved password, but cannot add a header.
  if (request.method != "GET" && request.header("x-holdfast-command").empty()) {
    return HttpResponse{.status = 403, .body = "A command needs the header X-Holdfast-Command.\n"};
  }
  return std::nullopt;
}

}  // namespace

HttpHandler guarded(std::string admin_token, HttpHandler handler) {
  return [token = std::move(admin_token), inner = std::move(handler)](const HttpRequest& request) {
    const std::optional<HttpResponse> refused = refusal(token, request);
    HttpResponse response = refused ? *refused : inner(request);
    response.headers.insert(
        {{"Cache-Control", "no-store"},
         {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
         {"X-Content-Type-Options", "nosniff"}});
    return response;
  };
}

}  // namespace holdfast::inline service
