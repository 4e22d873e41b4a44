#pragma once

#include "control/bulletin/host_report.h"

// A lone control host has other hosts, its keepers, mirror a few sealed files that only ever grow. A keeper
// calls with what it has, does the one thing that it is told, and calls again.
namespace holdfast::inline control {

inline constexpr std::size_t kCopyPieceBytes = std::size_t{1} << 20;

// Their sizes, by their names.
using CopyFiles = std::map<std::string, std::uint64_t>;

struct CopyPiece {
  std::string file;  // empty for none
  std::uint64_t offset = 0;
  std::string bytes;

  friend bool operator==(const CopyPiece&, const CopyPiece&) = default;
};

struct CopyCall {
  HostId host;
  CopyFiles files;
  bool has_failed = false;  // at its last task
  CopyPiece piece;          // that it was told to read

  friend bool operator==(const CopyCall&, const CopyCall&) = default;
};

struct CopyTask {
  enum class Verb : std::uint8_t { kNone, kAppend, kRead, kRemove };

  Verb verb{};
  CopyPiece piece;

  friend bool operator==(const CopyTask&, const CopyTask&) = default;
};

// As "timetable-0006f1c2a7b3d4e5.log". So it leads out of no folder.
bool is_copy_name(std::string_view name);

// A line of JSON, and then the piece's bytes.
std::string write_copy_call(const CopyCall& call);
std::string write_copy_task(const CopyTask& task);
// These throw std::invalid_argument.
CopyCall read_copy_call(std::string_view text);
CopyTask read_copy_task(std::string_view text);

}  // namespace holdfast::inline control
