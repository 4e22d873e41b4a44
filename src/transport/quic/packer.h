#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "transport/quic/byte_list.h"
#include "transport/quic/terms.h"

namespace holdfast::inline transport::quic {

// Holds the small messages that one session is sent in a row, and lets them share packets. A relay's CPU
// follows its crossings of the kernel, which takes packets as one batch only if all but the last have one
// size. They keep their order, and nothing is padded.
class Packer {
 public:
  // The frames of a packet's other messages, and then its last message.
  using Send = std::function<void(ByteView frames, ByteView last)>;

  static constexpr std::size_t kLargestMessage = 600;

  [[nodiscard]] bool is_empty() const { return messages_.size() == 0; }
  [[nodiscard]] bool is_full() const { return messages_.size() == kMostMessages; }
  // Two of one kin never share a packet.
  void add(ByteView head, ByteView body, std::uint64_t kin);
  // `room` is for the frames and the last message together.
  void empty_into(const Send& send, std::size_t room);

 private:
  static constexpr std::size_t kMostMessages = 12;

  // The messages of each packet end where those of the next begin.
  struct Plan {
    std::array<std::size_t, kMostMessages> ends{};
    std::size_t packets = 0;
    std::size_t batches = 0;
  };

  [[nodiscard]] Plan plan(std::size_t room) const;

  ByteList messages_;
  std::array<std::uint64_t, kMostMessages> kins_{};
  Bytes frames_;
};

}  // namespace holdfast::inline transport::quic
