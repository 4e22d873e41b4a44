#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline transport::quic {

// When each connection next needs service. Nearly every deadline is put off before it comes, as when an ACK
// rides on a datagram. In a heap that would cost a visit to the connection, and here it costs one store.
class Deadlines {
 public:
  using Slot = std::size_t;

  Slot add(ConnectionId connection) {
    if (free_.empty()) {
      free_.push_back(due_.size());
      due_.push_back(kNever);
      connections_.emplace_back();
    }
    const Slot slot = free_.back();
    free_.pop_back();
    connections_[slot] = connection;
    return slot;
  }

  void remove(Slot slot) {
    due_[slot] = kNever;
    free_.push_back(slot);
  }

  void set(Slot slot, Instant due) {
    due_[slot] = due;
    earliest_ = std::min(earliest_, due);
  }

  // Their deadlines are cleared.
  std::vector<ConnectionId> take_due(Instant now) {
    std::vector<ConnectionId> taken;
    if (now < earliest_) return taken;
    Instant earliest = kNever;
    for (Slot slot = 0; slot < due_.size(); ++slot) {
      if (due_[slot] > now) {
        earliest = std::min(earliest, due_[slot]);
      } else {
        due_[slot] = kNever;
        taken.push_back(connections_[slot]);
      }
    }
    earliest_ = earliest;
    return taken;
  }

  // No deadline comes before this.
  [[nodiscard]] Instant earliest() const { return earliest_; }

 private:
  std::vector<Instant> due_;
  std::vector<ConnectionId> connections_;
  std::vector<Slot> free_;
  Instant earliest_ = kNever;
};

}  // namespace holdfast::inline transport::quic
