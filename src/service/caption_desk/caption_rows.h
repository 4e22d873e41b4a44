#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::inline service {

// Trims a line of valid UTF-8, and breaks it into rows that fit the wire: at a space if it has any, and else
// between two whole letters. A row that would read in another direction than the line starts with a mark.
void add_rows(std::string_view line, std::vector<std::string>& rows);

}  // namespace holdfast::inline service
