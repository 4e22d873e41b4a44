#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/bookings.h"
#include "service/console/lectures.h"
#include "service/console/links.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_ticket(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"fleet.stream", "fleet.url"});
  const auto order = std::make_shared<LinkOrder>();
  app.add_option("--for", order->holders,
                 "Make a personal link for each of these students; else a course link");
  const CLI::Option* valid =
      app.add_option("--valid", order->valid, "How long it works, such as 90m, 4h or 120d")
          ->capture_default_str();
  app.add_option("--from", order->from, "When it starts to work, such as 2027-02-01T09:00+01:00; else now");
  const auto lecture = std::make_shared<std::string>();
  const auto admin = std::make_shared<std::string>();
  const CLI::Option* only =
      app.add_option("--lecture", *lecture, "For one lecture only: current, next or its id");
  app.add_option("--admin", *admin,
                 "The admin HOST:PORT of an encoder to ask for that; else that in the config");
  app.add_flag("--instructor", order->is_for_instructor,
               "Make it a link to the instructor's page of the course");
  app.add_flag("--bare", order->bare, "Print the ticket alone, with no address");
  return [=] {
    order->is_valid_given = valid->count() > 0;
    if (only->count() > 0) {
      order->lecture = has_control(sources()) ? find_booking(sources(), *lecture)
                                              : find_lecture(sources(), *admin, *lecture);
    }
    for (const std::string& link : make_links(load_settings(sources()), *order)) std::cout << link << '\n';
    const auto now = std::chrono::system_clock::now();
    if (expiry_of(*order, now) > std::chrono::floor<std::chrono::seconds>(now)) return 0;
    std::cerr << "holdfast: that has expired already; check --from and --valid\n";
    return kExitFailed;
  };
}

const RegisterCommand kRegistered("ticket", declare_ticket);

}  // namespace
}  // namespace holdfast::inline apps
