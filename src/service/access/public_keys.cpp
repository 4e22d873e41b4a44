#include "service/access/public_keys.h"

#include <gnutls/abstract.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "service/access/jwt.h"
#include "transport/net/gnutls_support.h"
#include "transport/net/quoting.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::string_view kPemStart = "-----BEGIN ";

// Copying a parsed value recurses.
bool refuse_deep_nesting(int depth, json::parse_event_t /*event*/, json& /*value*/) {
  constexpr int kMaxDepth = 16;
  if (depth > kMaxDepth) throw std::runtime_error("is nested too deeply to be a key set");
  return true;
}

template <typename Import>
std::string to_pem(Import import) {
  gnutls_pubkey_t key = nullptr;
  check_gnutls(gnutls_pubkey_init(&key));
  const Owned<gnutls_pubkey_t, gnutls_pubkey_deinit> owner(key);
  check_gnutls(import(key));
  const int algorithm = gnutls_pubkey_get_pk_algorithm(key, nullptr);
  if (algorithm != GNUTLS_PK_RSA && algorithm != GNUTLS_PK_ECDSA) {
    throw std::runtime_error("holds a key that is neither RSA nor ECDSA");
  }
  gnutls_datum_t pem;
  check_gnutls(gnutls_pubkey_export2(key, GNUTLS_X509_FMT_PEM, &pem));
  return take_datum(pem);
}

std::vector<PublicKey> parse_key_set(const json& set) {
  std::vector<PublicKey> keys;
  for (const json& entry : set.value("keys", json::array({set}))) {
    const bool is_rsa = entry.value("kty", "") == "RSA";
    const json operations = entry.value("key_ops", json());
    const bool verifies = entry.value("use", "sig") == "sig" &&
                          (operations.empty() || std::ranges::count(operations, json("verify")) > 0);
    if (!verifies || (!is_rsa && entry.value("crv", "") != "P-256")) continue;
    const std::string first = from_base64url(entry.at(is_rsa ? "n" : "x").get<std::string>());
    const std::string second = from_base64url(entry.at(is_rsa ? "e" : "y").get<std::string>());
    const gnutls_datum_t one = as_datum(first);
    const gnutls_datum_t two = as_datum(second);
    const auto import = [&](gnutls_pubkey_t key) {
      return is_rsa ? gnutls_pubkey_import_rsa_raw(key, &one, &two)
                    : gnutls_pubkey_import_ecc_raw(key, GNUTLS_ECC_CURVE_SECP256R1, &one, &two);
    };
    keys.push_back({to_pem(import), entry.value("kid", "")});
  }
  if (keys.empty()) throw std::runtime_error("holds no RSA or P-256 signing key");
  return keys;
}

// GnuTLS reads only the first block that it is given.
std::vector<PublicKey> parse_pem(std::string_view text) {
  if (text.find("BEGIN CERTIFICATE") != text.rfind("BEGIN CERTIFICATE")) {
    throw std::runtime_error("holds a chain of certificates; keep only the platform's own");
  }
  std::vector<PublicKey> keys;
  for (std::size_t start = text.find(kPemStart); start != std::string_view::npos;
       start = text.find(kPemStart)) {
    const gnutls_datum_t block = as_datum(text.substr(start));
    text.remove_prefix(start + kPemStart.size());
    const bool is_certificate = text.starts_with("CERTIFICATE-");
    if (!is_certificate && !text.starts_with("PUBLIC KEY-")) continue;
    keys.push_back({to_pem([&](gnutls_pubkey_t key) {
      return is_certificate ? gnutls_pubkey_import_x509_raw(key, &block, GNUTLS_X509_FMT_PEM, 0)
                            : gnutls_pubkey_import(key, &block, GNUTLS_X509_FMT_PEM);
    })});
  }
  if (keys.empty()) throw std::runtime_error("holds no BEGIN PUBLIC KEY or BEGIN CERTIFICATE");
  return keys;
}

}  // namespace

std::vector<PublicKey> parse_public_keys(const std::string& text) {
  if (text.find('\0') != std::string::npos) throw std::runtime_error("is not UTF-8 text; save it as UTF-8");
  if (const json set = json::parse(text, refuse_deep_nesting, /*allow_exceptions=*/false); set.is_object()) {
    return parse_key_set(set);
  }
  if (text.find(kPemStart) == std::string::npos)
    throw std::runtime_error("is neither PEM nor well-formed JSON");
  return parse_pem(text);
}

std::vector<PublicKey> read_public_keys(const std::string& file) try {
  std::ifstream stream(file, std::ios::binary);
  if (!stream) throw std::runtime_error(std::generic_category().message(errno));
  return parse_public_keys(std::string(std::istreambuf_iterator<char>(stream), {}));
} catch (const std::exception& error) {
  throw std::runtime_error("access.platform_public_keys: " + name_unopened_file(file) + ": " + error.what());
}

}  // namespace holdfast::inline service
