#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace holdfast::inline service {

// Who may watch. With no signing keys, everyone may.
struct AccessSettings {
  std::vector<std::string> signing_keys;          // the first signs, and all verify
  std::vector<std::string> platform_secrets;      // a learning platform's HS256 secrets
  std::vector<std::string> platform_public_keys;  // its RS256 or ES256 keys, as PEM or JWKS files
  std::string platform_issuer;
  std::string platform_audience;
  std::uint32_t max_devices = 2;  // for each personal ticket
  std::uint32_t visit_hours = 4;  // how long a viewer who came in on a good ticket may stay
  std::string caption_token;      // lets its holder post captions, and nothing else
};

}  // namespace holdfast::inline service
