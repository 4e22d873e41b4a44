#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "core/base/address.h"
#include "core/base/time.h"

namespace holdfast::inline transport {

// How a hall's second output says what it is: at the end of its stream id, or of its path.
inline constexpr std::string_view kBackupMark = "backup";

// What an encoder needs to tell two calls of one presenter from two presenters.
struct CallKind {
  std::uint64_t page_run = 0;  // drawn by a presenter's page, whose calls all bring the same pieces
  std::uint64_t claim = 0;     // when that page began, in ms; odd if it was told to take over
  bool is_backup = false;
  std::optional<Address> backs;  // where the first output of a backup's hall comes from, if it says so
  bool is_room = false;          // it has shown a room's key, and not its lecture's

  friend bool operator==(const CallKind&, const CallKind&) = default;

  [[nodiscard]] bool is_page() const { return page_run != 0; }
};

// `mark` is "backup", or "backup-of-" and an IP address. Nothing if it is neither.
std::optional<CallKind> read_backup_mark(std::string_view mark);

// Time for a copier to restart and its presenter's program to call again, or for a page to get over an
// outage.
inline constexpr Duration kPlaceIsKept = 15s;
// A goodbye comes sooner after the last packet.
inline constexpr Duration kSilenceOfABreak = 2500ms;

// When a presenter began to send.
struct CallStart {
  std::uint64_t wall_us = 0;  // by its copier's clock, or 0 if unknown
  Duration age{};
  Duration age_of_call{};  // which is greater if the call has lapsed since
  Duration latency{};      // of SRT, from the presenter to the copier
  // The most by which the copy's first bytes were late when it was dialled, if the copier knows that.
  std::optional<Duration> backlog;
};

// A copier then gives a dial up, and makes a new one.
inline constexpr Duration kLongestCopyDial = 3s;

inline std::uint64_t wall_us_now() {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

}  // namespace holdfast::inline transport
