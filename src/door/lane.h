#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <string>
#include <vector>

#include "net/udp_socket.h"
#include "quic/webtransport_server.h"

namespace holdfast {

class DoorListener : public SessionListener {
 public:
  // Called for the connection's shard, on any thread, while the other shards work too. It may send to
  // connections of that shard, and do nothing else with the door. False leaves the message to on_message().
  virtual bool on_message_in_shard(Instant /*now*/, ConnectionId /*connection*/, ByteView /*message*/) {
    return false;
  }
};

// One shard of a door: a socket and a server. What its listener cannot take at once waits for tell().
class alignas(64) Lane final : PacketSink, SessionListener {
 public:
  Lane(std::size_t shard, UdpSocket socket, const Certificate& certificate, DoorListener& listener,
       const WebTransportLimits& limits);
  // Closes every connection.
  ~Lane() override;
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  // Lanes may do these side by side.
  void receive(Instant now);
  void send(ConnectionId connection, ByteView head, ByteView body);
  void poll(Instant now);

  // Only while no other lane is at work. True if there was anything to tell the listener.
  bool tell(Instant now);
  void close(ConnectionId connection);

  // Sends what is queued, and returns when poll() is due.
  Instant end_turn();

  [[nodiscard]] WebTransportServer& server() { return server_; }
  [[nodiscard]] const UdpSocket& socket() const { return socket_; }

 private:
  struct News {
    enum class Kind : std::uint8_t { kRequest, kMessage, kClose };

    Kind kind{};
    ConnectionId connection{};
    Bytes message;
    Address from;
    std::string path;
    std::string origin;
  };

  void send_packet(const Address& to, ByteView packet) override;
  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override;
  void on_opened(Instant now, ConnectionId connection) override;
  void on_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_closed(Instant now, ConnectionId connection) override;
  void answer(Instant now, const News& request);

  // The server counts from 1, and the listener's ids also name the shard.
  [[nodiscard]] ConnectionId outer(ConnectionId id) const { return ConnectionId{raw(id) + first_id_}; }
  [[nodiscard]] ConnectionId inner(ConnectionId id) const { return ConnectionId{raw(id) - first_id_}; }

  std::uint64_t first_id_;
  DoorListener& listener_;
  UdpSocket socket_;
  WebTransportServer server_;
  Instant now_ = kLongAgo;  // read once a turn; kLongAgo between turns
  Instant due_ = kLongAgo;
  std::vector<News> news_;
  boost::unordered_flat_set<ConnectionId> open_;  // as the listener knows; news of others is stale
};

}  // namespace holdfast
