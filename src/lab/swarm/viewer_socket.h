#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "service/records/true_time.h"

namespace holdfast::inline lab {

// One connection's real UDP socket, or what its relay cannot tell from that.
class ViewerSocket {
 public:
  // Packets that crossed the kernel as one. All but the last have `packet_bytes`.
  struct Batch {
    TrueTime came_at{};
    ByteView bytes;
    std::size_t packet_bytes = 0;
    bool is_recent = true;  // or else other sockets may have much older packets still unread
  };
  using Receiver = std::function<void(const Batch& batch)>;

  virtual ~ViewerSocket() = default;

  // It may wait for flush(), or for the thread's.
  virtual void send(ByteView packet) = 0;
  virtual void flush() {}
};

}  // namespace holdfast::inline lab
