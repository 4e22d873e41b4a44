#include <iostream>

#include "access/secrets.h"
#include "commands.h"

namespace holdfast {
namespace {

std::function<int()> declare_secret(CLI::App& /*app*/) {
  return [] {
    std::cout << make_secret() << '\n';
    return 0;
  };
}

const RegisterCommand kSecret({"secret", "Print a new random key, to rotate one", declare_secret});

}  // namespace
}  // namespace holdfast
