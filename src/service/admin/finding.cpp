#include "service/admin/finding.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline service {

void add(Finding& finding, Level level, const std::string& sentence) {
  finding.level = std::max(finding.level, level);
  finding.text += (finding.text.empty() ? "" : " ") + sentence;
}

std::string count_of(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string in_words(Duration span) {
  const double seconds = to_seconds(std::max(span, Duration{}));
  if (seconds < 0.95) return fmt::format("{:.1f} s", seconds);
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.0f} h", seconds / 3600);
}

}  // namespace holdfast::inline service
