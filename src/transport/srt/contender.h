#pragma once

#include <string>
#include <string_view>

#include "core/base/address.h"
#include "core/base/time.h"
#include "transport/srt/call_kind.h"

namespace holdfast::inline transport {

// A call, and its place in the one order by which all of a lecture's encoders choose their presenter. That
// follows from the calls' names, so an encoder that restarts comes to the same choice.
class Contender {
 public:
  Contender(const Address& peer, std::string_view stream_id, Instant now);

  // Neither goes before the other if one has called an encoder directly, and neither takes over.
  [[nodiscard]] bool goes_before(const Contender& other) const;
  // Students may be shown either's picture at any moment.
  [[nodiscard]] bool is_of_one_hall_with(const Contender& other) const;
  // For a direct call to a copier, at that time. `kept_wall_us` is from CallPlaces.
  void take_place(std::uint64_t wall_us, std::uint64_t kept_wall_us);
  // Learns from an earlier dial of this copy. Takes its place if that is the same page, through any copier.
  void succeed(const Contender& former);

  std::string label;
  std::string copy_name;  // less its start; empty unless it is a copy
  CallKind kind;
  Instant called_at;                 // by the presenter, however often its copy has been dialled since
  Instant backlog_since = kLongAgo;  // a copy brings nothing that was made before

 private:
  // When a call began.
  struct Place {
    std::uint64_t wall_us = 0;  // by its copier's clock, or 0 if unknown
    Instant earliest;           // by this host's
    Instant latest;
  };

  [[nodiscard]] bool takes_over_from(const Contender& other) const;

  std::string presenter_;  // its IP address
  std::uint64_t own_wall_us_ = 0;
  Place place_;
};

}  // namespace holdfast::inline transport
