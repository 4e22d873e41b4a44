#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "core/base/address.h"
#include "transport/http/identity.h"

struct ssl_st;

namespace holdfast::inline transport {

// A server's end of a TCP connection, with TLS or without. No call waits. Asio's own TLS stream keeps 68 kB
// of buffers for each connection, and lets a peer keep the thread at work between two of its owner's steps.
class TlsSocket {
 public:
  using Plain =
      boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

  // About one burst of pieces. TLS keeps a copy of this much for a client that does not read.
  static constexpr std::size_t kRecordBytes = 10 << 10;
  static constexpr std::size_t kLargestRecordBytes = 16 << 10;

  struct Outcome {
    std::size_t bytes = 0;
    boost::system::error_code error;
    std::optional<Plain::wait_type> awaits;  // if set, call again with the same bytes once it is so ready
  };

  // With no TLS if `identity` is null.
  TlsSocket(Plain socket, HttpsIdentity identity, std::size_t record_bytes = kRecordBytes);

  // Leaves it to the thread of `io`. Nothing may be waiting on it.
  void move_to(boost::asio::io_context& io);
  // Once the peer has sent something: goes without TLS, unless that is what it has begun.
  void follow_peer();
  Outcome handshake();
  Outcome read(std::span<char> into);
  Outcome write(std::string_view bytes);
  // From now on reads give the bytes as they come, and nothing can be written.
  void stop_sending();
  // Frees what TLS holds, too.
  void close();

  // Its bytes cross a network in the clear.
  [[nodiscard]] bool is_exposed() const;
  [[nodiscard]] Address peer() const;
  // As they came, before TLS. Zero without it.
  [[nodiscard]] std::size_t received_bytes() const;
  // That the kernel has taken, after TLS.
  [[nodiscard]] std::uint64_t sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] bool awaits_hello() const;
  // About how much the peer makes TLS hold, beyond what an idle connection needs.
  [[nodiscard]] std::size_t held_bytes() const;

  [[nodiscard]] Plain& plain() { return socket_; }

 private:
  template <typename Call>
  Outcome call_tls(Call call);

  Plain socket_;
  HttpsIdentity identity_;
  std::size_t record_bytes_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> tls_;  // made for the handshake
  std::size_t handshake_bytes_ = 0;
  std::size_t used_bytes_ = 0;  // received_bytes() when a call last came to its end
  std::uint64_t sent_bytes_ = 0;
  bool is_established_ = false;
};

}  // namespace holdfast::inline transport
