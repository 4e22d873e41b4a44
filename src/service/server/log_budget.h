#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/token_bucket.h"

namespace holdfast::inline service {

// Keeps whoever can cause a line from flooding the log. Past 10,000 lines in 30 s, systemd's journal drops
// all of a unit's lines, the rare ones too.
class LogBudget {
 public:
  // Nothing if the line is to be left out. Otherwise, how many of that event were since the last.
  std::optional<std::uint64_t> admit(Instant now, std::string_view event, std::string_view line);

 private:
  struct Event {
    TokenBucket budget;
    std::uint64_t left_out = 0;
  };

  std::map<std::string, Event, std::less<>> events_;
  std::map<std::size_t, TokenBucket> repeats_;  // by the line's hash
};

}  // namespace holdfast::inline service
