#include "transport/net/renewal.h"

#include <gnutls/x509.h>

#include "transport/net/gnutls_support.h"

namespace holdfast::inline transport {
namespace {

class Chain {
 public:
  explicit Chain(const Certificate& certificate) {
    const gnutls_datum_t pem = as_datum(certificate.chain_pem);
    check_gnutls(gnutls_x509_crt_list_import2(&links_, &size_, &pem, GNUTLS_X509_FMT_PEM, 0));
  }
  ~Chain() {
    for (gnutls_x509_crt_t link : std::span(links_, size_)) gnutls_x509_crt_deinit(link);
    void* allocated = static_cast<void*>(links_);
    gnutls_free(allocated);
  }
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;

  [[nodiscard]] bool covers(const std::string& host) const {
    return gnutls_x509_crt_check_hostname(leaf(), host.c_str()) != 0;
  }

  [[nodiscard]] bool is_for_servers() const {
    return gnutls_x509_crt_check_key_purpose(leaf(), GNUTLS_KP_TLS_WWW_SERVER, 0) != 0;
  }

  [[nodiscard]] bool has_key_for_browsers() const {
    unsigned bits = 0;
    const int algorithm = gnutls_x509_crt_get_pk_algorithm(leaf(), &bits);
    return algorithm == GNUTLS_PK_RSA ? bits >= 2048
                                      : algorithm == GNUTLS_PK_ECDSA && (bits == 256 || bits == 384);
  }

  // Whether `other` is a leaf alone, whose issuer is an intermediate of this chain.
  [[nodiscard]] bool has_link_that_is_missing_from(const Chain& other) const {
    return other.size_ == 1 && size_ > 1 && gnutls_x509_crt_check_issuer(links_[1], links_[1]) == 0 &&
           gnutls_x509_crt_check_issuer(other.leaf(), links_[1]) != 0;
  }

  [[nodiscard]] bool is_trusted_by(gnutls_x509_trust_list_t authorities) const {
    unsigned faults = 0;
    return gnutls_x509_trust_list_verify_crt(authorities, links_, size_, 0, &faults, nullptr) == 0 &&
           faults == 0;
  }

 private:
  [[nodiscard]] gnutls_x509_crt_t leaf() const { return links_[0]; }

  gnutls_x509_crt_t* links_ = nullptr;
  unsigned size_ = 0;
};

}  // namespace

std::optional<std::string> find_key_fault(const Certificate& certificate) {
  if (Chain(certificate).has_key_for_browsers()) return std::nullopt;
  return "browsers take only ECDSA keys on P-256 or P-384, and RSA keys of 2,048 bits or more";
}

std::optional<std::string> find_setback(const Certificate& current, const Certificate& next,
                                        const std::vector<std::string>& hosts, const std::string& ca_file) {
  const WallTime now = std::chrono::system_clock::now();
  if (now < current.starts || now > current.expires) return std::nullopt;
  if (now < next.starts) return "it is not valid yet, and will be used once it is";
  const Chain before(current);
  const Chain after(next);
  for (const std::string& host : hosts) {
    if (before.covers(host) && !after.covers(host)) return "it lacks the name " + host;
  }
  if (before.is_for_servers() && !after.is_for_servers()) return "it is not for TLS servers";
  if (auto fault = find_key_fault(next); fault && before.has_key_for_browsers()) return fault;
  if (before.has_link_that_is_missing_from(after))
    return "it lacks its issuer's certificate; use the full chain";

  const TlsCredentials credentials = make_credentials();
  // With no CAs, neither is trusted.
  ca_file.empty()
      ? gnutls_certificate_set_x509_system_trust(credentials.get())
      : gnutls_certificate_set_x509_trust_file(credentials.get(), ca_file.c_str(), GNUTLS_X509_FMT_PEM);
  gnutls_x509_trust_list_t authorities = nullptr;
  gnutls_certificate_get_trust_list(credentials.get(), &authorities);
  if (before.is_trusted_by(authorities) && !after.is_trusted_by(authorities)) {
    return "its chain leads to no CA that this host trusts";
  }
  return std::nullopt;
}

}  // namespace holdfast::inline transport
