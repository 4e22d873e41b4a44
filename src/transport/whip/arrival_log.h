#pragma once

#include <map>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace holdfast::inline transport {

// Tells a browser when each of its packets came, from which it finds the bit rate that its link can take. By
// draft-holmer-rmcat-transport-wide-cc-extensions.
class ArrivalLog {
 public:
  void note(Instant now, std::uint16_t count);
  // Adds nothing until a report is due.
  void report(Instant now, std::uint32_t source, Bytes& to);

 private:
  std::map<std::int64_t, Instant> untold_;
  std::optional<std::int64_t> next_;
  Instant told_at_ = kLongAgo;
  std::uint8_t reports_ = 0;
};

}  // namespace holdfast::inline transport
