#pragma once

#include <filesystem>
#include <vector>

#include "media/archive/archive_reader.h"

namespace holdfast::inline media {

struct PlayedSpan {
  Duration from{};
  Duration until{};
};

// Which epoch a copy plays at each of its times, and at which capture.
class CopyClock {
 public:
  static constexpr const char* kFile = "clock";

  static CopyClock parse(const std::string& text);
  // Empty if that copy has none.
  static CopyClock read(const std::filesystem::path& copy);
  // For a copy from before release 0.8.0, it reads the whole archive above it, and then stores the clock.
  static CopyClock find(const std::filesystem::path& copy);
  // The same clock, run on beyond that copy's end through all of the archive, whose length it gives too.
  static std::pair<CopyClock, Duration> run_on(const std::filesystem::path& copy);
  // Up to which of that copy's times any other of the lecture has the same. Another archive is known to have
  // no more than this one only up to the date `agreed`, so a later break may be a hole.
  static Duration sure_until(const std::filesystem::path& copy, ArchiveWallTime agreed);

  // Takes each entry in turn, and gives its time. A few more packets at an epoch's edge would move all that
  // follows, so it keeps to a `former` copy's times where they are nearly the same.
  Duration follow(const PlayedEntry& entry, const CopyClock& former);
  void store(const std::filesystem::path& copy) const;

  [[nodiscard]] Cuts cuts_of(const PlayedSpan& span) const;
  [[nodiscard]] std::vector<PlayedSpan> spans_of(const Cuts& cuts) const;

 private:
  struct Piece {
    Duration from{};
    std::uint32_t epoch = 0;
    Duration shift{};  // from the capture to the copy's time

    friend bool operator==(const Piece&, const Piece&) = default;
  };

  [[nodiscard]] Duration end_of(std::size_t piece) const;

  std::vector<Piece> pieces_;
  Duration readers_shift_{};
};

}  // namespace holdfast::inline media
