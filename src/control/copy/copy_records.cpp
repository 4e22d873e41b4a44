#include "control/copy/copy_records.h"

#include <charconv>
#include <nlohmann/json.hpp>

namespace holdfast::inline control {
namespace {

using nlohmann::json;

// A record is its size in so many decimal digits, and then its rows as sealed CBOR.
constexpr std::size_t kSizeDigits = 8;
constexpr std::size_t kRowsInARecord = 200;

std::string place_of(const std::string& file, std::uint64_t offset) {
  return file + ' ' + std::to_string(offset);
}

}  // namespace

Seal copy_seal(std::string_view signing_key) {
  return {signing_key, "copies"};
}

CopyPiece seal_rows(const Seal& seal, const std::string& file, std::uint64_t offset,
                    std::span<const CopiedRow> rows) {
  CopyPiece piece{file, offset};
  while (!rows.empty()) {
    const auto some = rows.first(std::min(rows.size(), kRowsInARecord));
    std::string plain;
    json::to_cbor(json(some), plain);
    const std::string sealed = seal.close(plain, place_of(file, offset + piece.bytes.size()));
    const std::string size = std::to_string(sealed.size());
    piece.bytes.append(kSizeDigits - size.size(), '0').append(size).append(sealed);
    rows = rows.subspan(some.size());
  }
  return piece;
}

OpenedRows open_rows(std::span<const Seal> seals, const CopyPiece& piece) {
  OpenedRows opened{.end = piece.offset};
  for (std::string_view rest = piece.bytes; rest.size() >= kSizeDigits;) {
    std::size_t size = 0;
    const std::string_view digits = rest.substr(0, kSizeDigits);
    opened.is_damaged = std::from_chars(digits.begin(), digits.end(), size).ptr != digits.end() ||
                        size > kCopyPieceBytes - kSizeDigits;
    if (opened.is_damaged || rest.size() < kSizeDigits + size) break;
    std::optional<std::string> plain;
    for (const Seal& seal : seals) {
      if (!plain) plain = seal.open(rest.substr(kSizeDigits, size), place_of(piece.file, opened.end));
    }
    opened.is_damaged = !plain;
    if (!plain) break;
    for (const json& row : json::from_cbor(*plain)) opened.rows.push_back(row.get<CopiedRow>());
    opened.end += kSizeDigits + size;
    rest.remove_prefix(kSizeDigits + size);
  }
  return opened;
}

}  // namespace holdfast::inline control
