#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "core/base/time.h"
#include "service/console/console.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {

// The server that answered carries another stream than the settings name.
class OtherStream : public ServerError {
 public:
  using ServerError::ServerError;
};

// The server that answered has another admin token.
class OtherToken : public ServerError {
 public:
  using ServerError::ServerError;
};

// Talks to one server's admin listener.
class AdminClient {
 public:
  static constexpr Duration kPollPeriod = 200ms;

  // The relay that `settings` selects by its id, or else the encoder. A non-empty `address` overrides theirs.
  // `sources` are those that the settings came from.
  AdminClient(const Sources& sources, const Settings& settings, const std::string& address);

  [[nodiscard]] const std::string& address() const { return address_; }
  // Throws ServerError if another than the selected relay answers, and OtherStream for another lecture's
  // server.
  [[nodiscard]] nlohmann::json status() const;
  void start_drain() const;
  void declare_peer_dead(const std::string& challenge) const;
  // With a `command`, which is its proof, it is a POST.
  [[nodiscard]] std::string call(const std::string& path, const std::string& command,
                                 const std::string& body = "") const;

 private:
  std::optional<std::uint32_t> relay_;
  ServerSettings server_;
  bool knows_stream_;
  std::string address_;
  std::string key_pin_;  // for a server beyond loopback
};

}  // namespace holdfast::inline service
