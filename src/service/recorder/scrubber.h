#pragma once

#include "service/recorder/library.h"

namespace holdfast::inline service {

// Reads the recordings that have ended again, one after another, so that damage is found while another
// recorder can still mend it: after each start, when a folder's files have changed, and once a week. It waits
// for the disk, and belongs to one thread.
class Scrubber {
 public:
  // Its round begins after `start`, which should differ from one start to the next.
  Scrubber(std::shared_ptr<Library> library, LectureId start)
      : library_(std::move(library)), cursor_(start) {}

  // Does a little. Gives a sentence while there is a recording that it cannot read.
  std::string step(Instant now);

 private:
  struct Reading {
    std::uint64_t files = 0;  // changes with their sizes and times
    Instant due_at = kLongAgo;
  };

  void examine(Instant now, Recording& recording);

  std::shared_ptr<Library> library_;
  LectureId cursor_;
  Instant rested_at_ = kLongAgo;
  std::map<LectureId, Reading> readings_;
  std::map<LectureId, std::string> faults_;
};

}  // namespace holdfast::inline service
