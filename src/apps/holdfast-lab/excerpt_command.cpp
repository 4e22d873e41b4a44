#include <memory>

#include "apps/cli/commands.h"
#include "service/records/excerpt.h"

namespace holdfast::inline apps {
namespace {

struct ExcerptFlags {
  std::string from;
  std::string to;
  std::set<ViewerNumber> traced;
};

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<ExcerptFlags>();
  app.add_option("DIR", flags->from, "The folder that holds the records")->required();
  app.add_option("TO", flags->to, "A new folder, for `holdfast dump` to read")->required();
  app.add_option("--viewer", flags->traced, "Keep all the events of the viewers with these numbers")
      ->delimiter(',');
  return [flags] {
    require_no_records(flags->to);
    const Records records = read_records(flags->from);
    write_excerpt(records, flags->traced, *make_folder_store(flags->to));
    return 0;
  };
}

const RegisterCommand kRegistered("excerpt", declare);

}  // namespace
}  // namespace holdfast::inline apps
