#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/random.h"
#include "transport/quic/webtransport_client.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast {

struct LinkTerms {
  Duration round_trip = 20ms;
  double loss = 0;  // each way
  std::uint64_t seed = 1;
};

// A server and its clients on virtual time, joined by links that carry no packet over 1,232 bytes.
class VirtualNetwork final : public PacketSink, public SessionListener {
 public:
  struct Client final : WebTransportClientHost {
    Client(VirtualNetwork& owner, const WebTransportTarget& target);

    void send_packet(ByteView packet) override;
    void on_opened(Instant at) override { opened = at; }
    void on_message(Instant at, ByteView message) override;
    void on_closed(Instant at) override { closed = at; }

    VirtualNetwork& network;
    Address address;
    WebTransportClient session;
    Instant due = kLongAgo;
    std::optional<Instant> opened;
    std::optional<Instant> closed;
    std::vector<Bytes> messages;
    Instant last_message = kLongAgo;
  };

  struct Session {
    std::vector<Bytes> messages;
    Instant last_message = kLongAgo;
    bool closed = false;
  };

  // May alter a packet, and says whether to let it through.
  using Filter = std::function<bool(Bytes& packet)>;

  explicit VirtualNetwork(const LinkTerms& link_terms = {}, const WebTransportLimits& limits = {});

  Client& connect();
  Client& connect(const WebTransportTarget& target);
  // Runs until the client has a session, and returns the server's name for it.
  ConnectionId open(Client& client);
  // Gives the client a new port, as a NAT does. The old one is dead.
  void rebind(Client& client, std::optional<Address> to = {});
  void run_for(Duration span);
  [[nodiscard]] WebTransportTarget target() const;

  void send_packet(const Address& to, ByteView packet) override;
  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override;
  void on_opened(Instant at, ConnectionId connection) override;
  void on_message(Instant at, ConnectionId connection, ByteView message) override;
  void on_closed(Instant at, ConnectionId connection) override;

  LinkTerms link;
  Instant now{-5s};
  Certificate certificate = make_self_signed_certificate();
  WebTransportServer server;
  std::map<ConnectionId, Session> sessions;
  std::vector<std::string> paths;
  int status = kStatusOk;
  Filter upward;
  Filter downward;
  std::function<void(ConnectionId)> on_server_message;
  std::uint64_t packets_up = 0;
  std::uint64_t packets_down = 0;
  std::uint64_t bytes_up = 0;
  std::uint64_t bytes_down = 0;

 private:
  struct Flight {
    bool to_server = false;
    Address client;
    Bytes packet;
  };

  void carry(Flight flight);
  Instant poll();

  Random random_;
  std::uint16_t next_port_ = 1024;
  std::vector<std::unique_ptr<Client>> clients_;
  std::map<Address, Client*> by_address_;
  std::map<Address, ConnectionId> authorised_;
  std::multimap<Instant, Flight> flights_;
};

}  // namespace holdfast
