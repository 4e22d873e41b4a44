#pragma once

#include "transport/quic/aes.h"

// The keys of 1-RTT packets, for TLS_AES_128_GCM_SHA256 (RFC 9001, sections 5 and 6).
namespace holdfast::inline transport::quic {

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

  // As AesGcm's.
  void seal(std::uint64_t number, ByteView header, ByteView plain, std::uint8_t* out);
  [[nodiscard]] bool open(std::uint64_t number, ByteView header, ByteView sealed, std::uint8_t* out);

 private:
  [[nodiscard]] Nonce nonce(std::uint64_t number) const;

  Nonce iv_;
  Secret secret_;
  AesGcm cipher_;
};

// Hides the packet numbers of one direction. It is never updated.
AesBlockCipher make_header_key(const Secret& secret);

}  // namespace holdfast::inline transport::quic
