#include "service/access/seal.h"

#include <gnutls/crypto.h>

#include <algorithm>
#include <cstring>

#include "core/base/invariant.h"
#include "core/base/terms.h"

namespace holdfast::inline service {
namespace {

constexpr std::uint8_t kFormat = 0xf1;
constexpr std::size_t kHeaderBytes = 17;
constexpr std::size_t kNonceBytes = 12;  // the end of the header
constexpr std::size_t kTagBytes = 16;
static_assert(kHeaderBytes + kTagBytes == Seal::kEnvelopeBytes);

// Keeps each key far inside GCM's limit on data.
constexpr std::uint32_t kMessagesPerKey = 1 << 26;
constexpr std::size_t kMaxPeerKeys = 4096;
constexpr std::string_view kPurpose = "holdfast fleet datagrams";

}  // namespace

class Seal::Key {
 public:
  Key(const std::string& secret, const Salt& salt) {
    std::string label(kPurpose);
    label.append(salt.begin(), salt.end());
    std::array<std::uint8_t, 32> bytes{};
    const gnutls_datum_t key{bytes.data(), bytes.size()};
    invariant(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), label.data(), label.size(),
                               bytes.data()) == 0 &&
                  gnutls_aead_cipher_init(&cipher_, GNUTLS_CIPHER_AES_256_GCM, &key) == 0,
              "GnuTLS derives a key");
  }
  ~Key() { gnutls_aead_cipher_deinit(cipher_); }
  Key(const Key&) = delete;
  Key& operator=(const Key&) = delete;

  // `packet` starts with its header, and has exactly the room for the rest.
  void encrypt(ByteView plain, std::span<std::uint8_t> packet) {
    std::size_t size = packet.size() - kHeaderBytes;
    invariant(
        gnutls_aead_cipher_encrypt(cipher_, &packet[kHeaderBytes - kNonceBytes], kNonceBytes, nullptr, 0,
                                   kTagBytes, plain.data(), plain.size(), &packet[kHeaderBytes], &size) == 0,
        "GnuTLS encrypts");
  }

  bool decrypt(ByteView packet, std::span<std::uint8_t> plain) {
    std::size_t size = plain.size();
    return gnutls_aead_cipher_decrypt(cipher_, &packet[kHeaderBytes - kNonceBytes], kNonceBytes, nullptr, 0,
                                      kTagBytes, &packet[kHeaderBytes], packet.size() - kHeaderBytes,
                                      plain.data(), &size) == 0;
  }

 private:
  gnutls_aead_cipher_hd_t cipher_ = nullptr;
};

Seal::Seal(std::string secret) : secret_(std::move(secret)), opened_(kMaxMessageBytes) {
  draw_salt();
}

Seal::~Seal() = default;

void Seal::draw_salt() {
  invariant(gnutls_rnd(GNUTLS_RND_RANDOM, salt_.data(), salt_.size()) == 0, "GnuTLS draws a salt");
  own_key_ = std::make_unique<Key>(secret_, salt_);
  sealed_ = 0;
}

ByteView Seal::seal(ByteView head, ByteView body) {
  if (++sealed_ == kMessagesPerKey) {
    draw_salt();
  }
  plain_.assign(head.begin(), head.end());
  plain_.insert(plain_.end(), body.begin(), body.end());
  packet_.resize(kEnvelopeBytes + plain_.size());
  packet_[0] = kFormat;
  std::ranges::copy(salt_, &packet_[1]);
  std::memcpy(&packet_[1 + salt_.size()], &sealed_, sizeof sealed_);
  own_key_->encrypt(plain_, packet_);
  return packet_;
}

std::optional<ByteView> Seal::open(ByteView packet) {
  if (!looks_sealed(packet)) {
    return std::nullopt;
  }
  Salt salt{};
  std::ranges::copy(packet.subspan(1, salt.size()), salt.begin());
  const auto known = peer_keys_.find(salt);
  auto fresh = known == peer_keys_.end() ? std::make_unique<Key>(secret_, salt) : nullptr;
  if (!(fresh ? fresh : known->second)->decrypt(packet, opened_)) {
    return std::nullopt;
  }
  if (fresh) {
    if (peer_keys_.size() == kMaxPeerKeys) {
      peer_keys_.clear();
    }
    peer_keys_.emplace(salt, std::move(fresh));
  }
  return ByteView(opened_).first(packet.size() - kEnvelopeBytes);
}

bool Seal::looks_sealed(ByteView packet) {
  return packet.size() >= kEnvelopeBytes && packet.size() <= kEnvelopeBytes + kMaxMessageBytes &&
         packet[0] == kFormat;
}

}  // namespace holdfast::inline service
