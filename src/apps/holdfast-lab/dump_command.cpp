#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "service/records/dump.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto folder = std::make_shared<std::string>();
  const auto filter = std::make_shared<DumpFilter>();
  app.add_option("DIR", *folder, "The folder that holds the records")->required();
  app.add_option("--viewer", filter->viewer, "Only one viewer's timeline, by its number or its 16-digit id");
  app.add_option("--lecture", filter->lecture, "Only one lecture's events, by its name or its 16-digit id");
  app.add_option("--node", filter->nodes, "Only these nodes: encoder, relay-N or viewers")->delimiter(',');
  app.add_option("--event", filter->events, "Only these events, such as made,displayed")->delimiter(',');
  app.add_option("--from", filter->from_s, "Only from this many seconds into the run");
  app.add_option("--to", filter->to_s, "Only up to this many seconds into the run");
  return [folder, filter] {
    dump_records(read_records(*folder), *filter, std::cout);
    return 0;
  };
}

const RegisterCommand kRegistered("dump", declare);

}  // namespace
}  // namespace holdfast::inline apps
