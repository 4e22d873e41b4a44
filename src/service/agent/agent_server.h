#pragma once

#include "service/agent/cpu_meter.h"
#include "service/agent/self_test.h"
#include "service/control_link/control_link.h"
#include "service/server/server_basics.h"

namespace holdfast::inline service {

// Runs the encoders that the bulletin gives one host of the pool, each as a process of its own. No frame
// passes through it. It takes over the process's signals.
class AgentServer {
 public:
  // `program` has the command `encoder`. Throws with one line that names the cause.
  AgentServer(AgentSettings settings, ServerClock& clock, const std::filesystem::path& program);

  // Until SIGTERM, which leaves the encoders running for the next agent, or SIGINT, which stops them.
  void run();

 private:
  Post& post(const std::string& name) { return posts_.try_emplace(name, host_, name).first->second; }
  void keep_posts(Instant now);
  [[nodiscard]] HostReport report() const;
  void hold_idle_port(const HostReport& report);

  AgentSettings settings_;
  HostOffer offer_;
  CpuMeter cpu_;
  ServerBasics basics_;
  Post::Host host_;
  SelfTest self_test_{host_, offer_.address};
  std::map<std::string, Post> posts_;
  ControlLink control_;
  Instant started_at_ = kNever;
  bool leaves_encoders_ = false;
};

}  // namespace holdfast::inline service
