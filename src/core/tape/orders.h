#pragma once

#include <algorithm>
#include <map>
#include <tuple>

#include "core/base/cut.h"
#include "core/base/ids.h"
#include "core/base/take.h"

namespace holdfast::inline core {

// All that has been commanded for one recording. Any two merge to the same in any order, so a recorder or a
// backup that has missed a command undoes nothing.
struct RecordingOrders {
  // Of the last deletion or restore. A deletion in a pause has `through`, and the date at which it was given.
  std::uint64_t life = 0;
  bool is_deleted = false;
  Take through{};
  Duration date{};
  std::uint64_t hidden_at = 0;
  std::uint64_t shown_at = 0;
  Cuts cuts;

  friend bool operator==(const RecordingOrders&, const RecordingOrders&) = default;

  [[nodiscard]] bool is_hidden() const { return hidden_at != 0 && hidden_at >= shown_at; }
  void merge(const RecordingOrders& other) {
    const auto fate = [](auto& of) { return std::tie(of.life, of.is_deleted, of.through, of.date); };
    if (fate(other) > fate(*this)) fate(*this) = fate(other);
    hidden_at = std::max(hidden_at, other.hidden_at);
    shown_at = std::max(shown_at, other.shown_at);
    cuts.insert(other.cuts.begin(), other.cuts.end());
  }
};
using AllOrders = std::map<LectureId, RecordingOrders>;

}  // namespace holdfast::inline core
