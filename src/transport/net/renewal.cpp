#include "transport/net/renewal.h"

#include <gnutls/x509.h>

#include <algorithm>
#include <array>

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
    return has_alternative_names() && gnutls_x509_crt_check_hostname(leaf(), host.c_str()) != 0;
  }

  // Browsers do not read the common name.
  [[nodiscard]] bool has_alternative_names() const {
    std::size_t size = 0;
    return gnutls_x509_crt_get_subject_alt_name(leaf(), 0, nullptr, &size, nullptr) !=
           GNUTLS_E_REQUESTED_DATA_NOT_AVAILABLE;
  }

  [[nodiscard]] bool may_sign() const {
    unsigned usage = 0;
    return gnutls_x509_crt_get_key_usage(leaf(), &usage, nullptr) < 0 ||
           (usage & GNUTLS_KEY_DIGITAL_SIGNATURE) != 0;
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

  [[nodiscard]] bool is_self_signed() const { return gnutls_x509_crt_check_issuer(leaf(), leaf()) != 0; }

  // The names of the CAs above the leaf, as far as the links join up, and the nearest first.
  [[nodiscard]] std::vector<std::string> issuers() const {
    std::vector<std::string> names;
    const std::span links(links_, size_);
    for (auto link = links.begin(); link != links.end() && names.size() < size_;) {
      std::array<char, 1024> name{};
      std::size_t size = name.size();
      gnutls_x509_crt_get_issuer_dn(*link, name.data(), &size);
      names.emplace_back(name.data());
      link = std::ranges::find_if(
          links, [&](auto* each) { return each != *link && gnutls_x509_crt_check_issuer(*link, each) != 0; });
    }
    return names;
  }

  // Whether `other` leads to a CA that browsers may know this chain by. The leaf's own issuer is none, if the
  // chain goes on. A lone leaf does not say whether its issuer is a root, so only a restart can leave that
  // one.
  [[nodiscard]] bool may_share_root_with(const Chain& other) const {
    const std::vector<std::string> own = issuers();
    const std::span roots = std::span(own).subspan(own.size() > 1 ? 1 : 0);
    return std::ranges::find_first_of(roots, other.issuers()) != roots.end();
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

std::optional<std::string> find_leaf_fault(const Certificate& certificate) {
  const Chain chain(certificate);
  if (!chain.has_alternative_names()) return "it has no subjectAltName, and browsers read no other name";
  if (!chain.may_sign()) return "its keyUsage lacks digitalSignature";
  if (chain.has_key_for_browsers()) return std::nullopt;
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
  if (auto fault = find_leaf_fault(next); fault && !find_leaf_fault(current)) return fault;
  if (before.has_link_that_is_missing_from(after))
    return "it lacks its issuer's certificate; use the full chain";

  const TlsCredentials credentials = make_credentials();
  // With no CAs, neither is trusted.
  ca_file.empty()
      ? gnutls_certificate_set_x509_system_trust(credentials.get())
      : gnutls_certificate_set_x509_trust_file(credentials.get(), ca_file.c_str(), GNUTLS_X509_FMT_PEM);
  gnutls_x509_trust_list_t authorities = nullptr;
  gnutls_certificate_get_trust_list(credentials.get(), &authorities);
  if (after.is_trusted_by(authorities)) return std::nullopt;
  if (before.is_trusted_by(authorities)) return "its chain leads to no CA that this host trusts";
  if (!before.is_self_signed() && !before.may_share_root_with(after))
    return "its chain does not lead to the old one's CA; use the full chain, or restart to change the CA";
  return std::nullopt;
}

}  // namespace holdfast::inline transport
