#include "service/config/keys.h"

namespace holdfast::inline service {

std::vector<Key> bind_relay_keys(RelaySettings& relay) {
  using enum Form;
  return {
      {"relay", "id", &relay.id, kAny, "This relay's number, which selects [relays.ID]", 0, 4'294'967'294},
      {"relay", "site", &relay.site, kLabel, "The campus or building that it stands in"},
      {"relay", "listen", &relay.listen, kListen, "HOST:PORT for viewers, on both TCP and UDP"},
      {"relay", "advertise", &relay.advertise, kAdvertised, "HOST[:PORT] that viewers are told"},
      {"relay", "fleet_listen", &relay.fleet_listen, kListen, "HOST:PORT for other servers, on UDP"},
      {"relay", "admin_listen", &relay.server.admin_listen, kListen,
       "HOST:PORT for metrics, health and drain"},
      {"relay", "certificate", &relay.certificate, kPath, "A PEM chain; without it, pinned certificates"},
      {"relay", "private_key", &relay.private_key, kPath, "The certificate's PEM key"},
      {"relay", "max_viewers", &relay.max_viewers, kAny, "A ceiling on seats; egress and CPU may allow fewer",
       0, 1e6},
      {"relay", "egress_mbps", &relay.egress_mbps, kAny, "What its link can send; without it, at most 1000",
       0.1, 1e6},
      {"relay", "input", &relay.input, kAny, "An SRT listener; what it is sent is copied to each encoder"},
      {"relay", "threads", &relay.threads, kAny,
       "Threads that may serve viewers; default: by its link and its cores", 1, 64},
      {"relay", "drain_timeout_s", &relay.drain_timeout_s, kAny, "The longest that a drain takes", 0, 3600},
  };
}

}  // namespace holdfast::inline service
