#include "service/access/jwt.h"

#include <gnutls/abstract.h>

#include <algorithm>
#include <array>

#include "service/access/secrets.h"
#include "transport/net/gnutls_support.h"

namespace holdfast::inline service {

struct JwtAlgorithm {
  std::string_view name;
  gnutls_mac_algorithm_t mac = GNUTLS_MAC_UNKNOWN;
  gnutls_sign_algorithm_t signature = GNUTLS_SIGN_UNKNOWN;
  std::size_t signature_bytes = 0;  // for RSA, the key decides
};

namespace {

using nlohmann::json;

// RFC 7518, section 3.1.
constexpr std::array<JwtAlgorithm, 13> kAlgorithms{{
    {.name = "HS256", .mac = GNUTLS_MAC_SHA256, .signature_bytes = 32},
    {.name = "HS384", .mac = GNUTLS_MAC_SHA384, .signature_bytes = 48},
    {.name = "HS512", .mac = GNUTLS_MAC_SHA512, .signature_bytes = 64},
    {.name = "RS256", .signature = GNUTLS_SIGN_RSA_SHA256},
    {.name = "RS384", .signature = GNUTLS_SIGN_RSA_SHA384},
    {.name = "RS512", .signature = GNUTLS_SIGN_RSA_SHA512},
    {.name = "PS256", .signature = GNUTLS_SIGN_RSA_PSS_RSAE_SHA256},
    {.name = "PS384", .signature = GNUTLS_SIGN_RSA_PSS_RSAE_SHA384},
    {.name = "PS512", .signature = GNUTLS_SIGN_RSA_PSS_RSAE_SHA512},
    {.name = "ES256", .signature = GNUTLS_SIGN_ECDSA_SHA256, .signature_bytes = 64},
    {.name = "ES384", .signature = GNUTLS_SIGN_ECDSA_SHA384, .signature_bytes = 96},
    {.name = "ES512", .signature = GNUTLS_SIGN_ECDSA_SHA512, .signature_bytes = 132},
    {.name = "EdDSA", .signature_bytes = 64},
}};
constexpr std::array<std::size_t, 3> kUsualRsaBytes{256, 384, 512};

std::string to_base64url(const std::string& bytes) {
  const gnutls_datum_t plain = as_datum(bytes);
  gnutls_datum_t encoded;
  check_gnutls(gnutls_base64_encode2(&plain, &encoded));
  std::string text = take_datum(encoded);
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

std::string hmac(gnutls_mac_algorithm_t mac, std::string_view secret, std::string_view text) {
  std::string digest(gnutls_hmac_get_len(mac), '\0');
  check_gnutls(gnutls_hmac_fast(mac, secret.data(), secret.size(), text.data(), text.size(), digest.data()));
  return digest;
}

// JWS gives ECDSA's two numbers side by side, and GnuTLS takes them in DER.
std::string to_der(std::string_view pair) {
  const gnutls_datum_t r = as_datum(pair.substr(0, pair.size() / 2));
  const gnutls_datum_t s = as_datum(pair.substr(pair.size() / 2));
  gnutls_datum_t der;
  check_gnutls(gnutls_encode_rs_value(&der, &r, &s));
  return take_datum(der);
}

// A platform signs other things with the same key, such as logout+jwt. An access token is at+jwt (RFC 9068).
bool may_be_a_ticket(std::string type) {
  constexpr std::string_view kPrefix = "application/";
  std::ranges::transform(type, type.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (type.starts_with(kPrefix)) type.erase(0, kPrefix.size());
  return type == "jwt" || type == "at+jwt";
}

}  // namespace

std::string from_base64url(std::string_view text) {
  if (text.empty()) return {};
  std::string padded(text);
  std::ranges::replace(padded, '-', '+');
  std::ranges::replace(padded, '_', '/');
  padded.resize((padded.size() + 3) / 4 * 4, '=');
  const gnutls_datum_t encoded = as_datum(padded);
  gnutls_datum_t decoded;
  check_gnutls(gnutls_base64_decode2(&encoded, &decoded));
  return take_datum(decoded);
}

std::optional<Jwt> Jwt::parse(std::string_view text) try {
  if (std::ranges::count(text, '.') != 2) return std::nullopt;
  const std::size_t first = text.find('.');
  const std::size_t second = text.rfind('.');
  const json header = json::parse(from_base64url(text.substr(0, first)));
  // "crit" lists extensions that a reader must understand, and this one knows none.
  if (!may_be_a_ticket(header.value("typ", "JWT")) || header.contains("crit")) return std::nullopt;

  Jwt jwt;
  const auto* known =
      std::ranges::find(kAlgorithms, header.at("alg").get<std::string>(), &JwtAlgorithm::name);
  if (known != kAlgorithms.end()) jwt.algorithm_ = known;
  if (const auto id = header.find("kid"); id != header.end() && id->is_string()) jwt.key_id_ = *id;
  jwt.claims_ = json::parse(from_base64url(text.substr(first + 1, second - first - 1)));
  // Some platforms write a claim that they do not have as null.
  if (jwt.claims_.is_object()) {
    std::erase_if(jwt.claims_.get_ref<json::object_t&>(),
                  [](const auto& claim) { return claim.second.is_null(); });
  }
  jwt.signed_text_ = text.substr(0, second);
  jwt.signature_ = from_base64url(text.substr(second + 1));
  return jwt;
} catch (const std::exception&) {
  return std::nullopt;
}

std::string Jwt::sign(const json& claims, std::string_view secret) {
  const std::string text = to_base64url(R"({"alg":"HS256","typ":"JWT"})") + '.' + to_base64url(claims.dump());
  return text + '.' + to_base64url(hmac(GNUTLS_MAC_SHA256, secret, text));
}

std::string Jwt::sign(const json& claims, const ControlKey& key) {
  const std::string text = to_base64url(R"({"alg":"EdDSA"})") + '.' + to_base64url(claims.dump());
  return text + '.' + to_base64url(key.sign(text));
}

bool Jwt::is_signed_by_control(const std::string& public_key) const {
  return algorithm_ != nullptr && algorithm_->name == "EdDSA" &&
         is_signed_by_any({&public_key, 1}, signed_text_, signature_);
}

bool Jwt::is_signed_by_secret(std::string_view secret) const {
  return algorithm_ != nullptr && algorithm_->mac != GNUTLS_MAC_UNKNOWN &&
         same_secret(signature_, hmac(algorithm_->mac, secret, signed_text_));
}

// Each try stalls the thread, so a token that names a known key gets that one alone.
bool Jwt::is_signed_by_one_of(std::span<const PublicKey> keys) const {
  const bool is_named = !key_id_.empty() && std::ranges::count(keys, key_id_, &PublicKey::id) > 0;
  return std::ranges::any_of(keys, [&](const PublicKey& key) {
    return (!is_named || key.id == key_id_) && is_signed_by_public_key(key.pem);
  });
}

bool Jwt::is_signed_by_public_key(const std::string& pem) const {
  if (algorithm_ == nullptr || algorithm_->signature == GNUTLS_SIGN_UNKNOWN) return false;
  const bool is_ecdsa = gnutls_sign_get_pk_algorithm(algorithm_->signature) == GNUTLS_PK_ECDSA;
  if (is_ecdsa && !looks_whole()) return false;

  gnutls_pubkey_t key = nullptr;
  check_gnutls(gnutls_pubkey_init(&key));
  const Owned<gnutls_pubkey_t, gnutls_pubkey_deinit> owner(key);
  const gnutls_datum_t key_text = as_datum(pem);
  check_gnutls(gnutls_pubkey_import(key, &key_text, GNUTLS_X509_FMT_PEM));
  const std::string encoded = is_ecdsa ? to_der(signature_) : signature_;
  const gnutls_datum_t signature = as_datum(encoded);
  const gnutls_datum_t text = as_datum(signed_text_);
  return gnutls_pubkey_verify_data2(key, algorithm_->signature, 0, &text, &signature) >= 0;
}

bool Jwt::looks_whole() const {
  if (algorithm_ == nullptr) return true;
  return algorithm_->signature_bytes == 0 ? std::ranges::count(kUsualRsaBytes, signature_.size()) > 0
                                          : signature_.size() == algorithm_->signature_bytes;
}

}  // namespace holdfast::inline service
