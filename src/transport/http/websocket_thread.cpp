#include "transport/http/websocket_thread.h"

#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kMaxHandedOverBytes = 16 << 20;

}  // namespace

WebSocketThread::WebSocketThread(HttpCommons& commons) : commons_(commons), batches_(commons.config.senders) {
  thread_.start([this] { share_.run(); });
  pthread_getcpuclockid(thread_.handle(), &cpu_clock_);
}

void WebSocketThread::queue(std::size_t sender, Item item, ByteView head, ByteView body) {
  Batch& batch = batches_[sender];
  if (!item.closes &&
      handed_over_bytes_.load(std::memory_order_relaxed) + batch.bytes.size() >= kMaxHandedOverBytes)
    return;
  item.size = head.size() + body.size();
  batch.items.push_back(item);
  batch.bytes.insert(batch.bytes.end(), head.begin(), head.end());
  batch.bytes.insert(batch.bytes.end(), body.begin(), body.end());
}

void WebSocketThread::flush(std::size_t sender) {
  Batch& batch = batches_[sender];
  if (batch.items.empty()) return;
  handed_over_bytes_ += batch.bytes.size();
  asio::post(thread_.io(), [this, sent = std::exchange(batch, {})] { deliver(sent); });
}

void WebSocketThread::stop() {
  thread_.stop([this] { share_.open(); });
}

Duration WebSocketThread::cpu_time() const {
  return thread_cpu_time(cpu_clock_);
}

void WebSocketThread::take_over(Upgrade upgrade) {
  ++commons_.websockets;
  upgrade.socket.move_to(thread_.io());
  asio::post(thread_.io(), [this, upgrade = std::move(upgrade)]() mutable {
    share_.note_work(ThreadShare::Lane::kWaiters);
    const ConnectionId id = upgrade.id;
    thread_.sessions()[id] = WebSocketSession::start(std::move(upgrade), share_, commons_, [this, id] {
      commons_.websockets -= thread_.sessions().erase(id);
    });
  });
}

void WebSocketThread::deliver(const Batch& batch) {
  share_.note_work(ThreadShare::Lane::kWaiters);
  ByteView rest = batch.bytes;
  for (const Item& item : batch.items) {
    if (const auto found = thread_.sessions().find(item.connection); found != thread_.sessions().end()) {
      if (!item.closes && !item.is_answer) {
        share_.note_websocket_work();
        found->second->note_streaming();
      }
      item.closes ? found->second->close() : found->second->send(rest.first(item.size), item.is_urgent);
    }
    rest = rest.subspan(item.size);
  }
  handed_over_bytes_ -= batch.bytes.size();
}

}  // namespace holdfast::inline transport
