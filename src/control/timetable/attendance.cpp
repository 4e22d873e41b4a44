#include "control/timetable/attendance.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>
#include <utility>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using std::chrono::seconds;

// Longer than a relay goes between reports, and a viewer then takes to find another.
constexpr seconds kShortBreak{15};
constexpr std::string_view kDigits = "0123456789";

char printable(char letter) {
  return static_cast<unsigned char>(letter) < ' ' ? ' ' : letter;
}

std::string_view take_until(char mark, std::string_view& text) {
  const std::size_t end = text.find(mark);
  if (end == 0 || end == std::string_view::npos) throw std::invalid_argument("a stay is cut short");
  return std::exchange(text, text.substr(end + 1)).substr(0, end);
}

sys_seconds take_time(std::string_view& text) {
  const std::string_view word = take_until(' ', text);
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  if (error != std::errc{} || end != word.end()) throw std::invalid_argument("a stay has a bad time");
  return sys_seconds(seconds(number));
}

bool starts_formula(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \""), text.size()));
  constexpr std::array kMarks{"=", "+", "-", "@", "\uff1d", "\uff0b", "\uff0d", "\uff20"};
  return std::ranges::any_of(kMarks, [text](const char* mark) { return text.starts_with(mark); });
}

// Such as 007, 1e5, 3/4, 5 pm and March 1.
bool looks_like_a_value(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (text.find_first_of(kDigits) == std::string::npos) return text == "true" || text == "false";
  // A longer number is shown with an exponent.
  if (text.find_first_not_of(kDigits) == std::string::npos) return text.front() == '0' || text.size() > 11;
  constexpr std::string_view kWords =
      " e t am pm january february march april may june july august september october november december";
  const auto is_letter = [](unsigned char letter) { return std::isalpha(letter) != 0; };
  for (auto at = text.begin(); (at = std::find_if(at, text.end(), is_letter)) != text.end();) {
    const auto end = std::find_if_not(at, text.end(), is_letter);
    const std::string word(std::exchange(at, end), end);
    if (kWords.find(fmt::format(" {}{}", word, word.size() < 3 ? " " : "")) == std::string_view::npos)
      return false;
  }
  // No value has as many dashes as a UUID.
  return std::ranges::count(text, '-') < 4;
}

}  // namespace

std::string write_stays(std::span<const Stay> stays) {
  std::string text;
  for (const auto& [lecture, student, from, until] : stays) {
    text += fmt::format("{} {} {} ", format_lecture_id(lecture), from.time_since_epoch().count(),
                        until.time_since_epoch().count());
    std::ranges::transform(student, std::back_inserter(text), printable);
    text += '\n';
  }
  return text;
}

std::vector<Stay> read_stays(std::string_view text) {
  std::vector<Stay> stays;
  while (!text.empty()) {
    const auto lecture = parse_hex_id(take_until(' ', text));
    if (!lecture) throw std::invalid_argument("a stay names no lecture");
    const sys_seconds from = take_time(text);
    const sys_seconds until = take_time(text);
    stays.push_back({LectureId{*lecture}, std::string(take_until('\n', text)), from, std::max(from, until)});
  }
  return stays;
}

void join_stays(std::vector<Stay>& stays) {
  std::ranges::sort(stays);
  std::vector<Stay> joined;
  for (Stay& stay : stays) {
    if (joined.empty() || joined.back().lecture != stay.lecture || joined.back().student != stay.student ||
        joined.back().until + kShortBreak < stay.from) {
      joined.push_back(std::move(stay));
    } else {
      joined.back().until = std::max(joined.back().until, stay.until);
    }
  }
  stays = std::move(joined);
}

std::string csv_text(std::string_view text) {
  std::string line(text.size(), ' ');
  std::ranges::transform(text, line.begin(), printable);
  std::string cell =
      starts_formula(line) || line.starts_with('\'') || looks_like_a_value(line) ? "\"'" : "\"";
  for (std::size_t at = 0; at < line.size(); ++at) {
    cell.append(line[at] == '"' ? 2 : 1, line[at]);
    // Where cells are parted by semicolons, the quotes do not hold this one together.
    if (line[at] == ';' && starts_formula(std::string_view(line).substr(at + 1))) cell += '\'';
  }
  return cell + '"';
}

std::string attendance_csv(const BookedLecture& lecture, std::vector<Stay> stays,
                           const std::map<std::string, std::string>& names) {
  join_stays(stays);
  for (Stay& stay : stays) {
    stay.from = std::max(stay.from, lecture.from);
    stay.until = std::min(stay.until, lecture.until);
  }
  std::erase_if(stays, [](const Stay& stay) { return stay.until <= stay.from; });
  // Without the mark, Excel does not take it for UTF-8.
  std::string csv = "\ufeffstream,lecture,start,student,name,minutes,seconds,first_seen,last_seen\r\n";
  const std::string start = fmt::format("{},{},{}", csv_text(lecture.stream),
                                        csv_text(format_lecture_id(lecture.id)), format_time(lecture.from));
  for (auto stay = stays.begin(); stay != stays.end();) {
    const Stay& first = *stay;
    seconds watched{};
    for (; stay != stays.end() && stay->student == first.student; ++stay) watched += stay->until - stay->from;
    const auto name = names.find(first.student);
    csv += fmt::format("{},{},{},{},{},{},{}\r\n", start, csv_text(first.student),
                       csv_text(name == names.end() ? "" : name->second), (watched.count() + 30) / 60,
                       watched.count(), format_time(first.from), format_time(std::prev(stay)->until));
  }
  return csv;
}

}  // namespace holdfast::inline control
