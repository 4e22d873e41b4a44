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

// What it sends takes this long to reach any relay. A group's viewers must meet their shared link in order.
Duration slack_of(const ThreadCommons& thread, const ViewerPlan& plan) {
  return thread.is_modelled() && !plan.group ? plan.rtt / 2 : Duration{};
}

TrueTime step_after(TrueTime at) {
  return (at + kModelledStep - 1us) / kModelledStep * kModelledStep;
}

}  // namespace

SimulatedViewer::SimulatedViewer(ThreadCommons& thread, const ViewerPlan& plan, SharedLink* shared_link,
                                 Outputs outputs)
    : LabViewer(thread.swarm.world, plan, outputs.recorder),
      device_{thread,
              plan,
              shared_link,
              outputs.wake_at,
              plan.join_at,
              slack_of(thread, plan),
              ViewerLink(thread.swarm.world, plan.index)},
      outputs_(outputs) {
  device_.wake_at = plan.join_at;
  if (thread.swarm.students.answers())
    student_ = std::make_unique<Student>(thread.swarm.students, plan.index, thread.is_modelled());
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

void SimulatedViewer::prefetch_all(int depth) const {
  if (depth == 0) return prefetch_bytes(this, sizeof(*this));
  prefetch_core(depth - 1);
  if (depth == 1) prefetch_connections();
  for (const Open& open : connections_) {
    if (open.connection->network_due() != kForever) open.connection->prefetch_browser(depth - 1);
  }
}

void SimulatedViewer::run(TrueTime now) {
  take_turn(now);
  use_sockets(now);
}

void SimulatedViewer::catch_up(TrueTime now) {
  advance(now, false);
  use_sockets(now);
}

void SimulatedViewer::run_ahead(TrueTime calm_until) {
  advance(std::min(step_after(device_.known_until), calm_until), true);
  // If it was ahead already, the packets have still to enter the link.
  for (const Open& open : connections_) {
    if (device_.websockets == 0 && open.connection->network_due() <= reached_)
      open.connection->move_network(reached_);
  }
  advance(std::min(step_after(device_.link.last_arrival()), calm_until), true);
  device_.wake_at = visit_due();
}

// A WebSocket's messages have no stamps, and leave as soon as they are due.
void SimulatedViewer::advance(TrueTime until, bool is_ahead) {
  while (device_.due <= until && reached_ < until && (!is_ahead || device_.websockets == 0)) {
    reached_ = std::min(step_after(std::max(device_.due, reached_ + 1us)), until);
    take_turn(device_.thread.step_at = reached_);
  }
}

void SimulatedViewer::use_sockets(TrueTime now) {
  for (const Open& open : connections_) open.connection->use_socket(now);
  device_.wake_at = visit_due();
}

// The pictures and the sound that fall due meanwhile are caught up with then.
TrueTime SimulatedViewer::visit_due() const {
  const bool may_rest = device_.slack > Duration{} && failed_.empty();
  TrueTime may_speak = may_rest ? std::max(step_due_, quiet_until()) : step_due_;
  TrueTime due = kForever;
  for (const Open& open : connections_) {
    const Connection& connection = *open.connection;
    if (open.ends == kForever) may_speak = std::min(may_speak, std::max(connection.browser_due(), step_due_));
    may_speak = std::min({may_speak, open.ends, connection.network_due()});
    due = std::min(due, connection.socket_due());
  }
  return std::min(due, may_speak + device_.slack);
}

// Most turns only move a packet along its link, and leave the browser's memory alone.
void SimulatedViewer::take_turn(TrueTime now) {
  std::erase_if(connections_, [now](const Open& open) { return open.ends <= now; });
  for (const Open& open : connections_) {
    if (now >= open.connection->network_due()) open.connection->move_network(now);
    if (open.ends == kForever) step_due_ = std::min(step_due_, open.connection->browser_due());
  }
  if (now >= step_due_) step_due_ = now < halted_until() ? halted_until() : step(now);
  TrueTime wake = step_due_;
  for (const Open& open : connections_) wake = std::min({wake, open.ends, open.connection->network_due()});
  device_.due = wake;
}

TrueTime SimulatedViewer::step(TrueTime now) {
  begin_step(now);
  for (const ConnectionId id : std::exchange(failed_, {})) on_closed(id);
  for (const Open& open : connections_) {
    if (now >= open.connection->browser_due()) open.connection->deliver(now);
  }
  TrueTime wake = end_step();
  if (student_) wake = std::min(wake, run_student(now));
  for (Open& open : connections_) {
    if (open.ends != kForever) continue;
    if (now >= open.connection->browser_due()) poll(open, now);
    wake = std::min(wake, open.connection->browser_due());
  }
  if (now >= review_at_) {
    review_at_ = now + kReviewPeriod;
    const std::optional<ViewerStatus> own = status(now);
    outputs_.standing.store(standing_of(own), std::memory_order_relaxed);
    if (student_ && own) student_->review(now, *own);
  }
  return failed_.empty() ? wake : now;
}

TrueTime SimulatedViewer::run_student(TrueTime now) {
  if (now >= student_->due()) {
    const ViewerStatus own = status(now).value_or(ViewerStatus{});
    if (const auto message = student_->step(now, own)) send(own.connection, message->view());
  }
  return student_->due();
}

void SimulatedViewer::on_forum_message(ByteView message) {
  if (student_) student_->on_message(now(), message);
}

void SimulatedViewer::poll(Open& open, TrueTime now) {
  open.connection->poll(now);
  if (!open.connection->failed()) return;
  open.ends = now + Connection::kLinger;
  failed_.push_back(open.id);
}

void SimulatedViewer::disrupt(const Fault& fault) {
  if (device_.thread.is_modelled()) catch_up(fault.from - 1us);
  device_.link.apply(fault);
  apply(fault);
  if (halted_until() == fault.until) device_.stall.extend(fault);
  device_.wake_at = device_.due = step_due_ = fault.from;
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
  bool is_busy = false;
  for (const Open& open : connections_) {
    open.connection->move_network(now);
    open.connection->use_socket(now);
    is_busy |= std::min(open.connection->network_due(), open.connection->socket_due()) != kForever;
  }
  return is_busy;
}

void SimulatedViewer::dial(ConnectionId id, std::string_view contact, Carrier carrier) {
  std::optional<Destination> destination = device_.thread.swarm.directory.find(contact, device_.plan.lecture);
  if (destination && (carrier == Carrier::kWebTransport || destination->has_websocket)) {
    std::string& path = destination->watch.path;
    if (const std::string ticket = device_.thread.swarm.students.ticket_of(device_.plan.index);
        !ticket.empty())
      path = "/watch?ticket=" + ticket;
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
  if (outputs_.store == nullptr) return;
  outputs_.store->note(LifeNote{device_.plan.index, id, device_.thread.now(), device_.thread.is_modelled()});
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
