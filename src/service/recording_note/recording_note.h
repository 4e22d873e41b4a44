#pragma once

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline service {

// What a recorder knows of one recording. It keeps that beside the archive, and tells it to the other
// recorders and the operator.
struct RecordingNote {
  enum class Copy : std::uint8_t { kUnfinished, kWhole, kImpossible };

  LectureId lecture{};
  std::string stream;
  std::string title;
  std::set<std::uint32_t> recorders;  // all that have been given the lecture
  // Of its first entry and its last.
  std::chrono::sys_seconds from;
  std::chrono::sys_seconds until;
  bool has_ended = false;
  bool is_deleted = false;
  bool has_expired = false;  // it was deleted by this recorder's own keep_days, which may be wrong
  std::uint64_t digest = 0;  // the sum of its entries' identities
  std::uint64_t bytes = 0;
  // Of the copy that seeks:
  std::uint32_t copy = 0;  // the number of the one that is served, if any
  Copy copy_state{};
  double seconds = 0;
  // For how long a recorder has run since its end. No date goes into that, since any clock may have been
  // wrong.
  Duration age{};

  friend bool operator==(const RecordingNote&, const RecordingNote&) = default;

  // Zero days are for good.
  [[nodiscard]] bool is_older_than(double days) const {
    return has_ended && days > 0 && age > days * std::chrono::days(1);
  }
};

// As a JSON list, whose readers pass over the fields that they do not know.
std::string write_notes(const std::vector<RecordingNote>& notes);
// Throws std::invalid_argument.
std::vector<RecordingNote> read_notes(std::string_view text);

}  // namespace holdfast::inline service
