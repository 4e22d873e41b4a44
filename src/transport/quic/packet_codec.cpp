#include "transport/quic/packet_codec.h"

#include <algorithm>
#include <utility>

#include "core/base/invariant.h"
#include "core/base/prefetch.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr std::uint8_t kKeyPhaseBit = 0x04;
constexpr std::uint8_t kNumberSizeBits = 0x03;
constexpr std::uint8_t kMaskedBits = 0x1f;
constexpr std::size_t kMaxNumberBytes = 4;
// AES-GCM's limit (RFC 9001, section 6.6). Its limit on forgeries, 2^52, cannot be reached.
constexpr std::uint64_t kMostPacketsPerKey = 1 << 23;

}  // namespace

PacketCodec::PacketCodec(const Secret& own, const Secret& peer, ByteView peer_id,
                         std::uint64_t packets_per_key, std::size_t packet_bytes)
    : packets_per_key_(packets_per_key),
      packet_bytes_(packet_bytes),
      own_header_key_(make_header_key(own)),
      peer_header_key_(make_header_key(peer)),
      own_key_(own),
      peer_key_(peer),
      next_peer_key_(peer_key_.next()) {
  set_peer_id(peer_id);
}

void PacketCodec::take_over(std::size_t own_id_bytes, std::uint64_t first_number) {
  invariant(own_id_bytes <= kServerIdBytes, "a connection id fits");
  own_id_size_ = own_id_bytes;
  next_number_ = first_number;
}

void PacketCodec::set_peer_id(ByteView id) {
  invariant(id.size() <= peer_id_.size(), "a connection id fits");
  peer_id_size_ = id.size();
  std::ranges::copy(id, peer_id_.begin());
}

std::size_t PacketCodec::overhead() const {
  return 1 + peer_id_size_ + number_bytes() + kTagBytes;
}

std::size_t PacketCodec::least_room() const {
  return room() + number_bytes() - kMaxNumberBytes;
}

ByteView PacketCodec::seal(ByteView payload, PacketBuffer& buffer) {
  invariant(payload.size() >= 2 && payload.size() <= room(), "a payload fits its packet");
  // An update may start once the peer has followed the last one, and has acknowledged a packet under it.
  if (next_number_ - key_start_ >= packets_per_key_ && own_phase_ == peer_phase_ &&
      acked_below_ > key_start_) {
    update_own_key();
  }
  const std::size_t size = number_bytes();
  const std::uint64_t number = next_number_++;
  buffer[0] = kFixedBit | (own_phase_ ? kKeyPhaseBit : 0) | (size - 1);
  std::ranges::copy(peer_id_, &buffer[1]);
  std::uint8_t* digits = &buffer[1 + peer_id_size_];
  for (std::size_t i = 0; i < size; ++i) digits[i] = number >> (8 * (size - 1 - i));
  const ByteView header(buffer.data(), digits + size);
  own_key_.seal(number, header, payload, digits + size);

  const AesBlock mask = own_header_key_.encrypt(digits + kMaxNumberBytes);
  buffer[0] ^= mask[0] & kMaskedBits;
  for (std::size_t i = 0; i < size; ++i) digits[i] ^= mask[1 + i];
  return ByteView(buffer).first(header.size() + payload.size() + kTagBytes);
}

std::optional<PacketCodec::Opened> PacketCodec::open(ByteView packet, const ReceivedPackets& received,
                                                     ReceiveBuffer& buffer) {
  const std::size_t number_start = 1 + own_id_size_;
  const std::size_t sample_start = number_start + kMaxNumberBytes;
  std::array<std::uint8_t, 1 + kServerIdBytes + kMaxNumberBytes> header{};
  if (packet.size() < sample_start + sizeof(AesBlock) || packet.size() > buffer.size()) return std::nullopt;
  std::copy_n(packet.begin(), header.size(), header.begin());
  const AesBlock mask = peer_header_key_.encrypt(&packet[sample_start]);
  header[0] ^= mask[0] & kMaskedBits;
  const std::size_t size = (header[0] & kNumberSizeBits) + 1;
  std::uint64_t low_bits = 0;
  for (std::size_t i = 0; i < size; ++i)
    low_bits = (low_bits << 8) | (header[number_start + i] ^= mask[1 + i]);
  const std::uint64_t number = received.expand(low_bits, size);

  const bool other_phase = ((header[0] & kKeyPhaseBit) != 0) != peer_phase_;
  const bool straggles = other_phase && number < peer_key_start_;
  const bool updated = other_phase && !straggles;
  const ByteView sealed = packet.subspan(number_start + size);
  PayloadKey& key = straggles ? *last_peer_key_ : updated ? next_peer_key_ : peer_key_;
  if (!key.open(number, ByteView(header).first(number_start + size), sealed, buffer.data()) ||
      !received.is_new(number)) {
    return std::nullopt;
  }
  if (updated) {
    const auto next = [this] { return std::exchange(next_peer_key_, next_peer_key_.next()); };
    last_peer_key_ = std::make_unique<PayloadKey>(std::exchange(peer_key_, next()));
    peer_key_start_ = number;
    peer_phase_ = !peer_phase_;
    if (own_phase_ != peer_phase_) update_own_key();
  }
  return Opened{.number = number, .payload = ByteView(buffer).first(sealed.size() - kTagBytes)};
}

void PacketCodec::prefetch_for_sealing() const {
  prefetch_bytes(this, sizeof(next_number_));
  prefetch_bytes(&own_header_key_, sizeof(own_header_key_));
  prefetch_bytes(&own_key_, sizeof(own_key_));
}

void PacketCodec::prefetch_for_opening() const {
  prefetch_bytes(this, sizeof(next_number_));
  prefetch_bytes(&peer_header_key_, sizeof(peer_header_key_));
  prefetch_bytes(&peer_key_, sizeof(peer_key_));
}

void PacketCodec::on_acked(std::uint64_t number) {
  acked_below_ = std::max(acked_below_, number + 1);
}

bool PacketCodec::exhausted() const {
  return next_number_ - key_start_ >= kMostPacketsPerKey;
}

// One byte would often do, but a size that changes within a burst splits its batch.
std::size_t PacketCodec::number_bytes() const {
  return next_number_ - acked_below_ < (1 << 14) ? 2 : kMaxNumberBytes;
}

void PacketCodec::update_own_key() {
  own_key_ = own_key_.next();
  own_phase_ = !own_phase_;
  key_start_ = next_number_;
}

}  // namespace holdfast::inline transport::quic
