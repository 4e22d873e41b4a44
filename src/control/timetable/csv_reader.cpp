#include "control/timetable/csv_reader.h"

#include <unictype.h>
#include <unistr.h>

#include <algorithm>
#include <cstdint>
#include <stdexcept>

namespace holdfast::inline control {
namespace {

std::string_view trimmed(std::string_view text) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  std::size_t first = text.size();
  std::size_t end = text.size();
  for (std::size_t at = 0; at < text.size();) {
    ucs4_t letter = 0;
    const std::size_t start = at;
    at += static_cast<std::size_t>(u8_mbtouc(&letter, bytes + at, text.size() - at));
    if (uc_is_property_white_space(letter)) continue;
    first = std::min(first, start);
    end = at;
  }
  return text.substr(first, end - first);
}

// Two of them are sound CSV, for one cell that holds all that lies between.
bool is_between_ditto_marks(std::string cell, char separator) {
  std::erase(cell, ' ');
  const auto parts_cells = [&](char mark) { return mark == separator || mark == '\n'; };
  return cell.find(separator) != std::string::npos && parts_cells(cell.front()) && parts_cells(cell.back());
}

}  // namespace

Cells CsvReader::row() {
  Cells cells;
  for (bool has_more = true; has_more; has_more = !is_done() && take() == separator_) {
    unread_.remove_prefix(std::min(unread_.find_first_not_of(' '), unread_.size()));
    cells.push_back(unread_.starts_with('"') ? quoted_cell() : std::string(plain_cell()));
  }
  return cells;
}

void CsvReader::skip_line() {
  while (!is_done() && take() != '\n') continue;
}

std::string CsvReader::quoted_cell() {
  take();
  std::string cell;
  while (!unread_.starts_with('"') || unread_.starts_with(R"("")")) {
    if (is_done()) throw std::invalid_argument("a quote is not closed");
    if (unread_.starts_with('"')) take();
    cell += take();
  }
  take();
  if (!plain_cell().empty()) {
    throw std::invalid_argument(
        "a cell goes on after its closing quote; put the whole cell in quotes, and double those within it");
  }
  if (is_between_ditto_marks(cell, separator_))
    throw std::invalid_argument("a quote stands alone in its cell; write out what it stands for");
  return std::string(trimmed(cell));
}

std::string_view CsvReader::plain_cell() {
  const auto ends_it = [this](char next) { return next == separator_ || next == '\r' || next == '\n'; };
  const std::string_view cell(unread_.begin(), std::ranges::find_if(unread_, ends_it));
  unread_.remove_prefix(cell.size());
  return trimmed(cell);
}

// Every kind of line ending comes as \n.
char CsvReader::take() {
  const char next = unread_.front();
  unread_.remove_prefix(unread_.starts_with("\r\n") ? 2 : 1);
  if (next != '\r' && next != '\n') return next;
  ++line_;
  return '\n';
}

}  // namespace holdfast::inline control
