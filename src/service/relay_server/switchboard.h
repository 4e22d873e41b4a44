#pragma once

#include <map>

#include "service/relay_server/request_router.h"

namespace holdfast::inline service {

// Gives each request on the public port to the router of its stream. Thread-safe, once all have been added.
class Switchboard {
 public:
  // The first also gets what names no stream.
  void add(const std::string& stream, RequestRouter& router);

  [[nodiscard]] HttpResponse answer(const HttpRequest& request) const;
  [[nodiscard]] WatchDecision watch(const HttpRequest& request) const;

 private:
  // Null if it asks for a stream that there is not.
  [[nodiscard]] RequestRouter* router_for(const HttpRequest& request) const;

  RequestRouter* first_ = nullptr;
  std::map<LectureId, RequestRouter*> routers_;  // by their streams' first lectures
};

}  // namespace holdfast::inline service
