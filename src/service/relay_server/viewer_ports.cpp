#include "service/relay_server/viewer_ports.h"

#include <algorithm>
#include <system_error>

#include "service/server/log.h"
#include "service/server/server_basics.h"
#include "transport/endpoint/steering.h"
#include "transport/net/places.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {
namespace {

constexpr int kFreePortTries = 20;
// Four serve pages faster than half of a 10 Gbit/s link takes them.
constexpr unsigned kMostDoors = 4;
// With the kernel's part. They may have half of the memory.
constexpr std::size_t kBytesOfAConnection = 64'000;
constexpr std::size_t kLeastTcpConnections = 8192;

}  // namespace

std::size_t tcp_connections_of_host() {
  return std::min(files_for_connections(),
                  std::max(measure_room().memory_bytes / 2 / kBytesOfAConnection, kLeastTcpConnections));
}

ViewerPorts::ViewerPorts(const std::vector<WorkerPorts::Thread>& threads, const ServerClock& clock,
                         const RelaySettings& settings, const ServedCertificate& served,
                         const Switchboard& router)
    : commons_{clock, router} {
  for (const WorkerPorts::Thread& thread : threads)
    orders_.emplace_back(thread.loop, [](const Order& order) { order(); });
  listen(threads, settings, served);
  if (!commons_.http->has_bbr()) {
    log_event(LogLevel::kWarn, "no BBR",
              {{"effect", "WebSocket viewers on lossy links will fall behind"},
               {"cure", "load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control"}});
  }
}

void ViewerPorts::listen(const std::vector<WorkerPorts::Thread>& threads, const RelaySettings& settings,
                         const ServedCertificate& served) {
  const Address wanted = bindable(resolve_setting("listen", settings.listen));
  for (int tries = 1; !commons_.http; ++tries) {
    open_udp(threads, wanted, served.certificate);
    try {
      commons_.http = std::make_unique<HttpServer>(HttpServerConfig{
          .listen = {wanted.ip, of(0).endpoint().local_address().port},
          .handler = [this](const HttpRequest& request) { return commons_.router.answer(request); },
          .websockets = this,
          .identity = served.https,
          .max_connections = tcp_connections_of_host(),
          .senders = threads.size(),
          .doors = std::min(measure_room().busy_threads(), kMostDoors)});
    } catch (const std::system_error&) {
      // A port that is free for UDP may be taken for TCP.
      if (wanted.port != 0 || tries == kFreePortTries) {
        throw;
      }
    }
  }
}

void ViewerPorts::open_udp(const std::vector<WorkerPorts::Thread>& threads, const Address& local,
                           const Certificate& certificate) {
  commons_.workers.clear();
  std::vector<QuicEndpoint*> endpoints;
  for (UdpSocket& socket : open_steered_sockets(local, threads.size())) {
    const auto index = static_cast<WorkerIndex>(endpoints.size());
    commons_.workers.push_back(
        std::make_unique<WorkerPorts>(index, threads[index], std::move(socket), certificate, commons_));
    endpoints.push_back(&of(index).endpoint());
  }
  QuicEndpoint::join(endpoints);
  commons_.dispatcher = std::make_shared<Dispatcher>(endpoints.size());
}

void ViewerPorts::send(ConnectionId connection, ByteView head, ByteView body) {
  WorkerPorts& owner = of(worker_of(connection));
  if (worker_of(connection) == 0) return owner.send(connection, head, body);
  Bytes message(head.begin(), head.end());
  message.insert(message.end(), body.begin(), body.end());
  orders_[worker_of(connection)].add(
      [&owner, connection, message = std::move(message)] { owner.send(connection, message, {}); });
}

void ViewerPorts::expel(ConnectionId connection) {
  WorkerPorts& owner = of(worker_of(connection));
  if (worker_of(connection) == 0) return owner.expel(connection);
  strike(connection);
  orders_[worker_of(connection)].add([&owner, connection] { owner.expel(connection); });
}

void ViewerPorts::expel_revoked(const std::shared_ptr<const Revocations>& revocations) {
  if (std::exchange(revocations_, revocations) != revocations) cleared_ = 0;
  if (cleared_ == opened_ || revocations->words().empty()) return;
  const auto is_revoked = [&](RevocationId id) { return revocations->shuts_out(id); };
  expel_if([&, cleared = std::exchange(cleared_, opened_)](const Enrolled& each) {
    return each.order > cleared && std::ranges::any_of(each.bearer.ids, is_revoked);
  });
}

void ViewerPorts::expel_for_start_after(std::chrono::sys_seconds time) {
  if (std::exchange(start_after_, time) != time)
    expel_if([time](const Enrolled& each) { return time > each.bearer.latest_start; });
}

void ViewerPorts::expel_if(const std::function<bool(const Enrolled&)>& must_go) {
  std::vector<ConnectionId> expelled;
  for (const auto& [connection, each] : roll_) {
    if (must_go(each)) expelled.push_back(connection);
  }
  for (const ConnectionId connection : expelled) expel(connection);
}

void ViewerPorts::enrol(ConnectionId connection, LectureId lecture, const Bearer& bearer) {
  roll_[connection] = {lecture, bearer, ++opened_};
}

LectureId ViewerPorts::lecture_of(ConnectionId connection) const {
  const auto found = roll_.find(connection);
  return found == roll_.end() ? LectureId{} : found->second.lecture;
}

const Bearer* ViewerPorts::bearer_of(ConnectionId connection) const {
  const auto found = roll_.find(connection);
  return found == roll_.end() ? nullptr : &found->second.bearer;
}

bool ViewerPorts::came_after(ConnectionId connection, std::chrono::sys_seconds time) const {
  const auto found = roll_.find(connection);
  return found != roll_.end() && found->second.bearer.since > time;
}

std::string ViewerPorts::student_of(ConnectionId connection) const {
  const auto found = roll_.find(connection);
  return found == roll_.end() || found->second.bearer.is_instructor ? "" : found->second.bearer.holder;
}

HolderRoll::Seated ViewerPorts::personal_seats(const std::vector<ConnectionId>& seats) const {
  HolderRoll::Seated seated;
  for (const ConnectionId connection : seats) {
    const auto found = roll_.find(connection);
    if (found == roll_.end()) continue;
    if (const Bearer& bearer = found->second.bearer; !bearer.holder.empty())
      seated[bearer.device].push_back(connection);
  }
  for (auto& [device, connections] : seated) {
    std::ranges::sort(connections, {}, [this](ConnectionId each) { return roll_.at(each).order; });
  }
  return seated;
}

Instant ViewerPorts::flush(Instant now) {
  for (Courier<Order>& orders : orders_) orders.deliver();
  of(0).endpoint().deal_among(commons_.dispatcher->awake());
  return of(0).flush(now);
}

void ViewerPorts::set_certificate(const ServedCertificate& served) {
  commons_.http->set_identity(served.https);
  of(0).endpoint().set_certificate(served.certificate);
  for (WorkerIndex worker = 1; worker < commons_.workers.size(); ++worker) {
    orders_[worker].add([&ports = of(worker), certificate = served.certificate] {
      ports.endpoint().set_certificate(certificate);
    });
  }
}

HttpResponse ViewerPorts::on_upgrade(ConnectionId connection, const HttpRequest& request) {
  const WatchDecision decision = commons_.router.watch(request);
  if (decision.response.status == kStatusOk) {
    Entrant entrant = commons_.place(decision, 0);
    const std::scoped_lock lock(websockets_mutex_);
    websockets_[connection] = std::move(entrant);
  }
  return decision.response;
}

// The ticket's hold stays here, so that it ends as soon as the socket does.
void ViewerPorts::on_opened(ConnectionId connection) {
  const std::scoped_lock lock(websockets_mutex_);
  const Entrant& entrant = websockets_.at(connection);
  of(entrant.worker()).post_opened(connection, {entrant.lecture, entrant.bearer, {}, entrant.berth});
}

void ViewerPorts::on_message(ConnectionId connection, ByteView message) {
  const std::scoped_lock lock(websockets_mutex_);
  if (const auto found = websockets_.find(connection); found != websockets_.end())
    of(found->second.worker()).post_message(connection, message);
}

void ViewerPorts::on_closed(ConnectionId connection) {
  const std::scoped_lock lock(websockets_mutex_);
  if (const auto entrant = websockets_.extract(connection))
    of(entrant.mapped().worker()).post_closed(connection);
}

}  // namespace holdfast::inline service
