#pragma once

#include <optional>
#include <string>

#include "core/base/cut.h"
#include "core/wire/frame.h"

// The bytes of a lecture's archive, as docs/archive.md gives them.
namespace holdfast::inline media {

inline constexpr std::uint32_t kArchiveVersion = 1;
inline constexpr std::string_view kArchiveExtension = ".hfa";
inline constexpr std::size_t kArchiveHeadBytes = 20;
inline constexpr std::size_t kEntryHeadBytes = 38;
inline constexpr std::uint8_t kEntryMarker = 0xff;

using ArchiveWallTime = std::chrono::sys_time<Duration>;

// Readers pass over a blank, which stands where an entry was taken back, and any other kind. A stand-in
// keeps the time of an entry that was cut.
enum class EntryKind : std::uint8_t { kBlank, kFrame, kSound, kCaption, kStandIn = 5 };

// Both ends are included.
struct DateSpan {
  ArchiveWallTime from;
  ArchiveWallTime until;
};

struct ArchiveEntry {
  EntryKind kind{};
  std::uint32_t epoch = 0;  // the low half
  SourceTime captured{};
  ArchiveWallTime received;  // when it would have reached the recorder, had it come at once
  Bytes body;                // a sealed frame, a packet of Opus, or a caption's id and text
  Take caption_take{};

  // The same at every recorder that has this frame, packet or line.
  [[nodiscard]] std::uint64_t identity() const;
  // When its sender made it. That is `received`, unless it is marked as late.
  [[nodiscard]] DateSpan made() const;
  [[nodiscard]] Take take() const;
  [[nodiscard]] std::uint64_t caption_id() const;
  [[nodiscard]] std::string caption_text() const;
};

bool is_cut(const Cuts& cuts, EntryKind kind, std::uint32_t epoch, SourceTime captured);
Bytes caption_body(std::uint64_t id, std::string_view text);

struct ArchiveHead {
  std::uint32_t version = kArchiveVersion;
  LectureId lecture{};
};
Bytes write_archive_head(LectureId lecture);
std::optional<ArchiveHead> read_archive_head(ByteView bytes);

// The checksums depend on the lecture, so no entry of another is ever believed.
void append_entry(Bytes& bytes, LectureId lecture, const ArchiveEntry& entry);

struct ParsedEntry {
  std::optional<ArchiveEntry> entry;
  // With no entry, so many bytes are damaged. If it is more than there are, the entry is not all there yet.
  std::size_t size = 0;
  std::optional<ArchiveWallTime> date;  // if its head is sound
};
ParsedEntry parse_entry(ByteView bytes, LectureId lecture);

}  // namespace holdfast::inline media
