#include <stdexcept>

#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"
#include "core/base/invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  std::vector<TimetableRow> rows;
  try {
    rows = parse_timetable({reinterpret_cast<const char*>(data), size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  for (const TimetableRow& row : rows) {
    invariant(parse_time("from", format_time(row.booking.from)) == row.booking.from,
              "a time is read as it was written");
  }
  return 0;
}
