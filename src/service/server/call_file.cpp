#include "service/server/call_file.h"

#include <sstream>

#include "transport/net/addresses.h"

namespace holdfast::inline service {

ServedCalls CallFile::kept() const {
  ServedCalls calls;
  std::istringstream lines(text_.kept());
  std::string caller;
  for (std::uint32_t socket_id = 0; lines >> caller >> socket_id;) {
    if (const auto address = parse_address(caller)) calls[*address] = socket_id;
  }
  return calls;
}

void CallFile::keep(const ServedCalls& calls, std::string places) {
  places_.keep(std::move(places));
  std::string text;
  for (const auto& [caller, socket_id] : calls)
    text += format_address(caller) + ' ' + std::to_string(socket_id) + '\n';
  text_.keep(std::move(text));
}

}  // namespace holdfast::inline service
