#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/tape/orders.h"
#include "service/settings/server_settings.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {

struct RecordingOrder {
  enum class Kind : std::uint8_t { kCut, kHide, kShow, kRestore };

  LectureId lecture{};
  Kind kind{};
  // Of a cut, as a player shows them.
  Duration from{};
  Duration until{};
  bool goes_anyway = false;  // those are the times of the recorders that answer
};

struct OrderOutcome {
  std::vector<std::string> confirmed;          // these have stored it, and no longer serve what it takes away
  std::map<std::string, std::string> waiting;  // with the cause
  AllOrders given;                             // with all the earlier ones for that recording
};

struct NoSuchRecording : ServerError {
  using ServerError::ServerError;
};

// The copy that was watched may be that of a recorder which does not answer, and have other times.
struct UnsureTimes : ServerError {
  using ServerError::ServerError;
};

// As `90`, `1:30` or `0:01:30.5`. Throws std::invalid_argument.
Duration parse_played_time(std::string_view text);

// Gives it to all of a fleet's recorders at once, by their names and addresses. To give one again changes
// nothing. Throws NoSuchRecording, UnsureTimes, or std::invalid_argument for a cut that is not within the
// recording.
OrderOutcome give_order(const std::map<std::string, std::string>& addresses, const ServerSettings& settings,
                        const RecordingOrder& order);

}  // namespace holdfast::inline service
