#pragma once

#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "transport/srt/srt_call.h"
#include "transport/srt/srt_door.h"

namespace holdfast::inline transport {

// A port at which SRT calls come in, any number at once. It fits each call's latency to its round trip.
class SrtPort {
 public:
  enum class Refusal : std::uint8_t { kUnknown, kOver, kTaken, kBusy };
  // Gives the passphrase that a call with this stream id must have. It is called on libsrt's thread, for
  // anyone who can reach the port.
  using Screen = std::function<tl::expected<std::string, Refusal>(std::string_view stream_id)>;

  // One who knows that passphrase.
  struct Caller {
    std::shared_ptr<SrtSocket> socket;
    Address peer;
    std::string stream_id;
    int latency_ms = 0;
  };

  static tl::expected<std::unique_ptr<SrtPort>, std::string> open(const SrtUrl& url, Screen screen,
                                                                  ServedCalls former = {});

  std::optional<Caller> accept(std::chrono::milliseconds patience);
  // From any thread. The next process at this port takes them as its `former` calls.
  [[nodiscard]] ServedCalls served() { return door_->served(); }

 private:
  SrtPort(const SrtUrl& url, Screen screen);
  bool lets_in(int call, std::uint32_t alias, std::string_view stream_id);

  // libsrt's thread reads these, until `socket_` is closed.
  Screen screen_;
  const bool fits_latency_;  // since the URL sets none
  const bool is_one_of_a_pair_;
  std::optional<SrtDoor> door_;
  std::shared_ptr<SrtSocket> socket_;
};

}  // namespace holdfast::inline transport
