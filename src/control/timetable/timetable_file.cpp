#include "control/timetable/timetable_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "control/timetable/times.h"

namespace holdfast::inline control {
namespace {

using Cells = std::vector<std::string>;

std::string lower(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return text;
}

// A sheet may have a title or notes above its table.
bool may_name_columns(std::string_view line) {
  const std::string text = lower(std::string(line));
  return text.find("stream") != std::string::npos && text.find("until") != std::string::npos;
}

// It begins at the line that names the columns.
class CsvReader {
 public:
  // Spreadsheets use a semicolon where the comma is the decimal mark.
  explicit CsvReader(std::string_view text) : unread_(text) {
    while (!unread_.empty() && !may_name_columns(unread_.substr(0, unread_.find_first_of("\r\n")))) {
      while (!unread_.empty() && take() != '\n') continue;
    }
    if (unread_.empty()) line_ = 1;
    const std::size_t first = unread_.find_first_of(",;\t");
    if (first != std::string_view::npos) separator_ = unread_[first];
  }

  [[nodiscard]] bool is_done() const { return unread_.empty(); }
  // Of the row that is read next.
  [[nodiscard]] std::size_t line() const { return line_; }

  Cells row() {
    Cells cells(1);
    bool is_quoted = false;
    while (!unread_.empty()) {
      const char next = take();
      std::string& cell = cells.back();
      if (next == '"' && is_quoted) {
        is_quoted = unread_.starts_with('"');
        if (is_quoted) cell += take();
      } else if (next == '"' && cell.empty()) {
        is_quoted = true;
      } else if (next == '\n' && !is_quoted) {
        break;
      } else if (next == separator_ && !is_quoted) {
        cells.emplace_back();
      } else if (next != ' ' || !cell.empty()) {
        cell += next;
      }
    }
    if (is_quoted) throw std::invalid_argument("a quote is not closed");
    for (std::string& cell : cells) cell.erase(cell.find_last_not_of(' ') + 1);
    return cells;
  }

 private:
  // Every kind of line ending comes as \n.
  char take() {
    const char next = unread_.front();
    unread_.remove_prefix(unread_.starts_with("\r\n") ? 2 : 1);
    if (next != '\r' && next != '\n') return next;
    ++line_;
    return '\n';
  }

  std::string_view unread_;
  char separator_ = ',';
  std::size_t line_ = 1;
};

Cells read_names(CsvReader& reader) {
  Cells names = reader.row();
  for (std::string& name : names) {
    name = lower(name);
    std::ranges::replace_if(name, [](char c) { return c == ' ' || c == '-'; }, '_');
  }
  for (const char* name : {"stream", "from", "until"}) {
    if (std::ranges::count(names, name) != 1)
      throw std::invalid_argument("must name the columns stream, from and until, each once");
  }
  constexpr std::size_t kMostColumns = 256;
  if (names.size() > kMostColumns) throw std::invalid_argument("has more than 256 columns");
  return names;
}

BookedLecture read_row(const Cells& names, const Cells& cells) {
  if (cells.size() > names.size()) throw std::invalid_argument("has more cells than there are columns");
  const auto cell = [&](std::string_view name) {
    const auto column = static_cast<std::size_t>(std::ranges::find(names, name) - names.begin());
    return column < cells.size() ? cells[column] : "";
  };
  return read_booking(cell);
}

CsvReader open_timetable(std::string_view text) {
  if (text.size() > kMaxTimetableBytes) throw std::invalid_argument("is larger than 8 MiB");
  if (text.find('\0') != std::string_view::npos)
    throw std::invalid_argument("is not UTF-8 text; save it as CSV in UTF-8");
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  return CsvReader(text);
}

}  // namespace

std::vector<std::string> timetable_columns(std::string_view text) {
  CsvReader reader = open_timetable(text);
  return read_names(reader);
}

std::vector<TimetableRow> parse_timetable(std::string_view text) {
  CsvReader reader = open_timetable(text);
  std::size_t line = reader.line();
  try {
    const Cells names = read_names(reader);
    std::vector<TimetableRow> rows;
    while (!reader.is_done()) {
      line = reader.line();
      const Cells cells = reader.row();
      if (!std::ranges::all_of(cells, &std::string::empty)) rows.push_back({line, read_row(names, cells)});
    }
    return rows;
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("line {}: {}", line, error.what()));
  }
}

}  // namespace holdfast::inline control
