#include <iostream>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_admin_certificate(CLI::App& app) {
  const auto sources = add_operator_settings(app, {});
  return [=] {
    std::cout << admin_certificate(sources());
    return 0;
  };
}

const RegisterCommand kRegistered("admin-certificate", declare_admin_certificate);

}  // namespace
}  // namespace holdfast::inline apps
