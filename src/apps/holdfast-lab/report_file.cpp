#include "report_file.h"

#include <stdexcept>

#include "lab/check/check.h"
#include "service/records/record_store.h"

namespace holdfast::inline apps {

void prepare_report_file(const std::filesystem::path& report,
                         const std::vector<std::filesystem::path>& inputs) {
  if (report.empty()) return;
  // First, since a path through a folder that is missing names no file yet.
  make_report_folder(report);
  if (is_record_file(std::filesystem::weakly_canonical(report))) {
    throw std::runtime_error("--report: " + report.string() +
                             " is named as a run's records are; choose another name");
  }
  for (const std::filesystem::path& input : inputs) {
    std::error_code missing;
    if (std::filesystem::equivalent(report, input, missing))
      throw std::runtime_error("--report would overwrite " + input.string() + "; name another file");
  }
}

}  // namespace holdfast::inline apps
