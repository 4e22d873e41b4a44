#pragma once

#include <deque>
#include <memory>

#include "lab/lab_viewer/lab_viewer.h"
#include "lab/swarm/delay_line.h"
#include "lab/swarm/directory.h"
#include "lab/swarm/port_pool.h"
#include "lab/swarm/run_clock.h"
#include "lab/swarm/server_gate.h"
#include "lab/swarm/student.h"
#include "lab/swarm/viewer_time.h"
#include "lab/world/timetable.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline lab {

// What all the threads of a swarm share.
struct SwarmCommons {
  const World& world;
  const SwarmDirectory& directory;
  StudentBody& students;
  RunClock clock;
  std::deque<ServerGate> gates;  // in the order of World::relays()
  std::vector<PlacedLecture> timetable = place_timetable(world);
};

// What all the viewers of one thread share.
struct ThreadCommons final : TrueClock {
  ThreadCommons(SwarmCommons& commons, ViewerTime time) : swarm(commons), web(commons.directory.ca_file()) {
    if (time == ViewerTime::kModelled) ports.emplace(commons.clock);
  }

  [[nodiscard]] bool is_modelled() const { return ports.has_value(); }
  // For the records.
  [[nodiscard]] TrueTime now() const override {
    return is_modelled() ? swarm.clock.start() + step_at : WallClock().now();
  }
  [[nodiscard]] std::optional<ClockSetting> setting() const override { return WallClock().setting(); }

  SwarmCommons& swarm;
  std::optional<PortPool> ports;     // in modelled time
  std::vector<const TrueTime*> fed;  // the `wake_at` of viewers who may run ahead, to a batch's arrival
  TrueTime step_at{};                // of the viewer that is running
  EventLoop loop;
  WebClient web;
  PacketPool pool;
  std::size_t websockets = 0;
  std::size_t sockets_read = 0;  // since the last turn
};

// What all the connections of one viewer share: its machine, and that machine's link.
struct Device {
  // A connection has news for that time.
  void bring_forward(TrueTime at, Duration may_wait) {
    due = std::min(due, at);
    wake_at = std::min(wake_at, at + may_wait);
  }

  ThreadCommons& thread;
  const ViewerPlan& plan;
  SharedLink* shared_link;  // null unless it is in a group
  TrueTime& wake_at;        // when the thread next visits the viewer
  TrueTime due;             // when it next has work, in its own time
  Duration slack;           // by which that may trail the real time, with no relay seeing it
  ViewerLink link;
  Standstill stall;
  TrueTime known_until{};  // no packet that is still unread can reach it sooner
  std::uint32_t websockets = 0;
  std::uint64_t down_bytes = 0;  // sent toward it, lost or not
};

// A real connection to a relay, whose packets cross the world's links. It has two halves: the network, which
// always moves, and the browser, which stands still with its viewer. Only the browser calls the listener.
class Connection {
 public:
  // Once the browser's half is gone, the relay may still send for a while. That fills the link, and is
  // counted.
  static constexpr Duration kLinger = 4s;

  virtual ~Connection() = default;

  // It is about to run.
  virtual void prefetch() const {}
  // Its browser is too. Each depth reads what the one before has loaded.
  virtual void prefetch_browser(int /*depth*/) const {}
  virtual void move_network(TrueTime now) = 0;
  // kForever if it waits for nothing.
  [[nodiscard]] TrueTime network_due() const { return network_due_; }
  // Hands the relay what has crossed the link by then, which is never ahead of the real time.
  virtual void use_socket(TrueTime /*now*/) {}
  // When it may next have to use its real socket, which cannot be done later in modelled time.
  [[nodiscard]] virtual TrueTime socket_due() const { return network_due_; }

  // Before this time, deliver() and poll() have nothing to do.
  [[nodiscard]] TrueTime browser_due() const { return browser_due_; }
  // Hands what has arrived to the listener.
  virtual void deliver(TrueTime now) = 0;
  // Runs the browser's timers. Call it after deliver() and send().
  virtual void poll(TrueTime now) = 0;
  // It could not be opened, or the relay ended it. The listener has not been told.
  [[nodiscard]] virtual bool failed() const = 0;
  virtual void send(TrueTime now, ByteView message) = 0;
  // Tells the relay, and ends the browser's half.
  virtual void close(TrueTime now) = 0;
  // Ends the browser's half without a word.
  virtual void vanish() = 0;
  // The viewer's address changes.
  virtual void rebind() = 0;

 protected:
  // Most connections wait, so a viewer's turn reads no more of them than these.
  TrueTime network_due_{};
  TrueTime browser_due_{};
};

std::unique_ptr<Connection> open_webtransport(TrueTime now, ConnectionId id, const Destination& destination,
                                              Device& device, LabViewer& listener);
std::unique_ptr<Connection> open_websocket(TrueTime now, ConnectionId id, const Destination& destination,
                                           Device& device, LabViewer& listener);

}  // namespace holdfast::inline lab
