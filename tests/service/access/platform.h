#pragma once

#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>

#include <algorithm>
#include <array>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

// A learning platform's side of JWT, on another crypto library than the relay's.
namespace holdfast::platform {

using nlohmann::json;

inline const unsigned char* bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

inline unsigned char* bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

inline std::string base64url(const std::string& data) {
  std::string text(data.size() * 2 + 4, '\0');
  text.resize(EVP_EncodeBlock(bytes(text), bytes(data), static_cast<int>(data.size())));
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

inline std::string signed_part(const std::string& algorithm, const json& claims,
                               const json& more_header = json::object()) {
  json header{{"alg", algorithm}, {"typ", "JWT"}, {"kid", "1"}};
  header.merge_patch(more_header);
  return base64url(header.dump()) + '.' + base64url(claims.dump());
}

inline std::string sign_hmac(const json& claims, const std::string& secret,
                             const std::string& label = "HS256") {
  const std::string part = signed_part(label, claims);
  std::string mac(32, '\0');
  HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), bytes(part), part.size(), bytes(mac),
       nullptr);
  return part + '.' + base64url(mac);
}

inline std::string to_bytes(const BIGNUM* number, int size) {
  std::string data(size, '\0');
  BN_bn2binpad(number, bytes(data), size);
  return data;
}

inline std::string written(const auto& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), &BIO_free);
  write(memory.get());
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(memory.get(), &data));
  return {data, size};
}

class KeyPair {
 public:
  explicit KeyPair(bool is_rsa)
      : is_rsa_(is_rsa),
        key_(is_rsa ? EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", std::size_t{2048})
                    : EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"),
             &EVP_PKEY_free) {}

  [[nodiscard]] std::string pem() const {
    return written([&](BIO* memory) { PEM_write_bio_PUBKEY(memory, key_.get()); });
  }

  [[nodiscard]] std::string certificate() const {
    const std::unique_ptr<X509, decltype(&X509_free)> x509(X509_new(), &X509_free);
    X509_gmtime_adj(X509_getm_notBefore(x509.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(x509.get()), 3600);
    X509_set_pubkey(x509.get(), key_.get());
    X509_sign(x509.get(), key_.get(), EVP_sha256());
    return written([&](BIO* memory) { PEM_write_bio_X509(memory, x509.get()); });
  }

  [[nodiscard]] json jwk() const {
    if (is_rsa_) return {{"kty", "RSA"}, {"n", field(OSSL_PKEY_PARAM_RSA_N, 256)}, {"e", "AQAB"}};
    return {{"kty", "EC"},
            {"crv", "P-256"},
            {"x", field(OSSL_PKEY_PARAM_EC_PUB_X, 32)},
            {"y", field(OSSL_PKEY_PARAM_EC_PUB_Y, 32)}};
  }

  [[nodiscard]] std::string sign(const json& claims, const json& header = json::object()) const {
    const std::string algorithm = header.value("alg", is_rsa_ ? "RS256" : "ES256");
    const std::string part = signed_part(algorithm, claims, header);
    const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), &EVP_MD_CTX_free);
    EVP_PKEY_CTX* options = nullptr;
    EVP_DigestSignInit(context.get(), &options, EVP_get_digestbyname(("SHA" + algorithm.substr(2)).c_str()),
                       nullptr, key_.get());
    if (algorithm.starts_with("PS")) {
      EVP_PKEY_CTX_set_rsa_padding(options, RSA_PKCS1_PSS_PADDING);
      EVP_PKEY_CTX_set_rsa_pss_saltlen(options, RSA_PSS_SALTLEN_DIGEST);
    }
    std::string signature(256, '\0');
    std::size_t size = signature.size();
    EVP_DigestSign(context.get(), bytes(signature), &size, bytes(part), part.size());
    if (!is_rsa_) {
      const unsigned char* der = bytes(signature);
      ECDSA_SIG* pair = d2i_ECDSA_SIG(nullptr, &der, static_cast<long>(size));
      signature = to_bytes(ECDSA_SIG_get0_r(pair), 32) + to_bytes(ECDSA_SIG_get0_s(pair), 32);
      ECDSA_SIG_free(pair);
    }
    return part + '.' + base64url(signature);
  }

 private:
  [[nodiscard]] std::string field(const char* name, int size) const {
    BIGNUM* number = nullptr;
    EVP_PKEY_get_bn_param(key_.get(), name, &number);
    std::string text = base64url(to_bytes(number, size));
    BN_free(number);
    return text;
  }

  bool is_rsa_;
  std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key_;
};

}  // namespace holdfast::platform
