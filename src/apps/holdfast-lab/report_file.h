#pragma once

#include <filesystem>
#include <vector>

namespace holdfast::inline apps {

// Makes the folder of a --report, if there is one. Throws if it would overwrite one of `inputs`, under any
// name, or a run's records.
void prepare_report_file(const std::filesystem::path& report,
                         const std::vector<std::filesystem::path>& inputs);

}  // namespace holdfast::inline apps
