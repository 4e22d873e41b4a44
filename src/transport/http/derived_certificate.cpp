#include "transport/http/derived_certificate.h"

#include <gnutls/abstract.h>
#include <gnutls/x509.h>
#include <openssl/ec.h>
#include <openssl/obj_mac.h>

#include "core/base/invariant.h"
#include "transport/net/gnutls_support.h"

namespace holdfast::inline transport {
namespace {

using PrivateKey = Owned<gnutls_privkey_t, gnutls_privkey_deinit>;

constexpr std::size_t kCoordinateBytes = 32;
// The start of 2020, and the end that means none (RFC 5280, section 4.1.2.5).
constexpr time_t kStart = 1'577'836'800;
constexpr time_t kNoEnd = -1;

// P-256, since browsers take no Ed25519. GnuTLS cannot work out a public point, and OpenSSL 3.0 cannot sign
// without chance, so it takes both.
PrivateKey derive_key(std::string_view secret, const std::string& name) {
  std::array<std::uint8_t, kCoordinateBytes> scalar{};
  const std::string purpose = "certificate " + name;
  check_gnutls(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), purpose.data(),
                                purpose.size(), scalar.data()));
  scalar[0] &= 0x7f;  // below the group's order

  const Owned<EC_GROUP*, EC_GROUP_free> curve(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1));
  const Owned<BIGNUM*, BN_clear_free> number(BN_bin2bn(scalar.data(), scalar.size(), nullptr));
  const Owned<EC_POINT*, EC_POINT_free> point(EC_POINT_new(curve.get()));
  std::array<std::uint8_t, 1 + 2 * kCoordinateBytes> encoded{};
  invariant(EC_POINT_mul(curve.get(), point.get(), number.get(), nullptr, nullptr, nullptr) == 1 &&
                EC_POINT_point2oct(curve.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED, encoded.data(),
                                   encoded.size(), nullptr) == encoded.size(),
            "OpenSSL has P-256");

  gnutls_privkey_t made = nullptr;
  check_gnutls(gnutls_privkey_init(&made));
  PrivateKey key(made);
  const gnutls_datum_t x = as_datum(std::span(encoded).subspan(1, kCoordinateBytes));
  const gnutls_datum_t y = as_datum(std::span(encoded).last(kCoordinateBytes));
  const gnutls_datum_t k = as_datum(scalar);
  check_gnutls(gnutls_privkey_import_ecc_raw(key.get(), GNUTLS_ECC_CURVE_SECP256R1, &x, &y, &k));
  return key;
}

}  // namespace

DerivedCertificate derive_certificate(std::string_view secret, const std::string& name) {
  const PrivateKey key = derive_key(secret, name);
  gnutls_x509_privkey_t exported = nullptr;
  check_gnutls(gnutls_privkey_export_x509(key.get(), &exported));
  const Owned<gnutls_x509_privkey_t, gnutls_x509_privkey_deinit> x509_key(exported);
  gnutls_x509_crt_t made = nullptr;
  check_gnutls(gnutls_x509_crt_init(&made));
  const Owned<gnutls_x509_crt_t, gnutls_x509_crt_deinit> x509(made);

  check_gnutls(gnutls_x509_crt_set_key(made, exported));
  CertificateHash pin{};
  std::size_t size = pin.size();
  check_gnutls(gnutls_x509_crt_get_key_id(made, GNUTLS_KEYID_USE_SHA256, pin.data(), &size));
  // Firefox refuses two certificates of one name and number.
  std::array<std::uint8_t, 16> serial{1};
  std::copy_n(pin.begin(), serial.size() - 1, serial.begin() + 1);
  check_gnutls(gnutls_x509_crt_set_version(made, 3));
  check_gnutls(gnutls_x509_crt_set_serial(made, serial.data(), serial.size()));
  check_gnutls(gnutls_x509_crt_set_dn(made, ("CN=" + name).c_str(), nullptr));
  check_gnutls(gnutls_x509_crt_set_activation_time(made, kStart));
  check_gnutls(gnutls_x509_crt_set_expiration_time(made, kNoEnd));
  check_gnutls(gnutls_x509_crt_set_basic_constraints(made, 0, -1));
  check_gnutls(gnutls_x509_crt_set_key_usage(made, GNUTLS_KEY_DIGITAL_SIGNATURE));
  check_gnutls(gnutls_x509_crt_set_subject_alt_name(made, GNUTLS_SAN_DNSNAME, name.data(),
                                                    static_cast<unsigned>(name.size()), GNUTLS_FSAN_SET));
  check_gnutls(gnutls_x509_crt_privkey_sign(made, made, key.get(), GNUTLS_DIG_SHA256,
                                            GNUTLS_PRIVKEY_FLAG_REPRODUCIBLE));

  DerivedCertificate derived;
  gnutls_datum_t text{};
  check_gnutls(gnutls_x509_crt_export2(made, GNUTLS_X509_FMT_PEM, &text));
  derived.certificate.chain_pem = take_datum(text);
  check_gnutls(
      gnutls_x509_privkey_export2_pkcs8(exported, GNUTLS_X509_FMT_PEM, nullptr, GNUTLS_PKCS_PLAIN, &text));
  derived.certificate.key_pem = take_datum(text);
  const gnutls_datum_t pin_bytes = as_datum(pin);
  check_gnutls(gnutls_base64_encode2(&pin_bytes, &text));
  derived.key_pin = take_datum(text);
  return derived;
}

}  // namespace holdfast::inline transport
