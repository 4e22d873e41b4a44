#pragma once

#include <optional>
#include <string>

#include "core/base/time.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline service {

// Tells a sender that was killed from one that is cut off, which may call again. Neither says goodbye, but
// the host of the first at once refuses an empty datagram to the call's port.
class SenderWatch {
 public:
  // Call it a few times a second. `place` is IP:PORT, with no PORT once the call has broken.
  void probe(Instant now, const std::string& place, Instant heard_until);
  [[nodiscard]] bool has_died(const std::string& place, Instant heard_until) const;

 private:
  std::string place_;
  std::optional<Descriptor> socket_;
  Instant sending_at_ = kLongAgo;
  Instant resumed_at_ = kLongAgo;
  Instant refused_at_ = kNever;
  bool has_outlasted_refusal_ = false;  // the call has
};

}  // namespace holdfast::inline service
