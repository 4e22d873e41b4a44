#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

namespace holdfast::inline service {

// One member of a JSON object. Any text is safe: it is escaped, and bytes that are not UTF-8 are replaced.
class LogField {
 public:
  LogField(std::string_view name, std::string_view text);
  template <typename Number>
    requires std::is_arithmetic_v<Number>
  LogField(std::string_view name, Number number) : json_(number_member(name, static_cast<double>(number))) {}

  [[nodiscard]] const std::string& json() const { return json_; }

 private:
  static std::string number_member(std::string_view name, double number);

  std::string json_;
};

using Fields = std::initializer_list<LogField>;

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarn, kError };

// Throws unless `level` is debug, info, warn, error or off.
void set_log_level(const std::string& level);

// For a process that shares its log with others. Call it before any thread is started.
void add_to_every_log_line(Fields fields);

// One JSON line on standard error. It never waits: if nobody reads the log, the oldest lines are lost.
// But for debugging, lines that come too often are left out, as LogBudget says.
void log_event(LogLevel level, std::string_view event, Fields fields = {});

// One JSON line on standard output, for whatever started this process. It never waits either.
void announce(Fields fields);

}  // namespace holdfast::inline service
