#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <thread>

#include "transport/endpoint/endpoint_shard.h"
#include "transport/endpoint/mailbox.h"

namespace holdfast::inline transport {

// A shard on a thread of its own. All its methods, and its listener, belong to the endpoint's thread.
class ShardThread final : SessionListener {
 public:
  // The listener knows its connections by their numbers plus `first_id`.
  ShardThread(EventLoop& endpoint_loop, UdpSocket socket, const Certificate& certificate,
              SessionListener& listener, const WebTransportLimits& limits, std::uint64_t first_id);
  ~ShardThread() override;

  void send(ConnectionId connection, ByteView head, ByteView body);
  void close(ConnectionId connection);
  void flush();
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] ShardCounters counters() const;

 private:
  void on_news(const Mailbox::Notification& notification);
  void on_request(ConnectionId connection, const Mailbox::Notification& notification);
  [[nodiscard]] ConnectionId own_id(ConnectionId connection) const;

  // On the shard's thread.
  Instant turn(Instant now);
  void on_order(const Mailbox::Notification& notification);
  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override;
  void on_opened(Instant now, ConnectionId connection) override;
  void on_message(Instant now, ConnectionId connection, ByteView message) override;
  void on_closed(Instant now, ConnectionId connection) override;

  SessionListener& listener_;
  std::uint64_t first_id_;
  boost::unordered_flat_set<ConnectionId> open_;  // as the listener knows; news of others is stale
  EventLoop loop_;
  Mailbox orders_;
  Mailbox news_;
  EndpointShard shard_;
  mutable std::mutex mutex_;
  ShardCounters counters_;
  std::thread thread_;
};

}  // namespace holdfast::inline transport
