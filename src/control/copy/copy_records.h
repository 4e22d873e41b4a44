#pragma once

#include <span>

#include "control/bulletin/control_key.h"
#include "control/copy/copy_messages.h"

// A file of a copy is a row of records. Each has some rows of the catalogue, sealed for its place in that
// file.
namespace holdfast::inline control {

// Its table's name, and then its cells.
using CopiedRow = std::vector<std::string>;

Seal copy_seal(std::string_view signing_key);

CopyPiece seal_rows(const Seal& seal, const std::string& file, std::uint64_t offset,
                    std::span<const CopiedRow> rows);

struct OpenedRows {
  std::vector<CopiedRow> rows;
  std::uint64_t end = 0;    // of the last record that was opened
  bool is_damaged = false;  // no seal opens the next, though it is all there or cannot be
};
// The piece begins with a record.
OpenedRows open_rows(std::span<const Seal> seals, const CopyPiece& piece);

}  // namespace holdfast::inline control
