#include "service/server/address_book.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "service/server/log.h"

namespace holdfast::inline service {

AddressBook::AddressBook(EventLoop& loop, const std::vector<std::string>& places, Start start,
                         std::function<void()> on_change, LookUp look_up)
    : loop_(loop),
      places_(places),
      on_change_(std::move(on_change)),
      look_up_(std::move(look_up)),
      is_only_once_(start == Start::kOnlyOnce) {
  std::string trouble;
  for (const std::string& place : places) {
    auto found = parse_address(place);
    if (!found && start == Start::kWithOneFound) found = look_up_(parse_host_port(place).value(), {});
    if (!found) trouble = found.error();
    addresses_.push_back(found.value_or(Address{}));
  }
  if (start == Start::kWithOneFound && std::ranges::max(addresses_) == Address{}) {
    throw std::runtime_error("encoder: " + trouble);
  }
}

void AddressBook::follow(const Address& local) {
  for (std::size_t position = 0; position < places_.size(); ++position) {
    if (!parse_address(places_[position]))
      watchers_.emplace_back(loop_, kLookUpPeriod, watch(position, local));
  }
}

SideThread::Job AddressBook::watch(std::size_t position, const Address& local) {
  return [this, position, local, look_up = look_up_, place = parse_host_port(places_[position]).value(),
          known = addresses_[position], was_found = true,
          is_only_once = is_only_once_](bool /*is_asked*/) mutable -> SideThread::Sequel {
    if (is_only_once && known != Address{}) return {};
    auto found = look_up(place, known);
    if (found && is_ipv4(local) && !is_ipv4(*found)) {
      found = tl::unexpected('"' + place.host + "\" has only an IPv6 address, and the fleet port is on IPv4");
    }
    if (std::exchange(was_found, found.has_value()) && !found && !is_only_once) {
      return [cause = found.error()] { log_event(LogLevel::kWarn, "encoder not found", {{"cause", cause}}); };
    }
    if (!found || *found == known) return {};
    known = *found;
    return [this, position, name = place.host, known] {
      if (!is_only_once_)
        log_event(LogLevel::kInfo, "encoder found", {{"name", name}, {"address", format_address(known)}});
      addresses_[position] = known;
      on_change_();
    };
  };
}

}  // namespace holdfast::inline service
