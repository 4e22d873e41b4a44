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
constexpr std::size_t kMaxChannels = 1 << 16;
constexpr std::string_view kPurpose = "holdfast fleet datagrams";

std::uint32_t draw() {
  std::uint32_t number = 0;
  invariant(gnutls_rnd(GNUTLS_RND_RANDOM, &number, sizeof number) == 0, "GnuTLS draws a salt");
  return number;
}

}  // namespace

class Seal::Key {
 public:
  Key(const std::string& secret, const Salt& salt) {
    std::string label(kPurpose);
    label.append(reinterpret_cast<const char*>(&salt), sizeof salt);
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

Seal::Seal(std::string secret)
    : secret_(std::move(secret)),
      id_{draw()},
      nobody_{draw()},
      serial_(draw()),
      opened_(kMaxFleetDatagramBytes) {
  static_assert(1 + sizeof(Salt) + sizeof(Outward::sealed) == kHeaderBytes);
}

Seal::~Seal() = default;

Seal::Outward& Seal::channel_to(SealId receiver) {
  if (outward_.size() == kMaxChannels) outward_.clear();
  Outward& channel = outward_[receiver];
  if (!channel.key || channel.sealed == kMessagesPerKey || channel.salt.sender != id_) {
    const Salt salt{id_, receiver, ++serial_};
    channel = {.salt = salt, .key = std::make_unique<Key>(secret_, salt)};
  }
  return channel;
}

ByteView Seal::seal(std::optional<SealId> receiver, ByteView head, ByteView body) {
  Outward& channel = channel_to(receiver.value_or(nobody_));
  ++channel.sealed;
  plain_.assign(head.begin(), head.end());
  plain_.insert(plain_.end(), body.begin(), body.end());
  packet_.resize(kEnvelopeBytes + plain_.size());
  packet_[0] = kFormat;
  std::memcpy(&packet_[1], &channel.salt, sizeof(Salt));
  std::memcpy(&packet_[1 + sizeof(Salt)], &channel.sealed, sizeof channel.sealed);
  channel.key->encrypt(plain_, packet_);
  return packet_;
}

std::optional<Seal::Opened> Seal::open(ByteView packet) {
  if (!looks_sealed(packet)) {
    return std::nullopt;
  }
  // To forget a window would let its datagrams in again, so all that was sealed for this id ends with them.
  if (inward_.size() == kMaxChannels) {
    inward_.clear();
    id_ = SealId{draw()};
  }
  Salt salt;
  std::memcpy(&salt, &packet[1], sizeof salt);
  auto known = inward_.find(salt);
  auto key = known == inward_.end() ? std::make_unique<Key>(secret_, salt) : nullptr;
  if (!(key ? key : known->second.key)->decrypt(packet, opened_)) {
    return std::nullopt;
  }
  Opened opened{ByteView(opened_).first(packet.size() - kEnvelopeBytes), salt.sender,
                Standing::kMisaddressed};
  if (salt.receiver != id_) return opened;
  if (key) known = inward_.emplace(salt, Inward{.key = std::move(key)}).first;
  opened.standing =
      known->second.window.take(mark_of(packet).counter) ? Standing::kFresh : Standing::kRepeated;
  return opened;
}

Seal::Mark Seal::mark_of(ByteView packet) {
  Mark mark;
  std::memcpy(&mark, &packet[kHeaderBytes - sizeof mark], sizeof mark);
  return mark;
}

bool Seal::looks_sealed(ByteView packet) {
  return packet.size() >= kEnvelopeBytes && packet.size() <= kEnvelopeBytes + kMaxFleetDatagramBytes &&
         packet[0] == kFormat;
}

}  // namespace holdfast::inline service
