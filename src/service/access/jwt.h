#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "control/bulletin/control_key.h"
#include "service/access/public_keys.h"

namespace holdfast::inline service {

struct JwtAlgorithm;

// A JWT in compact form (RFC 7519), taken apart. Trust nothing in it until a key has verified it.
class Jwt {
 public:
  // Nothing if the text is damaged, or is some other kind of token.
  static std::optional<Jwt> parse(std::string_view text);
  // With HS256.
  static std::string sign(const nlohmann::json& claims, std::string_view secret);
  // With EdDSA (RFC 8037).
  static std::string sign(const nlohmann::json& claims, const ControlKey& key);

  // Each is false for the other's algorithms, so a public key is never taken for a secret.
  [[nodiscard]] bool is_signed_by_secret(std::string_view secret) const;
  [[nodiscard]] bool is_signed_by_one_of(std::span<const PublicKey> keys) const;
  [[nodiscard]] bool is_signed_by_control(const std::string& public_key) const;
  // Whether the signature has a length that its algorithm usually gives. If not, the text was cut or added
  // to.
  [[nodiscard]] bool looks_whole() const;

  [[nodiscard]] const std::string& key_id() const { return key_id_; }
  [[nodiscard]] const nlohmann::json& claims() const { return claims_; }
  // All but the signature, which can be written in several ways.
  [[nodiscard]] const std::string& signed_text() const { return signed_text_; }

 private:
  Jwt() = default;
  [[nodiscard]] bool is_signed_by_public_key(const std::string& pem) const;

  const JwtAlgorithm* algorithm_ = nullptr;  // null for one that is never accepted, such as "none"
  std::string key_id_;
  nlohmann::json claims_;
  std::string signed_text_;
  std::string signature_;
};

// Throws std::runtime_error if the text is not base64url.
std::string from_base64url(std::string_view text);

}  // namespace holdfast::inline service
