#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/base/random.h"
#include "core/viewer/viewer_host.h"
#include "service/records/true_time.h"

namespace holdfast::inline lab {

// How Chromium holds back one page's new connections after others have failed or were given up. Where its
// versions differ this follows the harshest, which every version can still be switched to.
//
// WebTransport: handshakes start one at a time, each 10 ms * 2^(n - 1) after the last, times 0.5 to 1.5. The
// n counts those under way, and those that failed or were given up in the last 5 minutes.
// WebSocket: each waits 1 to 5 s * 2^(n - 16), where n is those under way plus the failures for each success.
class DialThrottle {
 public:
  struct Dial {
    ConnectionId id{};
    std::string contact;
    Carrier carrier{};
  };

  explicit DialThrottle(Random random) : random_(random) {}

  // False if the browser refuses it, because too many handshakes count against the page.
  bool ask(TrueTime now, Dial dial);
  // A dial whose handshake may start. Call until it gives nothing, after each input and at due().
  std::optional<Dial> take(TrueTime now);
  [[nodiscard]] TrueTime due() const;

  void on_opened(TrueTime now, ConnectionId id);
  // It failed, or the page closed it. One that had opened costs nothing.
  void on_ended(TrueTime now, ConnectionId id);

 private:
  struct Waiting {
    Dial dial;
    bool given_up = false;
  };

  void forgive(TrueTime now);
  void move_up(TrueTime now);
  [[nodiscard]] TrueTime head_due() const;
  Duration socket_delay();

  Random random_;
  // WebTransport.
  std::deque<Waiting> line_;
  TrueTime head_since_{};
  double head_factor_ = 1;
  std::set<ConnectionId> handshakes_;
  std::multiset<TrueTime> counted_until_;
  // WebSocket.
  std::multimap<TrueTime, Dial> delayed_sockets_;
  std::set<ConnectionId> unopened_sockets_;
  std::deque<std::pair<TrueTime, bool>> socket_outcomes_;  // when, and whether it opened
};

}  // namespace holdfast::inline lab
