#pragma once

#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/random.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// The one record of what a viewer has tried lately: dials, requests and second seats. Each limit on the next
// try has the same form. Some tries are free, and each further one lengthens the wait.
class Effort {
 public:
  explicit Effort(Random random) : random_(random) {}

  // `handshake` is its connection, if it is a dial by WebTransport.
  void on_tried(Instant now, std::optional<ConnectionId> handshake = {});
  void on_opened(ConnectionId id);
  // The next handshake is not blind.
  void on_network_proven() { is_network_proven_ = true; }

  // Of a try that can wait. Any single fault is met at once, and lasting trouble ever more slowly.
  [[nodiscard]] Instant next_at(Instant now, Duration longest = Duration::max()) const;
  // Chromium remembers each WebTransport handshake that did not finish for five minutes, and doubles the
  // delay of every new one for each. This keeps that delay under a second. A handshake is blind if nothing
  // shows that the viewer's own network works.
  [[nodiscard]] Instant next_handshake_at(Instant now, bool is_blind) const;
  // For a viewer with no other carrier, which can never stop. It keeps the delay to a few seconds.
  [[nodiscard]] Instant next_lone_handshake_at(Instant now) const;

  // So that viewers who met one trouble together do not stay in step. It is never longer than `wait`.
  Duration jitter(Duration wait) { return from_seconds(to_seconds(wait) * draw_share()); }

 private:
  struct Ration;
  struct Try {
    Instant at;
    std::optional<ConnectionId> handshake;  // until it has finished
  };

  [[nodiscard]] Instant next_at(Instant now, const Ration& ration) const;
  double draw_share() { return 1 - random_.unit() / 2; }

  Random random_;
  std::vector<Try> tries_;  // oldest first
  double share_of_wait_ = 1;
  bool is_network_proven_ = false;
};

}  // namespace holdfast::inline core
