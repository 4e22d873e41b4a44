#include "service/server/address_book.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLookUpPeriod = 2s;

}  // namespace

AddressBook::AddressBook(EventLoop& loop, const std::vector<std::string>& places, Start start,
                         std::function<void()> on_change, LookUp look_up)
    : loop_(loop), on_change_(std::move(on_change)), look_up_(std::move(look_up)) {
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
  for (std::size_t position = 0; position < places.size(); ++position) {
    if (parse_address(places[position])) continue;
    watchers_.emplace_back(std::bind_front(&AddressBook::watch, this), position,
                           parse_host_port(places[position]).value(), addresses_[position]);
  }
}

void AddressBook::watch(const std::stop_token& stop, std::size_t position, const HostPort& place,
                        Address known) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  for (bool was_found = true; !stop.stop_requested();
       timer.wait_for(lock, stop, kLookUpPeriod, [] { return false; })) {
    const auto found = look_up_(place, known);
    if (std::exchange(was_found, found.has_value()) && !found) {
      log_event(LogLevel::kWarn, "encoder not found", {{"cause", found.error()}});
    }
    if (!found || *found == known) continue;
    known = *found;
    log_event(LogLevel::kInfo, "encoder found", {{"name", place.host}, {"address", format_address(known)}});
    loop_.post([this, position, known] {
      addresses_[position] = known;
      on_change_();
    });
  }
}

}  // namespace holdfast::inline service
