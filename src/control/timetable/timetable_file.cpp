#include "control/timetable/timetable_file.h"

#include <fmt/format.h>
#include <unicase.h>
#include <unictype.h>
#include <unistr.h>

#include <algorithm>
#include <stdexcept>

#include "control/timetable/csv_reader.h"
#include "control/timetable/times.h"

namespace holdfast::inline control {
namespace {

constexpr std::size_t kMostColumns = 256;
// These two keep the search for the names quick in any file.
constexpr std::size_t kLastLineOfNames = 1000;
constexpr std::size_t kMostBytesOfNames = 64 * kMostColumns;

[[noreturn]] void refuse(std::size_t line, std::string_view cause) {
  throw std::invalid_argument(fmt::format("line {}: {}", line, cause));
}

// Without its case, and whatever parts its words or cannot be seen.
std::u32string letters_of(std::string_view name) {
  constexpr ucs4_t kNotUtf8 = 0xfffd;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(name.data());
  std::u32string letters;
  for (std::size_t at = 0; at < name.size();) {
    ucs4_t letter = 0;
    at += static_cast<std::size_t>(u8_mbtouc(&letter, bytes + at, name.size() - at));
    if (letter == '-' || letter == '_' || letter == kNotUtf8 || uc_is_property_white_space(letter) ||
        uc_is_property_default_ignorable_code_point(letter))
      continue;
    letters += static_cast<char32_t>(uc_tolower(letter));
  }
  return letters;
}

// Those of a booking's fields come in their own spelling. It is empty if the row is not that of the names.
Cells names_in(CsvReader reader) try {
  Cells names = reader.row();
  for (std::string& name : std::span(names).first(std::min(names.size(), kMostColumns))) {
    const auto* field = std::ranges::find(kBookingFields, letters_of(name), letters_of);
    if (field != kBookingFields.end()) name = *field;
  }
  const auto has = [&](const char* name) { return std::ranges::count(names, name) > 0; };
  const auto course = std::ranges::find(names, U"course", letters_of);
  if (!has("stream") && course != names.end()) *course = "stream";
  return has("stream") && has("from") && has("until") ? names : Cells();
} catch (const std::invalid_argument&) {
  return {};
}

struct Heading {
  Cells names;
  char separator = ',';
  std::size_t line = 0;
};

// A sheet may have a title or notes above its table, and has semicolons where the comma is the decimal mark.
Heading find_heading(std::string_view text) {
  for (CsvReader lines(text, ','); !lines.is_done() && lines.line() <= kLastLineOfNames; lines.skip_line()) {
    for (const char separator : {',', ';', '\t'}) {
      Cells names = names_in({lines.unread().substr(0, kMostBytesOfNames), separator});
      if (names.empty()) continue;
      CsvReader whole(lines.unread(), separator);
      if (whole.row().size() > kMostColumns ||
          lines.unread().size() - whole.unread().size() > kMostBytesOfNames)
        refuse(lines.line(), "has more than 256 columns, or over 16 KiB of their names");
      for (const std::string_view field : kBookingFields) {
        if (std::ranges::count(names, field) > 1)
          refuse(lines.line(), fmt::format("names the column {} more than once", field));
      }
      return {std::move(names), separator, lines.line()};
    }
  }
  refuse(1, "must name the columns stream, from and until, there or in another of the first 1,000 lines");
}

BookedLecture read_row(const Cells& names, const Cells& cells) {
  if (cells.size() > names.size()) throw std::invalid_argument("has more cells than there are columns");
  const auto cell = [&](std::string_view name) {
    const auto column = static_cast<std::size_t>(std::ranges::find(names, name) - names.begin());
    return column < cells.size() ? cells[column] : "";
  };
  return read_booking(cell);
}

bool begins_with_booking(const Heading& heading, std::string_view text) try {
  read_row(heading.names, CsvReader(text.substr(0, kMostBytesOfNames), heading.separator).row());
  return true;
} catch (const std::invalid_argument&) {
  return false;
}

bool spans_lines(std::string_view row) {
  return row.find_first_of("\r\n") < row.find_last_not_of("\r\n");
}

// As when one row's cell begins with a quote, and a later row's ends with one.
bool has_swallowed_a_row(std::string cell, char separator) {
  if (cell.find(separator) == std::string::npos) return false;
  std::ranges::replace(cell, '\n', separator);
  std::erase(cell, '"');
  const auto is_time = [](const std::string& part) { return read_time(part).has_value(); };
  return std::ranges::count_if(CsvReader(cell, separator).row(), is_time) >= 2;
}

std::string_view open_timetable(std::string_view text) {
  if (text.size() > kMaxTimetableBytes) throw std::invalid_argument("is larger than 8 MiB");
  if (text.find('\0') != std::string_view::npos)
    throw std::invalid_argument("is not UTF-8 text; save it as CSV in UTF-8");
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  if (text.starts_with("BEGIN:VCALENDAR")) throw std::invalid_argument("is iCalendar; give it as --calendar");
  return text;
}

}  // namespace

std::vector<std::string> timetable_columns(std::string_view text) {
  return find_heading(open_timetable(text)).names;
}

std::vector<TimetableRow> parse_timetable(std::string_view text) {
  text = open_timetable(text);
  const Heading heading = find_heading(text);
  CsvReader reader(text, heading.separator);
  for (; reader.line() < heading.line; reader.skip_line()) {
    // As when a sheet is sorted together with its names.
    if (begins_with_booking(heading, reader.unread()))
      refuse(reader.line(), fmt::format("is a lecture, above the columns' names in line {}", heading.line));
  }
  reader.row();
  std::vector<TimetableRow> rows;
  while (!reader.is_done()) {
    const std::size_t line = reader.line();
    try {
      const std::string_view rest = reader.unread();
      const Cells cells = reader.row();
      const bool is_wrapped = spans_lines(rest.substr(0, rest.size() - reader.unread().size()));
      for (const std::string& cell : cells) {
        if (is_wrapped && has_swallowed_a_row(cell, heading.separator))
          throw std::invalid_argument("a quote opens a cell that holds the next rows; remove that quote");
      }
      if (!std::ranges::all_of(cells, &std::string::empty))
        rows.push_back({line, read_row(heading.names, cells)});
    } catch (const std::invalid_argument& error) {
      refuse(line, error.what());
    }
  }
  return rows;
}

}  // namespace holdfast::inline control
