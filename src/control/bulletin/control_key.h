#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace holdfast::inline control {

inline constexpr const char* kTakesNoPlan = "It takes no plan. Compare its control.public_keys.";

struct Bulletin;

// The Ed25519 key with which control signs bulletins and students' links. Other hosts have only its public
// half.
class ControlKey {
 public:
  explicit ControlKey(std::string_view secret);

  // 64 hexadecimal digits.
  [[nodiscard]] std::string public_key() const;
  // 64 bytes.
  [[nodiscard]] std::string sign(std::string_view text) const;

 private:
  std::array<std::uint8_t, 32> private_{};
  std::array<std::uint8_t, 32> public_{};
};

// AES-SIV, which draws no nonce, so all control hosts make the same bytes.
class Seal {
 public:
  Seal(std::string_view secret, std::string_view purpose);

  // `place` is not empty, and only the same opens it.
  [[nodiscard]] std::string close(std::string_view plain, std::string_view place) const;
  [[nodiscard]] std::optional<std::string> open(std::string_view sealed, std::string_view place) const;

 private:
  std::array<std::uint8_t, 32> key_;
};

bool is_public_key(std::string_view text);
bool is_signed_by_any(std::span<const std::string> public_keys, std::string_view text,
                      std::string_view signature);

// A line with the signature in hexadecimal, and then the JSON. Hosts store these very bytes.
// With an `input_secret` the bookings' inputs are sealed, since they may hold cameras' passwords.
std::string sign_bulletin(Bulletin bulletin, const ControlKey& key, std::string_view input_secret = {});
// Throws std::invalid_argument with the cause. Inputs that the secret does not open stay sealed.
Bulletin open_bulletin(std::string_view signed_text, std::span<const std::string> public_keys,
                       std::string_view input_secret = {});

}  // namespace holdfast::inline control
