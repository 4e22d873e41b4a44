#include "core/base/rate.h"
#include "service/config/keys.h"

namespace holdfast::inline service {

std::vector<Key> bind_pool_keys(AgentSettings& agent, IngestSettings& ingest) {
  using enum Form;
  return {
      {"agent", "id", &agent.id, kAny, "This agent's number, which selects [agents.ID]", 1, kMaxPoolHostId},
      {"agent", "site", &agent.site, kLabel, "Its building or machine room"},
      {"agent", "address", &agent.address, kPeer,
       "HOST:PORT of this host, with the first of its encoders' ports"},
      {"agent", "ports", &agent.ports, kAny, "How many ports they may use, two for each", 8, 4096},
      {"agent", "max_leaders", &agent.max_leaders, kAny,
       "How many lectures this host can encode at once; by default one for 1.75 cores and 1 GB", 1, 500},
      {"agent", "threads", &agent.threads, kAny, "How many threads each encoder codes with", 1, 64},
      {"agent", "playout_ms", &agent.playout_ms, kAny, "", 0, kMaxPlayoutMs},
      {"agent", "least_mbps", &agent.least_mbps, kAny, "", kLowestAllowedMbps, 1000},

      {"ingest", "id", &ingest.id, kAny, "This host's number, which selects [ingests.ID]", 1, kMaxPoolHostId},
      {"ingest", "listen", &ingest.listen, kListen, "HOST:PORT for presenters, on UDP"},
      {"ingest", "advertise", &ingest.advertise, kAdvertised, "HOST or HOST:PORT that presenters call"},
      {"ingest", "page_listen", &ingest.page_listen, kListen},
      {"ingest", "rtmp_listen", &ingest.rtmp_listen, kListen},
      {"ingest", "rtmps_listen", &ingest.rtmps_listen, kListen},
      {"ingest", "whip_listen", &ingest.whip_listen, kListen},
      {"ingest", "certificate", &ingest.certificate, kPath},
      {"ingest", "private_key", &ingest.private_key, kPath},
  };
}

std::vector<Key> bind_recorder_keys(RecorderSettings& recorder) {
  using enum Form;
  return {
      {"recorder", "id", &recorder.id, kAny, "This recorder's number, which selects [recorders.ID]", 1,
       kMaxPoolHostId},
      {"recorder", "site", &recorder.site, kLabel, "Its building or machine room"},
      {"recorder", "address", &recorder.address, kPeer,
       "HOST:PORT of this host for the other servers, on UDP and TCP"},
      {"recorder", "listen", &recorder.listen, kListen, "HOST:PORT for students, on TCP"},
      {"recorder", "advertise", &recorder.advertise, kAdvertised,
       "HOST or HOST:PORT that students fetch from"},
      {"recorder", "certificate", &recorder.certificate, kPath},
      {"recorder", "private_key", &recorder.private_key, kPath},
      {"recorder", "dir", &recorder.dir, kPath, "The folder of its recordings"},
      {"recorder", "keep_days", &recorder.keep_days, kAny,
       "After how many days a recording is deleted; 0 for never", 0, 36600},
      {"recorder", "egress_mbps", &recorder.egress_mbps, kAny, "The most that all downloads may take", 1,
       100000},
  };
}

}  // namespace holdfast::inline service
