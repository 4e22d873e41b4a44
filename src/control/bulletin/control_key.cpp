#include "control/bulletin/control_key.h"

#include <nettle/base16.h>
#include <nettle/eddsa.h>
#include <nettle/hmac.h>

#include <algorithm>
#include <stdexcept>

#include "control/bulletin/bulletin.h"

namespace holdfast::inline control {
namespace {

const std::uint8_t* bytes_at(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  base16_encode_update(text.data(), bytes.size(), bytes.data());
  return text;
}

// Empty if it is not hexadecimal.
std::string from_hex(std::string_view text) {
  std::string bytes(BASE16_DECODE_LENGTH(text.size()), '\0');
  std::size_t size = 0;
  base16_decode_ctx decoder{};
  base16_decode_init(&decoder);
  const bool is_read = base16_decode_update(&decoder, &size, reinterpret_cast<std::uint8_t*>(bytes.data()),
                                            text.size(), text.data()) == 1;
  return is_read && 2 * size == text.size() ? bytes : "";
}

}  // namespace

ControlKey::ControlKey(std::string_view secret) {
  constexpr std::string_view kPurpose = "control";
  hmac_sha256_ctx mac{};
  hmac_sha256_set_key(&mac, secret.size(), bytes_at(secret));
  hmac_sha256_update(&mac, kPurpose.size(), bytes_at(kPurpose));
  hmac_sha256_digest(&mac, private_.size(), private_.data());
  ed25519_sha512_public_key(public_.data(), private_.data());
}

std::string ControlKey::public_key() const {
  return to_hex(public_);
}

std::string ControlKey::sign(std::string_view text) const {
  std::string signature(ED25519_SIGNATURE_SIZE, '\0');
  ed25519_sha512_sign(public_.data(), private_.data(), text.size(), bytes_at(text),
                      reinterpret_cast<std::uint8_t*>(signature.data()));
  return signature;
}

bool is_public_key(std::string_view text) {
  return from_hex(text).size() == ED25519_KEY_SIZE;
}

bool is_signed_by_any(std::span<const std::string> public_keys, std::string_view text,
                      std::string_view signature) {
  return signature.size() == ED25519_SIGNATURE_SIZE &&
         std::ranges::any_of(public_keys, [&](const std::string& hex) {
           const std::string key = from_hex(hex);
           return key.size() == ED25519_KEY_SIZE &&
                  ed25519_sha512_verify(bytes_at(key), text.size(), bytes_at(text), bytes_at(signature)) == 1;
         });
}

std::string sign_bulletin(const Bulletin& bulletin, const ControlKey& key) {
  const std::string json = write_bulletin(bulletin);
  const std::string signature = key.sign(json);
  return to_hex({bytes_at(signature), signature.size()}) + '\n' + json;
}

Bulletin open_bulletin(std::string_view signed_text, std::span<const std::string> public_keys) {
  const std::size_t line_end = signed_text.find('\n');
  if (line_end == std::string_view::npos) throw std::invalid_argument("it is no bulletin");
  const std::string_view json = signed_text.substr(line_end + 1);
  if (!is_signed_by_any(public_keys, json, from_hex(signed_text.substr(0, line_end))))
    throw std::invalid_argument("no key of control.public_keys has signed the bulletin");
  return read_bulletin(json);
}

}  // namespace holdfast::inline control
