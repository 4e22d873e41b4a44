#include "transport/http/door.h"

#include <sys/resource.h>

#include "transport/http/link.h"

namespace holdfast::inline transport {
namespace {

// It then gets a quarter of a core that a streaming thread wants too. Any less, and a relay that is full
// could not send students elsewhere.
constexpr int kNiceness = 5;

}  // namespace

Door::Door(HttpCommons& commons)
    : commons_(commons), input_(commons.config.doors), downloads_(thread_.io(), commons.downloads) {
  thread_.start([this] {
    // On Linux each thread has its own.
    if (commons_.config.websockets != nullptr)
      setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness);
    io().run();
  });
}

void Door::admit(ConnectionId id, TlsSocket socket) {
  boost::asio::post(io(), [this, id, socket = std::move(socket)]() mutable {
    if (!make_room()) return;
    ++commons_.requesters;
    thread_.sessions()[id] =
        HttpSession::start(id, std::make_shared<HttpLink>(std::move(socket), input_, downloads_), commons_,
                           [this, id] { forget(id); });
  });
}

void Door::stop(const std::function<void()>& first) {
  thread_.stop([&] {
    first();
    downloads_.open();
  });
}

bool Door::make_room() {
  if (commons_.requesters + commons_.websockets < commons_.config.max_connections) return true;
  // If the others have all that could go, each door may pass the cap by one.
  if (thread_.sessions().empty()) return commons_.websockets < commons_.config.max_connections;
  const auto& [id, oldest] = *thread_.sessions().begin();
  oldest->abort();
  forget(id);
  return true;
}

void Door::forget(ConnectionId id) {
  commons_.requesters -= thread_.sessions().erase(id);
}

}  // namespace holdfast::inline transport
