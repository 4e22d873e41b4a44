#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "transport/net/addresses.h"
#include "transport/net/certificate.h"

namespace holdfast::inline transport {

// How a viewer reaches a relay: `HOST:PORT`, then optionally `#HASH[,HASH]` in base64url with no padding.
struct Contact {
  HostPort place;
  std::vector<CertificateHash> hashes;  // none if a CA vouches for the relay

  friend bool operator==(const Contact&, const Contact&) = default;
};

tl::expected<Contact, std::string> parse_contact(std::string_view text);
std::string format_contact(const Contact& contact);

}  // namespace holdfast::inline transport
