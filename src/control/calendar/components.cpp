#include "control/calendar/components.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "control/calendar/calendar.h"
#include "control/timetable/timetable_file.h"

namespace holdfast::inline control {
namespace {

constexpr std::size_t kDeepest = 6;
constexpr std::size_t kLongestLine = 64 << 10;
// libical passes over any more values of one line in silence.
constexpr std::ptrdiff_t kMostValues = 499;
// It reads nothing else, so no flaw in a description or an attachment matters.
constexpr std::array kPropertiesRead{"UID",           "SUMMARY",
                                     "LOCATION",      "STATUS",
                                     "SEQUENCE",      "DTSTART",
                                     "DTEND",         "DURATION",
                                     "RRULE",         "RDATE",
                                     "EXRULE",        "EXDATE",
                                     "TZID",          "TZOFFSETTO",
                                     "METHOD",        "RECURRENCE-ID",
                                     "X-WR-TIMEZONE", "X-HOLDFAST-STREAM",
                                     "TZOFFSETFROM",  "X-MICROSOFT-CDO-ALLDAYEVENT"};

std::string capitals(std::string_view text) {
  std::string upper(text);
  std::ranges::transform(upper, upper.begin(), [](unsigned char letter) { return toupper(letter); });
  return upper;
}

std::string_view without_mark(std::string_view text) {
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  return text;
}

class UnfoldedLines {
 public:
  explicit UnfoldedLines(std::string_view text) : rest_(text) {}

  [[nodiscard]] bool is_done() const { return rest_.empty(); }
  [[nodiscard]] std::size_t number() const { return number_; }

  std::string next() {
    std::string line(without_mark(take()));
    while (!line.empty() && (rest_.starts_with(' ') || rest_.starts_with('\t'))) line += take().substr(1);
    return line.erase(line.find_last_not_of(" \t") + 1);
  }

 private:
  std::string_view take() {
    const std::string_view line = rest_.substr(0, rest_.find_first_of("\r\n"));
    rest_.remove_prefix(line.size());
    // A text that was converted twice has two returns.
    const std::size_t returns = std::min(rest_.substr(0, 2).find_first_not_of('\r'), std::size_t{2});
    rest_.remove_prefix(rest_.size() > returns && rest_[returns] == '\n' ? returns + 1
                        : rest_.empty()                                  ? 0
                                                                         : 1);
    ++number_;
    return line;
  }

  std::string_view rest_;
  std::size_t number_ = 1;
};

class Splitter {
 public:
  void take(std::size_t number, const std::string& line) {
    const std::string name = capitals(line.substr(0, line.find_first_of(":;")));
    if (name == "BEGIN" || name == "END") {
      const std::string kind = capitals(line.substr(std::min(name.size() + 1, line.size())));
      return name == "BEGIN" ? begin(number, kind) : end(kind);
    }
    if (name == "VERSION" && open_.size() == 1)
      require_of_calendar(!line.ends_with("1.0"), "is of vCalendar 1.0; export it as iCalendar (.ics)");
    if (!is_read() || std::ranges::count(kPropertiesRead, name) == 0) return;
    require_of_calendar(line.size() <= kLongestLine && std::ranges::count(line, ',') <= kMostValues,
                        "has over 64 KiB or 500 values");
    (open_.size() == 1 ? own_ : text_) += line + "\r\n";
  }

  Components finish() {
    require_of_calendar(open_.empty(), "is cut short: it has no END:VCALENDAR");
    const Component own(1, "BEGIN:VCALENDAR\r\n" + own_ + "END:VCALENDAR\r\n");
    all_.method = capitals(own.text(ICAL_METHOD_PROPERTY));
    all_.zone = own.extension("X-WR-TIMEZONE");
    return std::move(all_);
  }

 private:
  // Not so within an alarm, which has a summary and a duration of its own.
  [[nodiscard]] bool is_read() const {
    if (open_.size() == 3)
      return open_[1] == "VTIMEZONE" && (open_[2] == "STANDARD" || open_[2] == "DAYLIGHT");
    return open_.size() == 1 || (open_.size() == 2 && (open_[1] == "VEVENT" || open_[1] == "VTIMEZONE"));
  }

  void begin(std::size_t number, const std::string& kind) {
    const std::size_t depth = open_.size();
    require_of_calendar(
        (kind == "VCALENDAR") == (depth == 0) && (kind != "VEVENT" || depth == 1) && depth < kDeepest,
        "begins a part out of its place; an END or a BEGIN above it is missing");
    open_.push_back(kind);
    if (depth == 1) begun_on_ = number;
    if (depth > 0 && is_read()) text_ += "BEGIN:" + kind + "\r\n";
  }

  void end(const std::string& kind) {
    require_of_calendar(!open_.empty() && open_.back() == kind, "ends another part than the last that began");
    if (open_.size() > 1 && is_read()) text_ += "END:" + kind + "\r\n";
    if (open_.size() == 2 && is_read())
      (kind == "VEVENT" ? all_.events : all_.zones).emplace_back(begun_on_, std::exchange(text_, {}));
    open_.pop_back();
  }

  Components all_;
  std::vector<std::string> open_;
  std::size_t begun_on_ = 0;
  std::string text_;
  std::string own_;
};

}  // namespace

Component::Component(std::size_t line, const std::string& text)
    : line_(line), parsed_(icalparser_parse_string(text.c_str()), icalcomponent_free) {
  require_of_calendar(parsed_ != nullptr, "cannot be read as iCalendar");
}

icalproperty* Component::first(icalproperty_kind kind) const {
  return icalcomponent_get_first_property(get(), kind);
}

std::vector<icalproperty*> Component::all(icalproperty_kind kind) const {
  std::vector<icalproperty*> found;
  for (icalproperty* each = first(kind); each != nullptr; each = icalcomponent_get_next_property(get(), kind))
    found.push_back(each);
  return found;
}

std::string Component::text(icalproperty_kind kind) const {
  const icalproperty* property = first(kind);
  const icalvalue* value = property == nullptr ? nullptr : icalproperty_get_value(property);
  if (value == nullptr) return "";
  const char* text =
      icalvalue_isa(value) == ICAL_TEXT_VALUE ? icalvalue_get_text(value) : icalvalue_as_ical_string(value);
  return text == nullptr ? "" : text;
}

std::string Component::extension(std::string_view name) const {
  for (icalproperty* each : all(ICAL_X_PROPERTY)) {
    const char* own_name = icalproperty_get_x_name(each);
    const char* value = icalproperty_get_x(each);
    if (own_name != nullptr && value != nullptr && capitals(own_name) == name) return value;
  }
  return "";
}

bool is_calendar(std::string_view text) {
  text = without_mark(text);
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  return capitals(text.substr(0, 15)) == "BEGIN:VCALENDAR";
}

Components split_calendar(std::string_view text) {
  require_of_calendar(text.size() <= kMaxTimetableBytes, "is larger than 8 MiB");
  require_of_calendar(text.find('\0') == std::string_view::npos, "is not UTF-8 text; save it in UTF-8");
  require_of_calendar(!text.empty(), "is empty");
  require_of_calendar(is_calendar(text), "is no iCalendar text: it does not start with BEGIN:VCALENDAR");
  Splitter splitter;
  for (UnfoldedLines lines(text); !lines.is_done();) {
    const std::size_t number = lines.number();
    try {
      splitter.take(number, lines.next());
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("line {}: {}", number, error.what()));
    }
  }
  return splitter.finish();
}

}  // namespace holdfast::inline control
