#include <iostream>

#include "apps/cli/commands.h"
#include "service/access/secrets.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_secret(CLI::App& /*app*/) {
  return [] {
    std::cout << make_secret() << '\n';
    return 0;
  };
}

const RegisterCommand kRegistered("secret", declare_secret);

}  // namespace
}  // namespace holdfast::inline apps
