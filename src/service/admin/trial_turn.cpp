#include "service/admin/trial_turn.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace holdfast::inline service {

std::optional<TrialTurn> TrialTurn::take() {
  auto socket = std::make_unique<Descriptor>(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (int number = 0; number < kAtOnce; ++number) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "holdfast-link-trial-{}", number);
    if (::bind(socket->get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) == 0)
      return TrialTurn(std::move(socket), number);
  }
  return std::nullopt;
}

}  // namespace holdfast::inline service
