#include "transport/srt/srt_paths.h"

#include <algorithm>

#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

// A page sends by two, and a dead host's is known to be dead only after 5 s.
constexpr std::size_t kMostPaths = 6;

}  // namespace

SrtPaths::SrtPaths() : poll_(srt_epoll_create()) {}

SrtPaths::~SrtPaths() {
  srt_epoll_release(poll_);
}

void SrtPaths::add(std::shared_ptr<SrtSocket> socket) {
  if (sockets_.size() == kMostPaths) sockets_.pop_front();
  const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
  srt_epoll_add_usock(poll_, socket->id(), &events);
  sockets_.push_back(std::move(socket));
}

std::optional<std::size_t> SrtPaths::read(std::span<std::uint8_t> into) {
  SRT_EPOLL_EVENT event{};
  srt_epoll_uwait(poll_, &event, 1, kSrtWaitMs);
  for (auto path = sockets_.begin(); path != sockets_.end();) {
    const SRTSOCKET id = (*path)->id();
    const int bytes = srt_recv(id, reinterpret_cast<char*>(into.data()), static_cast<int>(into.size()));
    if (bytes > 0) {
      std::rotate(path, path + 1, sockets_.end());
      return bytes;
    }
    if ((*path)->is_connected()) {
      ++path;
    } else {
      srt_epoll_remove_usock(poll_, id);
      path = sockets_.erase(path);
    }
  }
  return sockets_.empty() ? std::nullopt : std::optional<std::size_t>(0);
}

void SrtPaths::send(ByteView message) {
  for (const std::shared_ptr<SrtSocket>& socket : sockets_) socket->send(message);
}

}  // namespace holdfast::inline transport
