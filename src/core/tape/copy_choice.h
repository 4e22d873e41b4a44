#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/base/ids.h"

namespace holdfast::inline core {

// How far one recorder is with a recording's copy that seeks.
struct CopyState {
  std::uint32_t recorder = 0;
  std::uint64_t digest = 0;  // of its archive
  double seconds = 0;
  bool is_coding = false;
  bool is_whole = false;
};

// Whether a recorder codes a copy, or fetches another's. Each chooses by itself about once a second, and they
// come to have one that codes. Two may for a while, which costs only CPU.
class CopyChoice {
 public:
  explicit CopyChoice(LectureId lecture) : lecture_(lecture) {}

  // The recorder to fetch from. `others` have answered, and their copies leave out all that this one's must.
  // While `is_settling`, the archives may yet come to be the same.
  std::optional<std::uint32_t> choose(const CopyState& own, std::span<const CopyState> others,
                                      bool is_settling);
  void note_fetch(std::uint32_t recorder, bool has_worked);

 private:
  struct Record {
    double seconds = 0;
    int stalled = 0;  // rises while that copy stands, and faster if this archive grows
    int failures = 0;
    int shunned = 0;  // for so many more turns
  };

  LectureId lecture_;
  std::uint64_t digest_ = 0;
  std::map<std::uint32_t, Record> records_;
};

}  // namespace holdfast::inline core
