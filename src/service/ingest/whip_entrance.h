#pragma once

#include <list>
#include <thread>

#include "service/ingest/whip_call.h"
#include "transport/http/server.h"

namespace holdfast::inline service {

// WHIP, by RFC 9725. A presenter posts an offer to /LECTURE_ID/whip, and then sends to the same port by UDP.
class WhipEntrance {
 public:
  // Listens at once, or throws with one line that names the cause. Callers are told to send to `own_name`.
  WhipEntrance(const Address& listen, std::string own_name, HttpsIdentity identity, Reception& reception);

  void set_identity(HttpsIdentity identity) { server_.set_identity(std::move(identity)); }

 private:
  HttpResponse answer(const HttpRequest& request);
  HttpResponse take_offer(const HttpRequest& request, const std::string& name, const CalledName& called);
  [[nodiscard]] std::vector<HostPort> places_for(const Address& caller) const;
  // False if there is none.
  bool make_room(const CalledName& called);
  void on_datagram(const Address& from, ByteView datagram);
  void say_goodbye();
  void run(const std::stop_token& stop);

  Reception& reception_;
  HostPort place_;
  Address listen_;
  std::mutex mutex_;  // for the next two
  UdpSocket socket_;
  std::list<WhipCall> calls_;
  HttpServer server_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
