#pragma once

#include <array>
#include <memory>
#include <optional>

#include "transport/quic/packet_keys.h"
#include "transport/quic/received_packets.h"
#include "transport/quic/terms.h"

namespace holdfast::inline transport::quic {

// Numbers, seals and opens the 1-RTT packets of one end of a connection, and updates their keys.
class PacketCodec {
 public:
  struct Opened {
    std::uint64_t number = 0;
    ByteView payload;
  };

  // The peer's connection id has at most 20 bytes, and ours kServerIdBytes.
  PacketCodec(const Secret& own, const Secret& peer, ByteView peer_id, std::uint64_t packets_per_key,
              std::size_t packet_bytes = kMaxPacketBytes);

  // For a client, whose id may be shorter, and whose first packets were the library's.
  void take_over(std::size_t own_id_bytes, std::uint64_t first_number);
  void set_peer_id(ByteView id);
  // What the next packet adds to its payload, and the most that it can carry.
  [[nodiscard]] std::size_t overhead() const;
  [[nodiscard]] std::size_t room() const { return packet_bytes_ - overhead(); }
  // What every packet can carry.
  [[nodiscard]] std::size_t least_room() const;
  // `payload` must have at least 2 bytes.
  ByteView seal(ByteView payload, PacketBuffer& buffer);
  // Nothing unless the packet is authentic and new. Its payload lies in `buffer`.
  std::optional<Opened> open(ByteView packet, const ReceivedPackets& received, ReceiveBuffer& buffer);

  // Start to load the keys, which otherwise come from memory a line at a time.
  void prefetch_for_sealing() const;
  void prefetch_for_opening() const;

  void on_acked(std::uint64_t number);
  [[nodiscard]] std::uint64_t next_number() const { return next_number_; }
  // The peer has not followed a key update, and the key may seal no more.
  [[nodiscard]] bool exhausted() const;

 private:
  [[nodiscard]] std::size_t number_bytes() const;
  void update_own_key();

  std::uint64_t next_number_ = 0;
  std::uint64_t acked_below_ = 0;
  std::uint64_t key_start_ = 0;  // the first packet sealed with own_key_
  std::uint64_t packets_per_key_;
  bool own_phase_ = false;
  bool peer_phase_ = false;
  std::uint16_t packet_bytes_;
  std::uint8_t own_id_size_ = kServerIdBytes;
  std::uint8_t peer_id_size_ = 0;
  std::array<std::uint8_t, kMaxIdBytes> peer_id_{};
  AesBlockCipher own_header_key_;
  AesBlockCipher peer_header_key_;
  PayloadKey own_key_;
  PayloadKey peer_key_;
  PayloadKey next_peer_key_;  // made beforehand, so that the time to reject a forgery tells nothing
  // For stragglers, whose numbers are below that of the first packet opened with peer_key_.
  std::unique_ptr<PayloadKey> last_peer_key_;
  std::uint64_t peer_key_start_ = 0;
};

}  // namespace holdfast::inline transport::quic
