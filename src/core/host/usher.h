#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "core/base/token_bucket.h"
#include "core/relay/relay_host.h"
#include "core/wire/hello.h"

namespace holdfast::inline core {

// Keeps the connections of lectures that a host does not carry, for as long as it takes to tell them why.
class Usher {
 public:
  explicit Usher(RelayHost& host) : host_(host) {}

  void take(Instant now, ConnectionId connection, LectureId lecture);
  void on_closed(ConnectionId connection) { waiting_.erase(connection); }
  // Its lecture, if it is one of these and has not been answered too often.
  std::optional<LectureId> hear(Instant now, ConnectionId connection);
  void tell(ConnectionId connection, const wire::Refusal& refusal);
  // Closes those that have had time to hear.
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return closings_.empty() ? kNever : closings_.front().first; }

 private:
  struct Waiting {
    LectureId lecture{};
    TokenBucket answers;
  };

  RelayHost& host_;
  boost::unordered_flat_map<ConnectionId, Waiting> waiting_;
  std::deque<std::pair<Instant, ConnectionId>> closings_;
};

}  // namespace holdfast::inline core
