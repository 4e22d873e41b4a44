#include "control/bulletin/control_key.h"

#include <nettle/base16.h>
#include <nettle/eddsa.h>
#include <nettle/hmac.h>
#include <nettle/siv-cmac.h>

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

std::array<std::uint8_t, 32> derive_key(std::string_view secret, std::string_view purpose) {
  std::array<std::uint8_t, 32> key{};
  hmac_sha256_ctx mac{};
  hmac_sha256_set_key(&mac, secret.size(), bytes_at(secret));
  hmac_sha256_update(&mac, purpose.size(), bytes_at(purpose));
  hmac_sha256_digest(&mac, key.size(), key.data());
  return key;
}

constexpr std::string_view kSealed = "sealed:";

std::string_view place_of(const BookedLecture& booking) {
  return {reinterpret_cast<const char*>(&booking.id), sizeof booking.id};
}

void seal_input(const Seal& seal, BookedLecture& booking) {
  if (booking.input.empty() || booking.input == kTestInput) return;
  const std::string sealed = seal.close(booking.input, place_of(booking));
  booking.input = std::string(kSealed) + to_hex({bytes_at(sealed), sealed.size()});
}

void open_input(const Seal& seal, BookedLecture& booking) {
  if (!booking.input.starts_with(kSealed)) return;
  booking.input =
      seal.open(from_hex(booking.input.substr(kSealed.size())), place_of(booking)).value_or(booking.input);
}

void change_inputs(Bulletin& bulletin, std::string_view secret, void (*change)(const Seal&, BookedLecture&)) {
  if (secret.empty()) return;
  const Seal seal(secret, "inputs");
  for (auto& [id, lecture] : bulletin.lectures) change(seal, lecture.booking);
  for (auto& [id, booking] : bulletin.closed) change(seal, booking);
}

}  // namespace

Seal::Seal(std::string_view secret, std::string_view purpose) : key_(derive_key(secret, purpose)) {}

std::string Seal::close(std::string_view plain, std::string_view place) const {
  siv_cmac_aes128_ctx cipher{};
  siv_cmac_aes128_set_key(&cipher, key_.data());
  std::string sealed(plain.size() + SIV_DIGEST_SIZE, '\0');
  siv_cmac_aes128_encrypt_message(&cipher, place.size(), bytes_at(place), 0, bytes_at(place), sealed.size(),
                                  reinterpret_cast<std::uint8_t*>(sealed.data()), bytes_at(plain));
  return sealed;
}

std::optional<std::string> Seal::open(std::string_view sealed, std::string_view place) const {
  if (sealed.size() <= SIV_DIGEST_SIZE) return std::nullopt;
  siv_cmac_aes128_ctx cipher{};
  siv_cmac_aes128_set_key(&cipher, key_.data());
  std::string plain(sealed.size() - SIV_DIGEST_SIZE, '\0');
  if (siv_cmac_aes128_decrypt_message(&cipher, place.size(), bytes_at(place), 0, bytes_at(place),
                                      plain.size(), reinterpret_cast<std::uint8_t*>(plain.data()),
                                      bytes_at(sealed)) != 1)
    return std::nullopt;
  return plain;
}

ControlKey::ControlKey(std::string_view secret) : private_(derive_key(secret, "control")) {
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

std::string sign_bulletin(Bulletin bulletin, const ControlKey& key, std::string_view input_secret) {
  change_inputs(bulletin, input_secret, seal_input);
  const std::string json = write_bulletin(bulletin);
  const std::string signature = key.sign(json);
  return to_hex({bytes_at(signature), signature.size()}) + '\n' + json;
}

Bulletin open_bulletin(std::string_view signed_text, std::span<const std::string> public_keys,
                       std::string_view input_secret) {
  const std::size_t line_end = signed_text.find('\n');
  if (line_end == std::string_view::npos) throw std::invalid_argument("it is no bulletin");
  const std::string_view json = signed_text.substr(line_end + 1);
  if (!is_signed_by_any(public_keys, json, from_hex(signed_text.substr(0, line_end))))
    throw std::invalid_argument("no key of control.public_keys has signed the bulletin");
  Bulletin bulletin = read_bulletin(json);
  change_inputs(bulletin, input_secret, open_input);
  return bulletin;
}

}  // namespace holdfast::inline control
