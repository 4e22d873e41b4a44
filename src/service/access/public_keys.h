#pragma once

#include <string>
#include <vector>

namespace holdfast::inline service {

struct PublicKey {
  std::string pem;
  std::string id;  // a JWK's `kid`, if it has one
};

// Reads the RSA and EC keys of a JWKS document, a lone JWK, or PEM public keys and one certificate.
// Throws std::runtime_error that names the file and the cause.
std::vector<PublicKey> read_public_keys(const std::string& file);
// The same from a text. Throws std::exception with the cause.
std::vector<PublicKey> parse_public_keys(const std::string& text);

}  // namespace holdfast::inline service
