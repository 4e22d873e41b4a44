#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline transport {

// Carries news of connections from one thread to another's loop, in order and in batches.
class Mailbox {
 public:
  enum class Kind : std::uint8_t { kRequest, kAnswer, kMessage, kClose };

  struct Notification {
    Kind kind{};
    ConnectionId connection{};
    ByteView head;
    ByteView body;
  };

  using Reader = std::function<void(const Notification& notification)>;

  // `reader` runs on `loop`. Destroy the mailbox on that loop's thread, or once the loop has stopped.
  Mailbox(EventLoop& loop, Reader reader);

  // Copies the notification. Messages are dropped while the reader is far behind.
  void add(const Notification& notification);
  void deliver();
  // Blocks until no more than `notifications` of those delivered are unread.
  void await_reader(std::size_t notifications) const;

  [[nodiscard]] std::size_t undelivered() const { return batch_.entries.size(); }

 private:
  struct Place {
    std::uint32_t start = 0;
    std::uint32_t size = 0;
  };

  struct Entry {
    Kind kind{};
    ConnectionId connection{};
    Place head;
    Place body;
  };

  struct Batch {
    std::vector<Entry> entries;
    Bytes bytes;

    [[nodiscard]] ByteView at(Place place) const { return ByteView(bytes).subspan(place.start, place.size); }
  };

  struct Shared {
    Reader reader;
    std::atomic<std::size_t> unread_notifications = 0;
  };

  Place copy(ByteView bytes);
  Place copy_once(ByteView bytes);

  EventLoop& loop_;
  std::shared_ptr<Shared> shared_;
  bool behind_ = false;
  Batch batch_;
  std::array<Place, 256> bodies_{};  // in batch_, by a hash of where each was copied from
};

}  // namespace holdfast::inline transport
