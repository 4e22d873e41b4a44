#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace holdfast::inline transport::quic {

// Which of the peer's newest 64 packets have come. Older ones count as duplicates.
class ReceivedPackets {
 public:
  // The whole number of a packet that carries only its lowest `size` bytes (RFC 9000, appendix A.3).
  [[nodiscard]] std::uint64_t expand(std::uint64_t low_bits, std::size_t size) const;
  [[nodiscard]] bool is_new(std::uint64_t number) const;
  [[nodiscard]] bool is_newest(std::uint64_t number) const { return number >= next_; }
  // `number` must be new.
  void add(Instant now, std::uint64_t number);
  // Appends an ACK frame of at most `room` bytes, with as many runs as fit. False if not even one does.
  bool append_ack(Instant now, std::size_t room, Bytes& frames) const;

 private:
  std::uint64_t next_ = 0;
  std::uint64_t seen_ = 0;  // bit 0 is the packet before next_
  Instant newest_at_;
};

}  // namespace holdfast::inline transport::quic
