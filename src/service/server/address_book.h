#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "service/server/side_thread.h"
#include "transport/net/addresses.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Where the encoders' names lead now. Each name is looked up again and again on a thread of its own, so that
// an encoder can move, and a slow name server holds up no frame. The rest belongs to the loop's thread.
class AddressBook {
 public:
  static constexpr Duration kLookUpPeriod = 2s;

  enum class Start : std::uint8_t {
    kAtOnce,        // names are unknown at first
    kWithOneFound,  // waits for the name server, and throws if no name is found
    kOnlyOnce,  // for other relays: as at once, but a name is followed only until it is found, with no log
  };
  using LookUp = std::function<tl::expected<Address, std::string>(const HostPort&, const Address& known)>;

  // `places` are HOST:PORT. `on_change` is called on the loop.
  AddressBook(
      EventLoop& loop, const std::vector<std::string>& places, Start start, std::function<void()> on_change,
      LookUp look_up = [](const HostPort& place, const Address& known) {
        return resolve_address(place, known);
      });

  // From now on it follows the names, to addresses that a socket at `local` can reach.
  void follow(const Address& local);

  // In the order of `places`. A name that was never found is Address{}; one that is lost keeps its last.
  [[nodiscard]] const std::vector<Address>& addresses() const { return addresses_; }

 private:
  SideThread::Job watch(std::size_t position, const Address& local);

  EventLoop& loop_;
  std::vector<std::string> places_;
  std::function<void()> on_change_;
  LookUp look_up_;
  bool is_only_once_;
  std::vector<Address> addresses_;
  std::deque<SideThread> watchers_;
};

}  // namespace holdfast::inline service
