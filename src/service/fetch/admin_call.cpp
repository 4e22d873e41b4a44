#include "service/fetch/admin_call.h"

#include "service/access/secrets.h"
#include "transport/http/derived_certificate.h"
#include "transport/net/places.h"

namespace holdfast::inline service {

AdminPort::AdminPort(std::string address, std::string admin_token)
    : address_(std::move(address)), admin_token_(std::move(admin_token)) {
  if (!is_loopback(parse_host_port(address_).value()))
    key_pin_ = derive_certificate(admin_token_, kAdminCertificateName).key_pin;
}

Call AdminPort::call(const std::string& path, const std::string& command, std::string body) const {
  Call call{.url = (key_pin_.empty() ? "http://" : "https://") + address_ + path,
            .post = !command.empty(),
            .body = std::move(body),
            .key_pin = key_pin_};
  if (!admin_token_.empty()) call.headers.push_back("Authorization: Bearer " + admin_token_);
  if (call.post) call.headers.push_back("X-Holdfast-Command: " + command);
  return call;
}

std::string first_line_of(const Reply& reply) {
  constexpr std::size_t kLongest = 400;
  return std::to_string(reply.status) + ": " +
         reply.body.substr(0, std::min(reply.body.find_first_of("\r\n\x1b"), kLongest));
}

}  // namespace holdfast::inline service
