#pragma once

#include <filesystem>
#include <iosfwd>

#include "lab/check/report.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab {

struct CheckOptions {
  // How far apart the clocks of any two hosts may be. Zero when one clock stamped every record.
  Duration clock_error{};
  unsigned threads = 0;  // zero: one for each core
  // How many events about viewers are in memory at once, at 16 bytes each. The report does not depend on it.
  std::size_t steps_in_a_shard = 400'000'000;
  bool with_time_table = false;
};

// Judges a run by the twelve checks. Throws std::runtime_error if the records are missing or damaged.
Report check_records(const Records& records, const CheckOptions& options = {});

// The verdict, a table by link class and the first violations; with `verbose`, the figures for tuning too.
void print_report(const Report& report, std::ostream& out, bool verbose = false);

// Call it before a long run, so that a path that cannot be made is refused at once.
void make_report_folder(const std::filesystem::path& file);
void write_report_json(const Report& report, const std::filesystem::path& file);

}  // namespace holdfast::inline lab
