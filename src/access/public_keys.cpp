#include "access/public_keys.h"

#include <gnutls/abstract.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

namespace holdfast {
namespace {

using nlohmann::json;

void check(int result) {
  if (result < 0) throw std::runtime_error(std::string("not a public key: ") + gnutls_strerror(result));
}

gnutls_datum_t view(std::string& text) {
  return {reinterpret_cast<unsigned char*>(text.data()), static_cast<unsigned>(text.size())};
}

std::string take(const gnutls_datum_t& datum) {
  std::string text(reinterpret_cast<const char*>(datum.data), datum.size);
  gnutls_free(datum.data);
  return text;
}

std::string from_base64url(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.resize((text.size() + 3) / 4 * 4, '=');
  const gnutls_datum_t encoded = view(text);
  gnutls_datum_t decoded;
  check(gnutls_base64_decode2(&encoded, &decoded));
  return take(decoded);
}

template <typename Import>
std::string to_pem(Import import) {
  gnutls_pubkey_t key = nullptr;
  check(gnutls_pubkey_init(&key));
  const std::unique_ptr<gnutls_pubkey_st, decltype(&gnutls_pubkey_deinit)> owner(key, &gnutls_pubkey_deinit);
  check(import(key));
  gnutls_datum_t pem;
  check(gnutls_pubkey_export2(key, GNUTLS_X509_FMT_PEM, &pem));
  return take(pem);
}

std::vector<std::string> parse_key_set(const json& set) {
  std::vector<std::string> keys;
  for (const json& entry : set.at("keys")) {
    const bool is_rsa = entry.value("kty", "") == "RSA";
    if (entry.value("use", "sig") != "sig" || (!is_rsa && entry.value("crv", "") != "P-256")) continue;
    std::string first = from_base64url(entry.at(is_rsa ? "n" : "x"));
    std::string second = from_base64url(entry.at(is_rsa ? "e" : "y"));
    const gnutls_datum_t one = view(first);
    const gnutls_datum_t two = view(second);
    keys.push_back(to_pem([&](gnutls_pubkey_t key) {
      return is_rsa ? gnutls_pubkey_import_rsa_raw(key, &one, &two)
                    : gnutls_pubkey_import_ecc_raw(key, GNUTLS_ECC_CURVE_SECP256R1, &one, &two);
    }));
  }
  if (keys.empty()) throw std::runtime_error("it has no RSA or P-256 signing key");
  return keys;
}

}  // namespace

std::vector<std::string> read_public_keys(const std::string& file) try {
  std::ifstream stream(file, std::ios::binary);
  if (!stream) throw std::runtime_error(std::generic_category().message(errno));
  if (file.ends_with(".json") || file.ends_with(".jwks")) return parse_key_set(json::parse(stream));
  std::string text(std::istreambuf_iterator<char>(stream), {});
  const gnutls_datum_t pem = view(text);
  return {to_pem([&](gnutls_pubkey_t key) { return gnutls_pubkey_import(key, &pem, GNUTLS_X509_FMT_PEM); })};
} catch (const std::exception& error) {
  throw std::runtime_error("access.platform_public_keys: " + file + ": " + error.what());
}

}  // namespace holdfast
