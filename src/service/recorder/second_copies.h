#pragma once

#include <unordered_map>

#include "service/recorder/library.h"

namespace holdfast::inline service {

// What this recorder knows of another's recordings.
struct Holdings {
  struct Held {
    std::uint64_t digest = 0;
    std::uint64_t bytes = 0;
    bool lacks_end = false;
    bool is_damaged = false;
    bool is_coding = false;
    bool has_sound_copy = false;

    friend bool operator==(const Held&, const Held&) = default;
  };

  std::uint32_t recorder = 0;
  bool is_retired = false;
  bool shares_host = false;  // with this recorder
  bool answers = false;
  std::uint64_t free_bytes = UINT64_MAX;  // release 0.7.0 does not tell
  Instant gained_at = kLongAgo;           // when it was last seen to fetch an old recording
  std::map<LectureId, Held> ended;
  // This recorder's digest, when that one was found to have all its entries. Ended ones that are equal are
  // not listed.
  std::map<LectureId, std::uint64_t> covered;
  std::set<LectureId> lesser;  // those of which it has only a part of what this recorder has
};

// Sees to it that each recording which has ended is on two recorders that are not retired. It names another
// in the note where one is lacking, and that one then fetches it. It belongs to one thread.
class SecondCopies {
 public:
  SecondCopies(std::shared_ptr<Library> library, std::uint32_t self)
      : library_(std::move(library)), self_(self) {}

  // Gives the number that lack a second copy. Of several recorders that have one, only one counts it.
  std::uint32_t review(Instant now, bool is_retired, std::span<const Holdings* const> others);

 private:
  struct Lack {
    Instant since;
    Instant named_at;
    bool is_counted = false;
  };

  void review(Instant now, bool is_retired, std::span<const Holdings* const> others, Recording& recording);

  std::shared_ptr<Library> library_;
  std::uint32_t self_;
  LectureId cursor_{};
  std::unordered_map<LectureId, Lack> lacks_;
};

}  // namespace holdfast::inline service
