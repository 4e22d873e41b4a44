#pragma once

#include <array>
#include <cstdint>

#include "core/base/bytes.h"
#include "transport/net/gnutls_support.h"

// The two ciphers of a packet. On x86-64 they are Intel's IPsec library's, which uses 512-bit AES
// instructions and keeps its keys inside the connection, with no pointers to chase. Elsewhere they are
// GnuTLS's.
namespace holdfast::inline transport::quic {

inline constexpr std::size_t kTagBytes = 16;

using AesKey = std::array<std::uint8_t, 16>;
using AesBlock = std::array<std::uint8_t, 16>;
using Nonce = std::array<std::uint8_t, 12>;

#ifdef HOLDFAST_IPSEC_MB
struct alignas(64) GcmState {
  std::array<std::uint8_t, 1024> bytes;
};
struct alignas(16) BlockState {
  std::array<AesBlock, 11> round_keys;
};
#else
using GcmState = Owned<gnutls_aead_cipher_hd_t, gnutls_aead_cipher_deinit>;
using BlockState = Owned<gnutls_cipher_hd_t, gnutls_cipher_deinit>;
#endif

class AesGcm {
 public:
  explicit AesGcm(const AesKey& key);

  // `out` takes as many bytes as `plain` and the tag.
  void seal(const Nonce& nonce, ByteView header, ByteView plain, std::uint8_t* out);
  // `out` takes `sealed` less its tag. False if it is not authentic.
  [[nodiscard]] bool open(const Nonce& nonce, ByteView header, ByteView sealed, std::uint8_t* out);

 private:
  GcmState state_;
};

class AesBlockCipher {
 public:
  explicit AesBlockCipher(const AesKey& key);

  AesBlock encrypt(const std::uint8_t* block);

 private:
  BlockState state_;
};

}  // namespace holdfast::inline transport::quic
