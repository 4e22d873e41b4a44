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

// AES-SIV draws no nonce, so all control hosts sign the same bytes.
class InputSeal {
 public:
  explicit InputSeal(std::string_view secret) {
    siv_cmac_aes128_set_key(&cipher_, derive_key(secret, "inputs").data());
  }

  void seal(BookedLecture& booking) const {
    if (booking.input.empty() || booking.input == kTestInput) return;
    Bytes sealed(booking.input.size() + SIV_DIGEST_SIZE);
    siv_cmac_aes128_encrypt_message(&cipher_, sizeof booking.id, nonce_of(booking), 0, nonce_of(booking),
                                    sealed.size(), sealed.data(), bytes_at(booking.input));
    booking.input = std::string(kMark) + to_hex(sealed);
  }

  void open(BookedLecture& booking) const {
    const std::string sealed =
        booking.input.starts_with(kMark) ? from_hex(booking.input.substr(kMark.size())) : "";
    if (sealed.size() <= SIV_DIGEST_SIZE) return;
    Bytes plain(sealed.size() - SIV_DIGEST_SIZE);
    if (siv_cmac_aes128_decrypt_message(&cipher_, sizeof booking.id, nonce_of(booking), 0, nonce_of(booking),
                                        plain.size(), plain.data(), bytes_at(sealed)) == 1)
      booking.input.assign(plain.begin(), plain.end());
  }

 private:
  static constexpr std::string_view kMark = "sealed:";

  static const std::uint8_t* nonce_of(const BookedLecture& booking) {
    return reinterpret_cast<const std::uint8_t*>(&booking.id);
  }

  siv_cmac_aes128_ctx cipher_{};
};

void change_inputs(Bulletin& bulletin, std::string_view secret,
                   void (InputSeal::*change)(BookedLecture&) const) {
  if (secret.empty()) return;
  const InputSeal seal(secret);
  for (auto& [id, lecture] : bulletin.lectures) (seal.*change)(lecture.booking);
  for (auto& [id, booking] : bulletin.closed) (seal.*change)(booking);
}

}  // namespace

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
  change_inputs(bulletin, input_secret, &InputSeal::seal);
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
  change_inputs(bulletin, input_secret, &InputSeal::open);
  return bulletin;
}

}  // namespace holdfast::inline control
