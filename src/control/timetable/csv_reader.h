#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::inline control {

using Cells = std::vector<std::string>;

// Reads RFC 4180 with any separator and any kind of line ending.
class CsvReader {
 public:
  CsvReader(std::string_view text, char separator) : unread_(text), separator_(separator) {}

  [[nodiscard]] bool is_done() const { return unread_.empty(); }
  // Of the row that is read next.
  [[nodiscard]] std::size_t line() const { return line_; }
  [[nodiscard]] std::string_view unread() const { return unread_; }

  // With no white space around a cell. Throws std::invalid_argument if its quotes are not in order.
  Cells row();
  void skip_line();

 private:
  std::string quoted_cell();
  std::string_view plain_cell();
  char take();

  std::string_view unread_;
  char separator_;
  std::size_t line_ = 1;
};

}  // namespace holdfast::inline control
