#pragma once

#include <deque>

#include "service/ingest/call_feed.h"
#include "transport/net/udp_socket.h"
#include "transport/whip/dtls_srtp.h"
#include "transport/whip/rtp_remuxer.h"
#include "transport/whip/stun.h"

namespace holdfast::inline service {

// One session of WHIP, from its offer on. It outlasts a silence that ends its feed.
class WhipCall {
 public:
  WhipCall(Instant now, Reception& reception, UdpSocket& socket, CalledName called, const WhipOffer& offer,
           WhipEndpoint own, ssl_ctx_st* identity);

  [[nodiscard]] bool is_for(const CalledName& called) const { return called_.is_for_the_same_as(called); }
  [[nodiscard]] const WhipEndpoint& own() const { return own_; }
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] bool is_at(const Address& address) const;
  [[nodiscard]] bool is_sending() const { return feed_ != nullptr; }
  [[nodiscard]] bool is_over() const { return keys_.is_over(); }

  // False if it is not this caller's.
  bool answer(Instant now, const Address& from, const IceCheck& check);
  void forget(const Address& address) { std::erase(addresses_, address); }
  void put(Instant now, const Address& from, ByteView datagram);
  // Call it also while nothing is put. Gives a feed that it is done with, which takes a while to end.
  std::unique_ptr<CallFeed> tend(Instant now);
  void hang_up() { keys_.close(); }

 private:
  void pass_on(Instant now);
  void send(ByteView datagram);

  Reception& reception_;
  UdpSocket& socket_;
  CalledName called_;
  WhipEndpoint own_;
  DtlsSrtp keys_;
  RtpRemuxer remuxer_;
  std::deque<Address> addresses_;  // from which it has shown its password
  std::optional<Address> caller_;  // the one of those that it uses
  Instant heard_at_;
  Instant handshake_due_ = kNever;
  bool has_sent_ = false;
  std::unique_ptr<CallFeed> feed_;
};

}  // namespace holdfast::inline service
