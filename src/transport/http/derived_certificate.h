#pragma once

#include <string>
#include <string_view>

#include "transport/net/certificate.h"

namespace holdfast::inline transport {

// A self-signed certificate that follows from a secret, byte for byte. So all who hold the secret can show it
// and can check it, and no file has to be issued, copied or renewed. It can sign no other.
struct DerivedCertificate {
  Certificate certificate;  // only its two texts are set
  std::string key_pin;      // SHA-256 of the public key, in base 64
};

// `name` is the DNS name that it is good for. The secret must be too long to guess.
DerivedCertificate derive_certificate(std::string_view secret, const std::string& name);

}  // namespace holdfast::inline transport
