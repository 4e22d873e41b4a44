#pragma once

#include <atomic>
#include <thread>

#include "service/ingest/call_feed.h"
#include "service/ingest/tcp_port.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

// A port for RTMP or RTMPS. A presenter publishes to LECTURE_ID?key=KEY.
// A call gets a thread of its own once it has shown its key.
class RtmpEntrance {
 public:
  // Of callers who have shown no key yet. Beyond this, the oldest of the address that has most is hung up on.
  static constexpr std::size_t kMostStrangers = 2 * Reception::kMaxCalls;

  // Listens at once, or throws with one line that names the cause. With no `identity` it is plain RTMP.
  RtmpEntrance(const Address& listen, HttpsIdentity identity, Reception& reception);

  void set_identity(HttpsIdentity identity) { identity_.publish(std::move(identity)); }

 private:
  void run(const std::stop_token& stop);

  Reception& reception_;
  Snapshot<HttpsIdentity> identity_;
  TcpPort port_;
  std::jthread thread_;
};

}  // namespace holdfast::inline service
