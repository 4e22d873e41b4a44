#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::inline transport {

// How a hall's second output says what it is: at the end of its stream id, or of its path.
inline constexpr std::string_view kBackupMark = "backup";

// What an encoder needs to tell two calls of one presenter from two presenters.
struct CallKind {
  std::uint64_t page_run = 0;  // drawn by a presenter's page, whose calls all bring the same pieces
  std::uint64_t claim = 0;     // when that page began, in ms; odd if it was told to take over
  bool is_backup = false;

  friend bool operator==(const CallKind&, const CallKind&) = default;

  [[nodiscard]] bool is_page() const { return page_run != 0; }
  // A page that comes back from an outage does not take over from one that began meanwhile.
  [[nodiscard]] bool takes_over_from(const CallKind& other) const {
    return claim % 2 == 1 && claim > other.claim;
  }
};

}  // namespace holdfast::inline transport
