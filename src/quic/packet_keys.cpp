#include "quic/packet_keys.h"

#include <string>

#include "base/invariant.h"

namespace holdfast::quic {
namespace {

constexpr std::size_t kKeyBytes = 16;

// HKDF-Expand-Label of TLS 1.3, with no context.
template <std::size_t kSize>
std::array<std::uint8_t, kSize> derive(const Secret& secret, const std::string& name) {
  const std::string label = "tls13 " + name;
  const std::string info = std::string{0, kSize, static_cast<char>(label.size())} + label + '\0';
  const gnutls_datum_t secret_datum = as_datum(secret);
  const gnutls_datum_t info_datum = as_datum(info);
  std::array<std::uint8_t, kSize> derived{};
  check_gnutls(gnutls_hkdf_expand(GNUTLS_MAC_SHA256, &secret_datum, &info_datum, derived.data(), kSize));
  return derived;
}

}  // namespace

PayloadKey::PayloadKey(const Secret& secret)
    : iv_(derive<sizeof(Nonce)>(secret, "quic iv")), secret_(secret) {
  const auto key = derive<kKeyBytes>(secret, "quic key");
  const gnutls_datum_t datum = as_datum(key);
  gnutls_aead_cipher_hd_t cipher = nullptr;
  check_gnutls(gnutls_aead_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_GCM, &datum));
  cipher_.reset(cipher);
}

PayloadKey PayloadKey::next() const {
  return PayloadKey(derive<sizeof(Secret)>(secret_, "quic ku"));
}

void PayloadKey::seal(std::uint64_t number, ByteView header, ByteView plain, std::uint8_t* out) {
  const Nonce once = nonce(number);
  std::size_t size = plain.size() + kTagBytes;
  invariant(gnutls_aead_cipher_encrypt(cipher_.get(), once.data(), once.size(), header.data(), header.size(),
                                       kTagBytes, plain.data(), plain.size(), out, &size) == 0,
            "a packet is sealed");
}

bool PayloadKey::open(std::uint64_t number, ByteView header, ByteView sealed, std::uint8_t* out) {
  const Nonce once = nonce(number);
  std::size_t size = sealed.size() - kTagBytes;
  return gnutls_aead_cipher_decrypt(cipher_.get(), once.data(), once.size(), header.data(), header.size(),
                                    kTagBytes, sealed.data(), sealed.size(), out, &size) == 0;
}

PayloadKey::Nonce PayloadKey::nonce(std::uint64_t number) const {
  Nonce once = iv_;
  for (std::size_t i = 0; i < sizeof(number); ++i) once[once.size() - 1 - i] ^= number >> (8 * i);
  return once;
}

HeaderKey::HeaderKey(const Secret& secret) {
  const auto key = derive<kKeyBytes>(secret, "quic hp");
  const gnutls_datum_t datum = as_datum(key);
  gnutls_cipher_hd_t cipher = nullptr;
  check_gnutls(gnutls_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_CBC, &datum, nullptr));
  cipher_.reset(cipher);
}

// GnuTLS has no ECB, which for one block is CBC from zero.
HeaderKey::Mask HeaderKey::mask(const std::uint8_t* sample) {
  Mask block{};
  gnutls_cipher_set_iv(cipher_.get(), block.data(), block.size());
  invariant(gnutls_cipher_encrypt2(cipher_.get(), sample, kSampleBytes, block.data(), block.size()) == 0,
            "a header mask is made");
  return block;
}

}  // namespace holdfast::quic
