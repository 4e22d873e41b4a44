#include <iostream>

#include "apps/cli/commands.h"
#include "control/bulletin/control_key.h"
#include "service/access/secrets.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_secret(CLI::App& app) {
  const CLI::Option* pair =
      app.add_flag("--pair")->description("Print a signing key for the control service, and its public key");
  return [pair] {
    const std::string secret = make_secret();
    if (pair->count() == 0) {
      std::cout << secret << '\n';
    } else {
      std::cout << "signing_keys = [\"" << secret << "\"]\npublic_keys = [\""
                << ControlKey(secret).public_key() << "\"]\n";
    }
    return 0;
  };
}

const RegisterCommand kRegistered("secret", declare_secret);

}  // namespace
}  // namespace holdfast::inline apps
