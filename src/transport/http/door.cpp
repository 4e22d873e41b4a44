#include "transport/http/door.h"

#include <sys/resource.h>

#include <algorithm>
#include <ranges>

#include "transport/http/link.h"
#include "transport/net/host_limits.h"
#include "transport/net/process_room.h"

namespace holdfast::inline transport {
namespace {

// It then gets a quarter of a core that a streaming thread wants too. Any less, and a relay that is full
// could not send students elsewhere.
constexpr int kNiceness = 5;
// At the cap, a download that has stood still for this part of its time gives way.
constexpr int kPatienceAtTheCap = 2;
// So does one of a host that has over this part of a door's connections, to a newcomer whose host has far
// fewer.
constexpr std::size_t kPartOfOneHost = 16;

}  // namespace

Door::Door(HttpCommons& commons)
    : commons_(commons),
      input_(commons.config.doors, measure_room().memory_bytes),
      downloads_(thread_.io(), commons.downloads) {
  thread_.start([this] {
    // On Linux each thread has its own.
    if (commons_.config.websockets != nullptr)
      setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness);
    io().run();
  });
}

void Door::admit(ConnectionId id, TlsSocket socket) {
  boost::asio::post(io(), [this, id, socket = std::move(socket)]() mutable {
    if (!make_room({.ip = socket.peer().ip})) return;
    ++commons_.requesters;
    thread_.sessions()[id] =
        RequestSession::start(id, std::make_shared<HttpLink>(std::move(socket), input_, downloads_), commons_,
                              [this, id] { forget(id); });
    ++connections_of_[thread_.sessions()[id]->host()];
  });
}

void Door::stop(const std::function<void()>& first) {
  thread_.stop([&] {
    first();
    downloads_.open();
  });
}

bool Door::make_room(const Address& newcomer) {
  if (commons_.requesters + commons_.websockets < commons_.config.max_connections) return true;
  note_reached(HostLimit::kConnections);
  // If the others have all that could go, each door may pass the cap by one.
  if (thread_.sessions().empty()) return commons_.websockets < commons_.config.max_connections;
  const std::optional<ConnectionId> loser = choose_loser(newcomer);
  if (!loser) return false;
  thread_.sessions().at(*loser)->abort();
  forget(*loser);
  return true;
}

// A download is usually the oldest connection, and the only one that loses anything by being closed.
std::optional<ConnectionId> Door::choose_loser(const Address& newcomer) {
  std::optional<ConnectionId> stalled;
  for (const auto& [id, session] : thread_.sessions()) {
    const std::optional<int> seconds = session->stalled_seconds();
    if (!seconds) return id;
    if (!stalled && *seconds * kPatienceAtTheCap >= commons_.config.stalled_seconds) stalled = id;
  }
  if (stalled) return stalled;
  const auto [host, count] =
      *std::ranges::max_element(connections_of_, {}, [](const auto& each) { return each.second; });
  const std::size_t own = connections_of_.contains(newcomer) ? connections_of_.at(newcomer) : 0;
  if (count <= 2 * (own + 1) || count * kPartOfOneHost <= thread_.sessions().size()) return std::nullopt;
  for (const auto& [id, session] : thread_.sessions() | std::views::reverse) {
    if (session->host() == host) return id;
  }
  return std::nullopt;
}

void Door::forget(ConnectionId id) {
  const auto session = thread_.sessions().extract(id);
  if (!session) return;
  --commons_.requesters;
  const Address host = session.mapped()->host();
  if (--connections_of_[host] == 0) connections_of_.erase(host);
}

}  // namespace holdfast::inline transport
