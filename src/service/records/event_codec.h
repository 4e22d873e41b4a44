#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "service/records/record_store.h"

// The bytes of a log. README.md is the specification.
namespace holdfast::inline service {

// A version only adds kinds and fields, so one reader serves them all.
constexpr bool is_known_version(std::uint64_t version) {
  return version >= 1 && version <= kRecordVersion;
}
inline constexpr std::size_t kLogBlockBytes = std::size_t{256} << 10;
// A kill can cut the growth of a file short, at a multiple of this.
inline constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t log_header_bytes(std::uint32_t version) {
  return version < 3 ? 20 : 28;
}
inline constexpr std::size_t kLogHeaderBytes = log_header_bytes(kRecordVersion);
inline constexpr std::size_t kMaxEncodedEventBytes = 160;
// Over 2,000 years, and small enough that sums of times cannot overflow.
inline constexpr TrueTime kLatestTime{std::int64_t{1} << 56};

struct StampedEvent {
  TrueTime at{};
  Event event;
};

void write_log_header(LogOwner owner, std::uint8_t* out);
// A log with no blocks yet. Throws if `file` is not a log of a known version.
StoredLog read_log_header(const std::string& name, ByteView file);

// What a writer and its reader both remember, so that an event need only say what is new.
struct LogContext {
  static constexpr std::size_t kFieldCount = 17;
  static constexpr std::size_t kKindCount = 64;
  static constexpr unsigned kTableBits = 14;
  using Fields = std::array<std::uint64_t, kFieldCount>;

  TrueTime time{};
  std::array<Fields, kKindCount> last_of_kind{};
  std::vector<std::uint64_t> table = std::vector<std::uint64_t>(std::size_t{1} << kTableBits);
};

// Writes at most kMaxEncodedEventBytes over zeroed memory, and returns the end.
std::uint8_t* encode_event(LogContext& context, TrueTime at, const Event& event, std::uint8_t* out);

// Writes the end mark and the checksum after a block's `events`. An event always leaves room for them.
inline constexpr std::size_t kSealBytes = 1 + sizeof(std::uint64_t);
void seal_block(std::span<std::uint8_t> events);

// Gives the events of one log in the order written, with those of its sections among them by time. Throws on
// damage, at the latest when its block ends.
class EventReader {
 public:
  explicit EventReader(const StoredLog& log);

  bool next(StampedEvent& out);

 private:
  bool next_own(StampedEvent& out);
  void look_ahead();
  void check_end_of_block() const;
  std::uint8_t take_byte();
  std::uint64_t take_varint();
  std::uint64_t take_identifier();
  [[noreturn]] void fail(const char* what) const;

  const StoredLog* log_;
  std::size_t next_block_ = 0;
  ByteView rest_;
  LogContext context_;
  std::vector<EventReader> sections_;
  StampedEvent ahead_;  // while it merges. After the last, its time is kForever.
};

}  // namespace holdfast::inline service
