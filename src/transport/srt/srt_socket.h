#pragma once

#include <srt/srt.h>

#include <stop_token>
#include <string>

#include "core/base/bytes.h"
#include "transport/net/addresses.h"
#include "transport/net/socket_address.h"
#include "transport/srt/srt_echo.h"

namespace holdfast::inline transport {

// The longest that a thread waits on a socket before it looks whether it should stop.
inline constexpr int kSrtWaitMs = 50;

// For both ends of a call, before it is made: each message is given as it comes, with no latency, and none is
// given up.
inline void deliver_all_at_once(SRTSOCKET call) {
  const bool no = false;
  for (const SRT_SOCKOPT option : {SRTO_TSBPDMODE, SRTO_TLPKTDROP})
    srt_setsockflag(call, option, &no, sizeof no);
}

// No call on it blocks, but for connect().
class SrtSocket {
 public:
  // It is ready on `event`, which is SRT_EPOLL_IN or SRT_EPOLL_OUT, or on an error.
  explicit SrtSocket(int event, SRTSOCKET id = create()) : id_(id), poll_(srt_epoll_create()) {
    set(SRTO_RCVSYN, 0);
    set(SRTO_SNDSYN, 0);
    const int events = event | SRT_EPOLL_ERR;
    srt_epoll_add_usock(poll_, id_, &events);
  }
  SrtSocket(const SrtSocket&) = delete;
  SrtSocket& operator=(const SrtSocket&) = delete;
  ~SrtSocket() {
    srt_epoll_release(poll_);
    srt_close(id_);
  }

  // Each returns false if the value is refused.
  bool set(SRT_SOCKOPT option, int value) const {
    return srt_setsockflag(id_, option, &value, sizeof value) == 0;
  }
  bool set(SRT_SOCKOPT option, const std::string& text) const {
    return srt_setsockflag(id_, option, text.data(), static_cast<int>(text.size())) == 0;
  }

  // Zero once libsrt has forgotten the socket.
  [[nodiscard]] int get(SRT_SOCKOPT option) const {
    int value = 0;
    int size = sizeof value;
    srt_getsockflag(id_, option, &value, &size);
    return value;
  }

  void be_ready_on(int event) const {
    const int events = event | SRT_EPOLL_ERR;
    srt_epoll_update_usock(poll_, id_, &events);
  }

  // It must be ready on SRT_EPOLL_OUT, and becomes so with the answer.
  [[nodiscard]] bool begin_connecting(const Address& address) const {
    const int family = is_ipv4(address) ? AF_INET : AF_INET6;
    const SocketAddress peer = to_socket_address(address, family);
    return srt_connect(id_, &peer.any, static_cast<int>(socket_address_size(family))) != SRT_ERROR;
  }

  // Waits for the answer.
  [[nodiscard]] bool connect(const Address& address, const std::stop_token& stop) const {
    if (!begin_connecting(address)) return false;
    while (!stop.stop_requested() && !is_ready_within(kSrtWaitMs)) {
    }
    return is_connected();
  }

  // False if the call is broken, or too much waits.
  bool send(ByteView message) const {
    return srt_send(id_, reinterpret_cast<const char*>(message.data()), static_cast<int>(message.size())) !=
           SRT_ERROR;
  }

  [[nodiscard]] SRTSOCKET id() const { return id_; }
  [[nodiscard]] bool is_connected() const { return srt_getsockstate(id_) == SRTS_CONNECTED; }
  // libsrt takes a broken socket out of the poll after a while. The wait then fails, which is an error too.
  [[nodiscard]] bool is_ready_within(int milliseconds) const {
    SRT_EPOLL_EVENT event{};
    return srt_epoll_uwait(poll_, &event, 1, milliseconds) != 0;
  }

  // When its caller last showed that it hears this end. Only a call that came through a door has one.
  SrtEcho::HeardAt echo;

 private:
  static SRTSOCKET create() {
    [[maybe_unused]] static const int started = srt_startup();
    return srt_create_socket();
  }

  SRTSOCKET id_;
  int poll_;
};

}  // namespace holdfast::inline transport
