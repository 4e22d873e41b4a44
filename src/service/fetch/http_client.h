#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/address.h"
#include "core/base/time.h"
#include "transport/net/certificate.h"

namespace holdfast::inline service {

// The error for a server that lacks the pinned key. It has been sent nothing.
inline constexpr const char* kOtherKey = "it has another key";

struct Call {
  std::string url;
  std::vector<std::string> headers;  // whole lines
  bool post = false;
  std::string body;
  std::string ca_file;    // if empty, the system's CAs are trusted
  std::string key_pin;    // if set, the server must have that key, and nothing else about it is checked
  Duration timeout = 5s;  // for the answer, or for each 8 KiB of a long one
  std::optional<Address> address;  // dialled in place of the URL's host, whose name is still verified
  bool follows_redirects = false;  // but none from HTTPS to HTTP
};

struct PeerCertificate {
  CertificateHash hash{};
  WallTime starts;
  WallTime expires;
};

struct Reply {
  long status = 0;
  std::string body;
  std::string content_type;
  std::optional<PeerCertificate> certificate;  // over HTTPS
};

// Keeps its connections open from one call to the next.
class HttpClient {
 public:
  HttpClient();
  // Blocks, and never goes through a proxy. An error names the cause, and never the query.
  tl::expected<Reply, std::string> fetch(const Call& call);

 private:
  std::unique_ptr<void, void (*)(void*)> curl_;
};

// Makes many calls side by side on one thread, so that servers which do not answer hold up no other.
class HttpCalls {
 public:
  using Sequel = std::function<void(tl::expected<Reply, std::string>)>;

  // It keeps up to `connections` open between calls.
  explicit HttpCalls(std::size_t connections);
  ~HttpCalls();
  HttpCalls(const HttpCalls&) = delete;
  HttpCalls& operator=(const HttpCalls&) = delete;

  void start(Call call, Sequel sequel);
  // Waits for progress for at most `patience`, and runs the sequels of the calls that have ended.
  void run(Duration patience);

 private:
  struct Running;

  std::unique_ptr<void, void (*)(void*)> multi_;
  std::map<void*, std::unique_ptr<Running>> running_;
};

inline tl::expected<Reply, std::string> fetch(const Call& call) {
  return HttpClient().fetch(call);
}

}  // namespace holdfast::inline service
