#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace holdfast::inline service {

// Who may watch.
struct AccessSettings {
  [[nodiscard]] bool asks_for_tickets() const { return !signing_keys.empty() || !control_keys.empty(); }

  std::vector<std::string> signing_keys;          // the first signs, and all verify
  std::vector<std::string> platform_secrets;      // a learning platform's HS256 secrets
  std::vector<std::string> platform_public_keys;  // its RS256 or ES256 keys, as PEM or JWKS files
  std::string platform_issuer;
  std::string platform_audience;
  std::uint32_t max_devices = 2;          // for each personal ticket
  std::uint32_t visit_hours = 4;          // how long a viewer who came in on a good ticket may stay
  std::vector<std::string> revoked;       // ids, in a fleet with no control service to keep them
  std::string caption_token;              // lets its holder post captions, and nothing else
  std::vector<std::string> control_keys;  // control.public_keys, which verify a campus's links
};

}  // namespace holdfast::inline service
