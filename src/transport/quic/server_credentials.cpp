#include "transport/quic/server_credentials.h"

#include <gnutls/abstract.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>

#include <array>

namespace holdfast::inline transport::quic {
namespace {

using OpenSslKey = Owned<EVP_PKEY*, EVP_PKEY_free>;

constexpr unsigned kLongestChain = 16;

int describe(gnutls_privkey_t /*wrapper*/, unsigned question, void* held) {
  const auto* key = static_cast<EVP_PKEY*>(held);
  if ((question & GNUTLS_PRIVKEY_INFO_PK_ALGO) != 0) return GNUTLS_PK_RSA;
  if ((question & GNUTLS_PRIVKEY_INFO_PK_ALGO_BITS) != 0) return EVP_PKEY_get_bits(key);
  if ((question & GNUTLS_PRIVKEY_INFO_HAVE_SIGN_ALGO) == 0) return GNUTLS_E_UNKNOWN_PK_ALGORITHM;
  // TLS 1.3 has no other padding for RSA.
  const auto wanted = static_cast<gnutls_sign_algorithm_t>(GNUTLS_FLAGS_TO_SIGN_ALGO(question));
  return gnutls_sign_get_pk_algorithm(wanted) == GNUTLS_PK_RSA_PSS ? 1 : 0;
}

int sign_hash(gnutls_privkey_t /*wrapper*/, gnutls_sign_algorithm_t scheme, void* held, unsigned /*flags*/,
              const gnutls_datum_t* hash, gnutls_datum_t* signature) {
  auto* key = static_cast<EVP_PKEY*>(held);
  const Owned<EVP_PKEY_CTX*, EVP_PKEY_CTX_free> owned(EVP_PKEY_CTX_new(key, nullptr));
  EVP_PKEY_CTX* context = owned.get();
  if (context == nullptr || EVP_PKEY_sign_init(context) != 1) return GNUTLS_E_PK_SIGN_FAILED;
  const char* digest = gnutls_digest_get_name(gnutls_sign_get_hash_algorithm(scheme));
  if (EVP_PKEY_CTX_set_rsa_padding(context, RSA_PKCS1_PSS_PADDING) != 1 ||
      EVP_PKEY_CTX_set_signature_md(context, EVP_get_digestbyname(digest)) != 1 ||
      EVP_PKEY_CTX_set_rsa_pss_saltlen(context, RSA_PSS_SALTLEN_DIGEST) != 1)
    return GNUTLS_E_PK_SIGN_FAILED;
  auto size = static_cast<std::size_t>(EVP_PKEY_get_size(key));
  void* bytes = gnutls_malloc(size);
  if (bytes == nullptr ||
      EVP_PKEY_sign(context, static_cast<unsigned char*>(bytes), &size, hash->data, hash->size) != 1) {
    gnutls_free(bytes);
    return GNUTLS_E_PK_SIGN_FAILED;
  }
  *signature = {.data = static_cast<unsigned char*>(bytes), .size = static_cast<unsigned>(size)};
  return 0;
}

OpenSslKey read_key(const std::string& pem) {
  const Owned<BIO*, BIO_free> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::string no_password;
  OpenSslKey key(PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, no_password.data()));
  if (!key) throw std::runtime_error("the private key: check that its lines are whole and not indented");
  return key;
}

Owned<gnutls_privkey_t, gnutls_privkey_deinit> wrap(OpenSslKey key) {
  gnutls_privkey_t made = nullptr;
  check_gnutls(gnutls_privkey_init(&made));
  Owned<gnutls_privkey_t, gnutls_privkey_deinit> wrapper(made);
  const auto release = [](gnutls_privkey_t /*wrapper*/, void* held) {
    EVP_PKEY_free(static_cast<EVP_PKEY*>(held));
  };
  check_gnutls(
      gnutls_privkey_import_ext4(made, key.release(), nullptr, sign_hash, nullptr, release, describe, 0));
  return wrapper;
}

}  // namespace

TlsCredentials make_server_credentials(const Certificate& certificate) {
  if (!certificate.is_rsa) return make_credentials(certificate.chain_pem, certificate.key_pem);
  TlsCredentials credentials = make_credentials();
  // The pair was checked when it was loaded.
  gnutls_certificate_set_flags(credentials.get(), GNUTLS_CERTIFICATE_SKIP_KEY_CERT_MATCH);
  auto key = wrap(read_key(certificate.key_pem));
  std::array<gnutls_pcert_st, kLongestChain> chain{};
  unsigned length = kLongestChain;
  const gnutls_datum_t text = as_datum(certificate.chain_pem);
  check_gnutls(gnutls_pcert_list_import_x509_raw(chain.data(), &length, &text, GNUTLS_X509_FMT_PEM,
                                                 GNUTLS_X509_CRT_LIST_SORT));
  check_gnutls(gnutls_certificate_set_key(credentials.get(), nullptr, 0, chain.data(),
                                          static_cast<int>(length), key.release()));
  return credentials;
}

}  // namespace holdfast::inline transport::quic
