#pragma once

#include "service/fetch/http_client.h"

namespace holdfast::inline service {

// How to call a listener that `fleet.admin_token` guards. Beyond loopback that is by TLS, with the key that
// follows from the token.
class AdminPort {
 public:
  // `address` is HOST:PORT.
  AdminPort(std::string address, std::string admin_token);

  [[nodiscard]] const std::string& address() const { return address_; }
  // With a `command`, which is its proof, it is a POST.
  [[nodiscard]] Call call(const std::string& path, const std::string& command = "",
                          std::string body = "") const;

 private:
  std::string address_;
  std::string admin_token_;
  std::string key_pin_;
};

// Its status and the start of its body, fit for a log or a terminal.
std::string first_line_of(const Reply& reply);

}  // namespace holdfast::inline service
