#pragma once

#include <iosfwd>
#include <optional>
#include <string>
#include <vector>

#include "service/records/record_store.h"

namespace holdfast::inline service {

// What to print. The conditions add up; none means everything.
struct DumpFilter {
  std::string viewer;               // a ViewerNumber, or a ViewerId in 16 hexadecimal digits
  std::vector<std::string> nodes;   // as in "encoder" or "relay-7"
  std::vector<std::string> events;  // as in "displayed"
  std::optional<double> from_s;     // from the start of the run
  std::optional<double> to_s;
  std::string lecture;  // its name in a scenario, or its id in 16 hexadecimal digits
};

// The run's start by the lab's note, or else its first event.
TrueTime start_of(const Records& records);

// JSON Lines: the notes, then the logs merged by time. Each log keeps its own order.
void dump_records(const Records& records, const DumpFilter& filter, std::ostream& out);

}  // namespace holdfast::inline service
