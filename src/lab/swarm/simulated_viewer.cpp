#include "lab/swarm/simulated_viewer.h"

#include <fmt/format.h>

namespace holdfast::inline lab {
namespace {

constexpr Duration kReviewPeriod = 100ms;

Standing standing_of(const std::optional<ViewerStatus>& status) {
  if (!status) return Standing::kAbsent;
  if (status->seated) return status->state == ViewerState::kLive ? Standing::kWatching : Standing::kSeated;
  return status->state == ViewerState::kRefused ? Standing::kRefused : Standing::kUnseated;
}

}  // namespace

SimulatedViewer::SimulatedViewer(ThreadCommons& thread, const ViewerPlan& plan, SharedLink* shared_link,
                                 Outputs outputs)
    : LabViewer(thread.swarm.world, plan, outputs.recorder),
      device_{thread, plan, shared_link, outputs.wake_at, ViewerLink(thread.swarm.world, plan.index)},
      outputs_(outputs) {
  device_.wake_at = plan.join_at;
}

void SimulatedViewer::prefetch_connections() const {
  for (const Open& open : connections_) prefetch_bytes(open.connection.get(), sizeof(Connection));
}

void SimulatedViewer::prefetch(TrueTime now) const {
  if (now >= step_due_) prefetch_bytes(this, sizeof(LabViewer));
  for (const Open& open : connections_) {
    if (now >= open.connection->network_due()) open.connection->prefetch();
  }
}

// Most turns only move a packet along its link, and leave the browser's memory alone.
void SimulatedViewer::run(TrueTime now) {
  std::erase_if(connections_, [now](const Open& open) { return open.ends <= now; });
  for (const Open& open : connections_) {
    if (now >= open.connection->network_due()) open.connection->move_network(now);
    if (open.ends == kForever) step_due_ = std::min(step_due_, open.connection->browser_due());
  }
  if (now >= step_due_) step_due_ = now < halted_until() ? halted_until() : step(now);
  TrueTime wake = step_due_;
  for (const Open& open : connections_) wake = std::min({wake, open.ends, open.connection->network_due()});
  device_.wake_at = wake;
}

TrueTime SimulatedViewer::step(TrueTime now) {
  begin_step(now);
  for (const ConnectionId id : std::exchange(failed_, {})) on_closed(id);
  for (const Open& open : connections_) {
    if (now >= open.connection->browser_due()) open.connection->deliver(now);
  }
  TrueTime wake = end_step();
  for (Open& open : connections_) {
    if (open.ends != kForever) continue;
    if (now >= open.connection->browser_due()) poll(open, now);
    wake = std::min(wake, open.connection->browser_due());
  }
  if (now >= review_at_) {
    review_at_ = now + kReviewPeriod;
    outputs_.standing.store(standing_of(status(now)), std::memory_order_relaxed);
  }
  return failed_.empty() ? wake : now;
}

void SimulatedViewer::poll(Open& open, TrueTime now) {
  open.connection->poll(now);
  if (!open.connection->failed()) return;
  open.ends = now + Connection::kLinger;
  failed_.push_back(open.id);
}

void SimulatedViewer::disrupt(const Fault& fault) {
  device_.link.apply(fault);
  apply(fault);
  if (halted_until() == fault.until) device_.stall.extend(fault);
  device_.wake_at = step_due_ = fault.from;
}

void SimulatedViewer::note_bytes() const {
  if (outputs_.store == nullptr) return;
  outputs_.store->note(ViewerBytesNote{device_.plan.index, device_.down_bytes});
}

void SimulatedViewer::close_connections(TrueTime now) {
  for (const Open& open : connections_) {
    if (open.ends == kForever) open.connection->close(now);
  }
}

bool SimulatedViewer::drain(TrueTime now) {
  for (const Open& open : connections_) open.connection->move_network(now);
  return std::ranges::any_of(connections_,
                             [](const Open& open) { return open.connection->network_due() != kForever; });
}

void SimulatedViewer::dial(ConnectionId id, std::string_view contact, Carrier carrier) {
  std::optional<Destination> destination = device_.thread.swarm.directory.find(contact, device_.plan.lecture);
  if (destination && (carrier == Carrier::kWebTransport || destination->has_websocket)) {
    std::string& path = destination->watch.path;
    path +=
        fmt::format("{}tab={:016x}", path.find('?') == std::string::npos ? '?' : '&', device_.plan.index + 1);
    const auto open = carrier == Carrier::kWebTransport ? open_webtransport : open_websocket;
    connections_.push_back({id, open(now(), id, *destination, device_, *this)});
  } else {
    failed_.push_back(id);
  }
}

void SimulatedViewer::send(ConnectionId id, ByteView message) {
  if (const Open* open = find(id)) open->connection->send(now(), message);
}

void SimulatedViewer::hang_up(ConnectionId id) {
  std::erase(failed_, id);
  if (Open* open = find(id)) {
    open->connection->close(now());
    open->ends = now() + Connection::kLinger;
  }
}

std::vector<std::string> SimulatedViewer::contacts() {
  const SwarmCommons& swarm = device_.thread.swarm;
  return swarm.directory.contacts(
      first_contacts(device_.plan, swarm.timetable[device_.plan.lecture].placement));
}

void SimulatedViewer::on_born(ViewerId id) {
  if (outputs_.store != nullptr) outputs_.store->note(LifeNote{device_.plan.index, id, WallClock().now()});
}

void SimulatedViewer::on_vanished() {
  for (Open& open : connections_) {
    if (open.ends != kForever) continue;
    open.connection->vanish();
    open.ends = now() + Connection::kLinger;
  }
  failed_.clear();
  outputs_.standing = Standing::kAbsent;
}

void SimulatedViewer::on_new_address() {
  for (const Open& open : connections_) {
    if (open.ends == kForever) open.connection->rebind();
  }
}

SimulatedViewer::Open* SimulatedViewer::find(ConnectionId id) {
  const auto found = std::ranges::find_if(
      connections_, [id](const Open& open) { return open.id == id && open.ends == kForever; });
  return found == connections_.end() ? nullptr : &*found;
}

}  // namespace holdfast::inline lab
