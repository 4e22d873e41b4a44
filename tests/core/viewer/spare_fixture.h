#pragma once

#include <gtest/gtest.h>

#include <set>

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {

// One viewer, whose home is relay 1, and switches for the faults around it.
class Watching : public testing::Test {
 protected:
  Watching() {
    fleet.answers = [this](const MiniFleet::Dial& dial) { return passes(dial, kMaxMessageBytes); };
    fleet.tamper = [this](Packet& packet) {
      if (packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay)
        return !cut_off.contains(packet.from) && !cut_off.contains(packet.to);
      const MiniFleet::Dial& dial = dial_of(packet);
      const bool is_unheard = packet.hop == Hop::kViewerToRelay && deaf.contains(dial.relay);
      return !is_unheard && passes(dial, packet.bytes.size()) && edit(packet);
    };
  }

  void start(std::size_t relays, const RelayConfig& limits = {.max_viewers = 100}) {
    for (std::size_t count = 0; count < relays; ++count) fleet.add_relay(0, limits);
    fleet.run(2s);
    fleet.add_viewer(1);
    fleet.run(5s);
    settled_at = fleet.now();
  }

  // Sets `fault` for a while.
  template <typename Value>
  void suffer(Value& fault, Value value, Duration span) {
    const Value before = std::exchange(fault, std::move(value));
    fleet.run(span);
    fault = before;
  }

  ViewerStatus status(std::size_t viewer = 0) { return fleet.viewer(viewer).status(fleet.now()); }
  std::size_t relay() { return raw(status().relay); }
  std::size_t count(EventKind kind) { return fleet.events(kind, settled_at).size(); }

  std::size_t dials(std::optional<Carrier> carrier = {}) {
    return std::ranges::count_if(fleet.dials, [&](const MiniFleet::Dial& dial) {
      return dial.at >= settled_at && dial.carrier == carrier.value_or(dial.carrier);
    });
  }

  // The relay that it dialed last.
  std::size_t spare() { return fleet.dials.back().relay; }

  MiniFleet fleet{steady_screen(8000)};
  Instant settled_at;
  std::set<std::size_t> unreachable;  // relays, from viewers
  std::set<std::size_t> deaf;         // to viewers
  std::set<std::size_t> cut_off;      // from other servers
  bool is_offline = false;
  std::size_t largest_datagram = kMaxMessageBytes;
  std::function<bool(Packet&)> edit = [](Packet& /*packet*/) { return true; };

 private:
  const MiniFleet::Dial& dial_of(const Packet& packet) {
    return *std::find_if(fleet.dials.rbegin(), fleet.dials.rend(), [&](const MiniFleet::Dial& dial) {
      return dial.viewer == packet.viewer && dial.connection == packet.connection;
    });
  }

  bool passes(const MiniFleet::Dial& dial, std::size_t bytes) {
    return !is_offline && !unreachable.contains(dial.relay) &&
           (dial.carrier == Carrier::kWebSocket || bytes <= largest_datagram);
  }
};

}  // namespace holdfast
