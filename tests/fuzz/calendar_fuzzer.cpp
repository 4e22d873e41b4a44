#include <stdexcept>

#include "control/calendar/calendar.h"
#include "core/base/invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  using namespace std::chrono;
  constexpr sys_seconds kNow = sys_days(2027y / 2 / 1);
  Calendar calendar;
  try {
    calendar = read_calendar({reinterpret_cast<const char*>(data), size}, kNow, size % 2 == 0 ? "" : "UTC",
                             [](std::string_view /*name*/) { return std::string(); });
  } catch (const std::invalid_argument&) {
    return 0;
  }
  for (const auto& [line, event, booking] : calendar.lectures) {
    invariant(booking.until > kNow && booking.until >= booking.from + 1min &&
                  booking.until <= booking.from + kLongestLecture && booking.from < sys_days(2100y / 1 / 1),
              "a lecture is ahead, and of a length that can be booked");
    invariant(stream_named(booking.stream) == booking.stream, "a stream's name stands for itself");
  }
  return 0;
}
