#pragma once

#include "media/replay/copy_clock.h"
#include "media/replay/packet_coder.h"

// What the folder of a copy that seeks holds. It may not be there.
namespace holdfast::inline media {

// A fifth of a second of sound or inner frames is not worth coding a segment again.
inline constexpr std::size_t kTrifle = 10;
inline constexpr const char* kCaptionsFile = "captions.vtt";
inline constexpr const char* kSlidesFile = "slides.vtt";
inline constexpr const char* kSourcesFile = "sources";

struct Segment {
  std::string name;
  std::string header;
  ReplayTime from{};
  ReplayTime until{};
  bool is_gap = false;  // a cut has taken its file
};

struct CopyPlaylist {
  static constexpr const char* kFile = "index.m3u8";
  // With the archive's 2 s and a player's wait for the next playlist, any moment is offered within 10 s.
  static constexpr std::chrono::seconds kSegmentLength{3};

  static CopyPlaylist parse(const std::string& text);
  static CopyPlaylist read(const std::filesystem::path& copy);
  [[nodiscard]] std::string text() const;
  void store(const std::filesystem::path& copy) const;
  [[nodiscard]] ReplayTime length() const { return segments.empty() ? ReplayTime{} : segments.back().until; }

  std::vector<Segment> segments;
  bool has_ended = false;
};

double seconds_of_copy(const std::filesystem::path& copy);
std::uint64_t bytes_of_copy(const std::filesystem::path& copy);
// Nothing if one of them is missing or empty.
std::optional<std::uint64_t> checksum_of(const std::filesystem::path& copy,
                                         const std::vector<std::string>& names);
// Makes its files outlast a power cut. This and the next throw std::runtime_error.
void sync_copy(const std::filesystem::path& copy);
// The same for a finished one, whose checksum it notes.
void seal_copy(const std::filesystem::path& copy);
// Its playlist has an end, and every file that a player needs is there, and as it was sealed, if it was.
bool is_copy_whole(const std::filesystem::path& copy);
// Its playlist has an end, and the headers and most segments begin as they should.
bool is_copy_mostly_there(const std::filesystem::path& copy);
// Release 0.6.0 sealed none. Where the picture changes its size in its copies, Firefox may show grey.
bool is_copy_outdated(const std::filesystem::path& copy);
// It has no playlist. That takes no reading.
bool is_copy_absent(const std::filesystem::path& copy);

// Removes each segment, caption and thumbnail that may show something of those cuts. The rest keeps its
// times. Nothing may be writing to it. Throws std::runtime_error.
void cut_copy(const std::filesystem::path& copy, const Cuts& cuts);
// Where a player has nothing to show, in order.
std::vector<PlayedSpan> skips_in_copy(const std::filesystem::path& copy, const Cuts& cuts);

}  // namespace holdfast::inline media
