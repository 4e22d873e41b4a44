#pragma once

#include <gnutls/crypto.h>
#include <gnutls/gnutls.h>

#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>

namespace holdfast::inline transport {

template <auto kRelease>
struct Releaser {
  void operator()(auto* handle) const { kRelease(handle); }
};

// Owns a C library's handle.
template <typename Handle, auto kRelease>
using Owned = std::unique_ptr<std::remove_pointer_t<Handle>, Releaser<kRelease>>;

using TlsCredentials = Owned<gnutls_certificate_credentials_t, gnutls_certificate_free_credentials>;

// For calls that no peer can make fail.
inline void check_gnutls(int result) {
  if (result < 0) throw std::runtime_error(gnutls_strerror(result));
}

inline void fill_random(std::span<std::uint8_t> bytes) {
  check_gnutls(gnutls_rnd(GNUTLS_RND_RANDOM, bytes.data(), bytes.size()));
}

// A view of `bytes`, which GnuTLS only reads.
inline gnutls_datum_t as_datum(const auto& bytes) {
  const void* data = bytes.data();
  return {.data = static_cast<unsigned char*>(const_cast<void*>(data)),
          .size = static_cast<unsigned>(bytes.size())};
}

// Takes over what GnuTLS has allocated.
inline std::string take_datum(const gnutls_datum_t& datum) {
  std::string text(datum.data, datum.data + datum.size);
  void* allocated = datum.data;
  gnutls_free(allocated);
  return text;
}

inline TlsCredentials make_credentials() {
  gnutls_certificate_credentials_t credentials = nullptr;
  check_gnutls(gnutls_certificate_allocate_credentials(&credentials));
  return TlsCredentials(credentials);
}

// Throws std::runtime_error if the texts are not PEM, or do not belong together.
inline TlsCredentials make_credentials(const std::string& chain_pem, const std::string& key_pem) {
  TlsCredentials credentials = make_credentials();
  const gnutls_datum_t chain = as_datum(chain_pem);
  const gnutls_datum_t key = as_datum(key_pem);
  check_gnutls(gnutls_certificate_set_x509_key_mem(credentials.get(), &chain, &key, GNUTLS_X509_FMT_PEM));
  return credentials;
}

}  // namespace holdfast::inline transport
