#include "service/console/checkup.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace holdfast::inline service {

void Checkup::add(std::string_view verdict, std::string_view topic, std::string_view text) {
  std::string line = fmt::format("{:<4}  {:<9} {:<12} {:.300}", verdict, subject_, topic, text);
  std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, '?');
  lines_ += line + '\n';
}

bool check_name(Checkup& checkup, const HostPort& place) {
  const auto address = resolve_address(place);
  checkup.judge(address.has_value(), "DNS",
                address ? place.host + " is " + format_ip(*address) : address.error());
  return address.has_value();
}

void check_udp(Checkup& checkup, std::string_view topic, const HostPort& place, const ProbeResult& result) {
  checkup.judge(result.has_value(), topic,
                fmt::format("UDP {}: {}", format_host_port(place),
                            result ? fmt::format("answers in {} ms", *result / 1ms) : result.error()));
}

bool check_settings(Checkup& checkup, const std::function<void()>& require) try {
  require();
  return true;
} catch (const std::invalid_argument& error) {
  checkup.fail("settings", error.what());
  return false;
}

}  // namespace holdfast::inline service
