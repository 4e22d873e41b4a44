#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "core/base/address.h"

namespace holdfast::inline transport {

struct HttpRequest {
  std::string method;  // a HEAD request comes as GET, and its answer loses the body
  std::string target;  // the path and the query: keep it out of logs
  std::map<std::string, std::string, std::less<>> headers;  // names in lower case
  std::string body;
  bool is_exposed = false;  // it came from another host, with no TLS
  Address peer;
  // Whether its client has hung up. Any thread may ask, at any time.
  std::function<bool()> is_abandoned;

  [[nodiscard]] std::string_view path() const;
  // Percent-decoded. Empty if absent.
  [[nodiscard]] std::string query(std::string_view name) const;
  [[nodiscard]] std::string_view header(std::string_view name) const;
  // What follows `scheme`, in any case, in the Authorization header. Empty if it has another.
  [[nodiscard]] std::string_view credential(std::string_view scheme) const;
  [[nodiscard]] bool accepts_gzip() const;
  // Whether If-None-Match names that tag, which has its quotes (RFC 9110, section 13.1.2).
  [[nodiscard]] bool already_has(std::string_view etag) const;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;
  std::string_view file;  // follows the body; it is not copied, so it must outlive the server
  // If set, nothing is sent yet, and this is called a moment later for the response.
  std::function<HttpResponse()> later;
  // So many more bytes follow `file`. Each call gives up to 64 KiB, which need last only until its thread
  // reads any others. It must not throw. If it gives none, the connection is closed.
  std::size_t rest_size = 0;
  std::function<std::string_view()> read_rest;
};

// Runs on the server's threads, for one request at a time. An exception becomes status 500.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

}  // namespace holdfast::inline transport
