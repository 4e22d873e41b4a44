#include "service/encoder_server/witness_book.h"

#include <algorithm>
#include <charconv>

#include "service/fetch/http_client.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kAskingPeriod = 2s;

std::vector<std::string> without_schemes(std::vector<std::string> urls) {
  for (std::string& url : urls) url.erase(0, url.rfind('/') + 1);
  return urls;
}

}  // namespace

WitnessBook::WitnessBook(EventLoop& loop, const EncoderSettings& settings, std::function<void()> on_change)
    : loop_(loop),
      on_change_(std::move(on_change)),
      urls_(settings.witness_urls),
      fixed_(loop, settings.witnesses, AddressBook::Start::kOnlyOnce, on_change_),
      hosts_(loop, without_schemes(urls_), AddressBook::Start::kOnlyOnce, on_change_),
      ports_(urls_.size()) {}

void WitnessBook::follow(const Address& local) {
  fixed_.follow(local);
  hosts_.follow(local);
  for (std::size_t position = 0; position < urls_.size(); ++position)
    askers_.emplace_back(loop_, kAskingPeriod, ask_for_port(position));
}

SideThread::Job WitnessBook::ask_for_port(std::size_t position) {
  return [this, position, url = urls_[position] + "/fleet-port",
          port = std::uint16_t{}](bool /*is_asked*/) mutable -> SideThread::Sequel {
    const auto reply = fetch({.url = url});
    if (!reply || reply->status != 200) return {};
    const std::uint16_t former = port;  // a restart changes it
    std::from_chars(reply->body.data(), reply->body.data() + reply->body.size(), port);
    if (port == former) return {};
    return [this, position, port] {
      ports_[position] = port;
      on_change_();
    };
  };
}

std::vector<Address> WitnessBook::addresses() const {
  std::vector<Address> all = fixed_.addresses();
  for (std::size_t position = 0; position < ports_.size(); ++position) {
    const Address& host = hosts_.addresses()[position];
    if (host != Address{} && ports_[position] != 0) all.push_back({host.ip, ports_[position]});
  }
  return all;
}

}  // namespace holdfast::inline service
