#include "transport/net/certificate.h"

#include <gnutls/crypto.h>
#include <gnutls/x509.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <system_error>
#include <utility>

#include "transport/net/gnutls_support.h"
#include "transport/net/quoting.h"

namespace holdfast::inline transport {
namespace {

using std::chrono::days;
using std::chrono::system_clock;
using X509 = Owned<gnutls_x509_crt_t, gnutls_x509_crt_deinit>;

constexpr days kBackdating{1};
constexpr days kValidity{13};
static_assert(kBackdating + 2 * CertificateRotation::kLongestTerm < kValidity);
constexpr std::size_t kMaxPemBytes = std::size_t{1} << 20;

X509 make_x509() {
  gnutls_x509_crt_t x509 = nullptr;
  check_gnutls(gnutls_x509_crt_init(&x509));
  return X509(x509);
}

// Some certificates end in the year 9999, which the clock cannot hold.
WallTime to_wall_time(time_t time) {
  return system_clock::from_time_t(std::clamp<time_t>(time, 0, system_clock::to_time_t(WallTime::max())));
}

Certificate from_pem(std::string chain_pem, std::string key_pem) {
  const TlsCredentials credentials = make_credentials(chain_pem, key_pem);
  gnutls_datum_t der{};
  check_gnutls(gnutls_certificate_get_crt_raw(credentials.get(), 0, 0, &der));
  const X509 leaf = make_x509();
  check_gnutls(gnutls_x509_crt_import(leaf.get(), &der, GNUTLS_X509_FMT_DER));
  return {.chain_pem = std::move(chain_pem),
          .key_pem = std::move(key_pem),
          .hash = hash_certificate({der.data, der.size}),
          .starts = to_wall_time(gnutls_x509_crt_get_activation_time(leaf.get())),
          .expires = to_wall_time(gnutls_x509_crt_get_expiration_time(leaf.get())),
          .is_rsa = gnutls_x509_crt_get_pk_algorithm(leaf.get(), nullptr) == GNUTLS_PK_RSA};
}

tl::expected<std::string, std::string> read_pem(const std::filesystem::path& path, std::string_view label) {
  std::ifstream file(path, std::ios::binary);
  if (const int error = errno; !file) {
    return tl::unexpected(name_unopened_file(path) + ": " + std::generic_category().message(error));
  }
  std::string text(kMaxPemBytes, '\0');
  text.resize(file.read(text.data(), kMaxPemBytes).gcount());
  const std::size_t start = text.find("-----BEGIN ");
  if (start == std::string::npos || text.find(std::string(label) + "-----") == std::string::npos) {
    return tl::unexpected(path.string() + ": holds no " + std::string(label) +
                          " in PEM form, which is ASCII text and not UTF-16 or DER");
  }
  return text.substr(start);
}

}  // namespace

CertificateHash hash_certificate(ByteView der) {
  CertificateHash hash{};
  check_gnutls(gnutls_hash_fast(GNUTLS_DIG_SHA256, der.data(), der.size(), hash.data()));
  return hash;
}

Certificate make_self_signed_certificate(WallTime now) {
  gnutls_x509_privkey_t new_key = nullptr;
  check_gnutls(gnutls_x509_privkey_init(&new_key));
  const Owned<gnutls_x509_privkey_t, gnutls_x509_privkey_deinit> key(new_key);
  check_gnutls(gnutls_x509_privkey_generate(key.get(), GNUTLS_PK_ECDSA,
                                            GNUTLS_CURVE_TO_BITS(GNUTLS_ECC_CURVE_SECP256R1), 0));

  std::array<std::uint8_t, 16> serial{};
  fill_random(serial);
  serial[0] = 1;  // positive, and of one length
  const WallTime start = now - kBackdating;
  const X509 x509 = make_x509();
  check_gnutls(gnutls_x509_crt_set_version(x509.get(), 3));
  check_gnutls(gnutls_x509_crt_set_serial(x509.get(), serial.data(), serial.size()));
  check_gnutls(gnutls_x509_crt_set_dn(x509.get(), "CN=holdfast", nullptr));
  check_gnutls(gnutls_x509_crt_set_activation_time(x509.get(), system_clock::to_time_t(start)));
  check_gnutls(gnutls_x509_crt_set_expiration_time(x509.get(), system_clock::to_time_t(start + kValidity)));
  check_gnutls(gnutls_x509_crt_set_key(x509.get(), key.get()));
  check_gnutls(gnutls_x509_crt_set_key_usage(x509.get(), GNUTLS_KEY_DIGITAL_SIGNATURE));
  check_gnutls(gnutls_x509_crt_sign2(x509.get(), x509.get(), key.get(), GNUTLS_DIG_SHA256, 0));

  gnutls_datum_t pem{};
  check_gnutls(gnutls_x509_crt_export2(x509.get(), GNUTLS_X509_FMT_PEM, &pem));
  std::string chain_pem = take_datum(pem);
  check_gnutls(
      gnutls_x509_privkey_export2_pkcs8(key.get(), GNUTLS_X509_FMT_PEM, nullptr, GNUTLS_PKCS_PLAIN, &pem));
  return from_pem(std::move(chain_pem), take_datum(pem));
}

tl::expected<Certificate, std::string> load_certificate(const std::filesystem::path& chain_file,
                                                        const std::filesystem::path& key_file) {
  const auto chain = read_pem(chain_file, "CERTIFICATE");
  if (!chain) return tl::unexpected(chain.error());
  const auto key = read_pem(key_file, "PRIVATE KEY");
  if (!key) return tl::unexpected(key.error());
  try {
    Certificate certificate = from_pem(*chain, *key);
    if (certificate.expires < system_clock::now()) {
      return tl::unexpected(chain_file.string() + ": the certificate has expired");
    }
    return certificate;
  } catch (const std::runtime_error& error) {
    return tl::unexpected(chain_file.string() + " with " + key_file.string() + ": " + error.what());
  }
}

CertificateRotation::CertificateRotation(WallTime now, std::chrono::seconds term)
    : term_(std::min(term, kLongestTerm)),
      term_start_(now),
      current_(make_self_signed_certificate(now)),
      next_(make_self_signed_certificate(now)) {}

bool CertificateRotation::advance(WallTime now) {
  // After a long sleep or a step of the clock, neither certificate would last a term.
  if (now < term_start_ - kBackdating || now + term_ > next_.expires) {
    *this = CertificateRotation(now, term_);
    return true;
  }
  if (now < term_start_ + term_) return false;
  term_start_ = now;
  current_ = std::exchange(next_, make_self_signed_certificate(now));
  return true;
}

}  // namespace holdfast::inline transport
