#include "transport/quic/packet_keys.h"

#include <string>

namespace holdfast::inline transport::quic {
namespace {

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
    : iv_(derive<sizeof(Nonce)>(secret, "quic iv")),
      secret_(secret),
      cipher_(derive<sizeof(AesKey)>(secret, "quic key")) {}

PayloadKey PayloadKey::next() const {
  return PayloadKey(derive<sizeof(Secret)>(secret_, "quic ku"));
}

void PayloadKey::seal(std::uint64_t number, ByteView header, ByteView plain, std::uint8_t* out) {
  cipher_.seal(nonce(number), header, plain, out);
}

bool PayloadKey::open(std::uint64_t number, ByteView header, ByteView sealed, std::uint8_t* out) {
  return cipher_.open(nonce(number), header, sealed, out);
}

Nonce PayloadKey::nonce(std::uint64_t number) const {
  Nonce once = iv_;
  for (std::size_t i = 0; i < sizeof(number); ++i) once[once.size() - 1 - i] ^= number >> (8 * i);
  return once;
}

AesBlockCipher make_header_key(const Secret& secret) {
  return AesBlockCipher(derive<sizeof(AesKey)>(secret, "quic hp"));
}

}  // namespace holdfast::inline transport::quic
