#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <thread>

#include "door/lane.h"
#include "door/mailbox.h"

namespace holdfast {

// A lane on a thread of its own. All its methods, and its listener, belong to the door's thread.
class LaneThread final : SessionListener {
 public:
  // The listener knows its connections by their numbers plus `first_id`.
  LaneThread(EventLoop& door_loop, UdpSocket socket, const Certificate& certificate,
             SessionListener& listener, const WebTransportLimits& limits, std::uint64_t first_id);
  ~LaneThread() override;

  void send(ConnectionId connection, ByteView head, ByteView body);
  void close(ConnectionId connection);
  void flush();
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] LaneCounters counters() const;

 private:
  void on_news(const Mailbox::Letter& letter);
  void on_request(ConnectionId connection, const Mailbox::Letter& letter);
  [[nodiscard]] ConnectionId own_id(ConnectionId connection) const;

  // On the lane's thread.
  Instant turn(Instant now);
  void on_order(const Mailbox::Letter& letter);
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
  Lane lane_;
  mutable std::mutex mutex_;
  LaneCounters counters_;
  std::thread thread_;
};

}  // namespace holdfast
