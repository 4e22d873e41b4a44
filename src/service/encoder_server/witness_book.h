#pragma once

#include <list>

#include "service/server/address_book.h"
#include "service/settings/encoder_settings.h"

namespace holdfast::inline service {

// The fleet ports of the relays that an encoder asks about a twin. One that leaves its port to chance is
// asked for it at its viewers' port.
class WitnessBook {
 public:
  WitnessBook(EventLoop& loop, const EncoderSettings& settings, std::function<void()> on_change);

  // As for AddressBook.
  void follow(const Address& local);
  [[nodiscard]] std::vector<Address> addresses() const;

 private:
  SideThread::Job ask_for_port(std::size_t position);

  EventLoop& loop_;
  std::function<void()> on_change_;
  std::vector<std::string> urls_;
  AddressBook fixed_;
  AddressBook hosts_;                 // of those URLs
  std::vector<std::uint16_t> ports_;  // and what each has answered
  std::list<SideThread> askers_;
};

}  // namespace holdfast::inline service
