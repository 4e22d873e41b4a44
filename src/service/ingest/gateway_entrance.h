#pragma once

#include <thread>

#include "service/ingest/lecture_feed.h"
#include "service/ingest/mediamtx.h"
#include "transport/http/server.h"

namespace holdfast::inline service {

// WHIP, by way of MediaMTX. A presenter publishes to the path that is the lecture's id, and
// only this process may read any.
class GatewayEntrance {
 public:
  // Listens at once, or throws with one line that names the cause.
  GatewayEntrance(IngestSettings settings, Reception& reception);

 private:
  struct Call;

  [[nodiscard]] bool allows(const GatewayRequest& request);
  // False if the publisher is to be hung up on.
  bool serve(const std::stop_token& stop, const MediaMtx::Publisher& publisher, const SrtUrl& url);
  bool is_gone(const Call& call);
  void start();
  void restart(const std::stop_token& stop);
  void run(const std::stop_token& stop);

  IngestSettings settings_;
  Reception& reception_;
  std::string password_;
  std::mutex mutex_;
  std::map<std::string, Instant> called_at_;  // by path: when it was last called with its key
  HttpServer warden_;
  std::optional<MediaMtx> gateway_;
  std::jthread thread_;
};

}  // namespace holdfast::inline service
