#include "transport/whip/dtls_srtp.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <srtp2/srtp.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

constexpr long kDatagramBytes = 1200;
constexpr std::size_t kKeyBytes = SRTP_AES_128_KEY_LEN;
constexpr std::size_t kShortestPacket = 12;
// libsrtp keeps something for each.
constexpr std::size_t kMostSources = 16;

std::shared_ptr<srtp_ctx_t> make_session(Bytes key_and_salt, srtp_ssrc_type_t direction) {
  [[maybe_unused]] static const srtp_err_status_t started = srtp_init();
  srtp_policy_t policy{.ssrc = {direction}, .key = key_and_salt.data(), .window_size = 4096};
  const auto choose = key_and_salt.size() == kKeyBytes + SRTP_AEAD_SALT_LEN
                          ? srtp_crypto_policy_set_aes_gcm_128_16_auth
                          : srtp_crypto_policy_set_rtp_default;
  choose(&policy.rtp);
  choose(&policy.rtcp);
  srtp_t session = nullptr;
  if (srtp_create(&session, &policy) != srtp_err_status_ok) return nullptr;
  return {session, srtp_dealloc};
}

}  // namespace

DtlsSrtp::DtlsSrtp(ssl_ctx_st* identity, std::string fingerprint, bool begins_handshake)
    : fingerprint_(std::move(fingerprint)) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(DTLS_method()), SSL_CTX_free);
  tls_.reset(SSL_new(context.get()), SSL_free);
  SSL* tls = tls_.get();
  SSL_use_certificate(tls, SSL_CTX_get0_certificate(identity));
  SSL_use_PrivateKey(tls, SSL_CTX_get0_privatekey(identity));
  SSL_set_min_proto_version(tls, DTLS1_2_VERSION);
  SSL_set_tlsext_use_srtp(tls, "SRTP_AES128_CM_SHA1_80:SRTP_AEAD_AES_128_GCM");
  // The offer vouches for the certificate, and no authority does.
  SSL_set_verify(tls, SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  SSL_set_options(tls, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_set_bio(tls, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(tls, kDatagramBytes);
  begins_handshake ? SSL_set_connect_state(tls) : SSL_set_accept_state(tls);
}

void DtlsSrtp::put(ByteView datagram) {
  if (is_over_) return;
  BIO_write(SSL_get_rbio(tls_.get()), datagram.data(), static_cast<int>(datagram.size()));
  advance();
  std::ignore = BIO_reset(SSL_get_rbio(tls_.get()));
}

void DtlsSrtp::advance() {
  std::array<char, kDatagramBytes> unused{};
  ERR_clear_error();
  const int result = SSL_read(tls_.get(), unused.data(), unused.size());
  is_over_ = result <= 0 && SSL_get_error(tls_.get(), result) != SSL_ERROR_WANT_READ;
  // FFmpeg never repeats a handshake's last flight. A packet that opens shows as well that it has the keys.
  const bool has_said_all =
      SSL_is_init_finished(tls_.get()) != 0 || SSL_get_state(tls_.get()) == TLS_ST_CW_FINISHED;
  if (!is_over_ && !inward_ && has_said_all) is_over_ = !has_right_certificate() || !derive_keys();
}

bool DtlsSrtp::has_keys() const {
  return inward_ && (SSL_is_init_finished(tls_.get()) != 0 || !sources_.empty());
}

Bytes DtlsSrtp::take() {
  if (!is_over_ && !has_keys()) advance();
  BIO* written = SSL_get_wbio(tls_.get());
  Bytes datagram(BIO_ctrl_pending(written));
  if (!datagram.empty()) BIO_read(written, datagram.data(), static_cast<int>(datagram.size()));
  return datagram;
}

void DtlsSrtp::close() {
  if (!std::exchange(is_over_, true)) SSL_shutdown(tls_.get());
}

bool DtlsSrtp::has_right_certificate() const {
  const std::string name = fingerprint_.substr(0, fingerprint_.find(' '));
  const std::shared_ptr<EVP_MD> method(EVP_MD_fetch(nullptr, name.c_str(), nullptr), EVP_MD_free);
  const X509* certificate = SSL_get0_peer_certificate(tls_.get());
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  return method && certificate != nullptr &&
         X509_digest(certificate, method.get(), hash.data(), &size) == 1 &&
         boost::iequals(fingerprint_,
                        fmt::format("{} {:02x}", name, fmt::join(ByteView(hash).first(size), ":")));
}

bool DtlsSrtp::derive_keys() {
  constexpr std::string_view kLabel = "EXTRACTOR-dtls_srtp";
  const SRTP_PROTECTION_PROFILE* profile = SSL_get_selected_srtp_profile(tls_.get());
  if (profile == nullptr) return false;
  const std::size_t salt_bytes = profile->id == SRTP_AEAD_AES_128_GCM ? SRTP_AEAD_SALT_LEN : SRTP_SALT_LEN;
  Bytes material(2 * (kKeyBytes + salt_bytes));
  if (SSL_export_keying_material(tls_.get(), material.data(), material.size(), kLabel.data(), kLabel.size(),
                                 nullptr, 0, 0) != 1)
    return false;
  const auto secret_of = [&](std::size_t side) {
    Bytes secret;
    append_bytes(secret, ByteView(material).subspan(side * kKeyBytes, kKeyBytes));
    append_bytes(secret, ByteView(material).subspan((2 * kKeyBytes) + (side * salt_bytes), salt_bytes));
    return secret;
  };
  const std::size_t own_side = SSL_is_server(tls_.get());
  outward_ = make_session(secret_of(own_side), ssrc_any_outbound);
  if (outward_) inward_ = make_session(secret_of(1 - own_side), ssrc_any_inbound);
  return inward_ != nullptr;
}

std::optional<Bytes> DtlsSrtp::open(ByteView packet, bool is_report) {
  if (!inward_ || is_over_ || packet.size() < kShortestPacket) return std::nullopt;
  const std::uint32_t source = BigEndianReader(packet.subspan(is_report ? 4 : 8)).number(4);
  if (sources_.size() == kMostSources && !sources_.contains(source)) return std::nullopt;
  Bytes plain(packet.begin(), packet.end());
  auto size = static_cast<int>(plain.size());
  if ((is_report ? srtp_unprotect_rtcp : srtp_unprotect)(inward_.get(), plain.data(), &size) !=
      srtp_err_status_ok)
    return std::nullopt;
  sources_.insert(source);
  plain.resize(size);
  return plain;
}

Bytes DtlsSrtp::seal(Bytes report) {
  auto size = static_cast<int>(report.size());
  report.resize(report.size() + SRTP_MAX_TRAILER_LEN + sizeof(std::uint32_t));
  if (srtp_protect_rtcp(outward_.get(), report.data(), &size) != srtp_err_status_ok) return {};
  report.resize(size);
  return report;
}

}  // namespace holdfast::inline transport
