#pragma once

#include <gnutls/crypto.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "net/gnutls_support.h"

// Protection of 1-RTT packets with TLS_AES_128_GCM_SHA256 (RFC 9001, sections 5 and 6).
namespace holdfast::quic {

inline constexpr std::size_t kTagBytes = 16;
inline constexpr std::size_t kSampleBytes = 16;

using Secret = std::array<std::uint8_t, 32>;

struct TrafficSecrets {
  Secret client{};
  Secret server{};
};

// Protects the payloads of one direction, until the next key update.
class PayloadKey {
 public:
  explicit PayloadKey(const Secret& secret);

  [[nodiscard]] PayloadKey next() const;

  // `out` takes as many bytes as `plain` and the tag.
  void seal(std::uint64_t number, ByteView header, ByteView plain, std::uint8_t* out);
  // `out` takes `sealed` less its tag. False if the packet is not authentic.
  [[nodiscard]] bool open(std::uint64_t number, ByteView header, ByteView sealed, std::uint8_t* out);

 private:
  using Nonce = std::array<std::uint8_t, 12>;

  [[nodiscard]] Nonce nonce(std::uint64_t number) const;

  Owned<gnutls_aead_cipher_hd_t, gnutls_aead_cipher_deinit> cipher_;
  Nonce iv_;
  Secret secret_;
};

// Hides the packet numbers of one direction. It is never updated.
class HeaderKey {
 public:
  using Mask = std::array<std::uint8_t, kSampleBytes>;

  explicit HeaderKey(const Secret& secret);

  Mask mask(const std::uint8_t* sample);

 private:
  Owned<gnutls_cipher_hd_t, gnutls_cipher_deinit> cipher_;
};

}  // namespace holdfast::quic
