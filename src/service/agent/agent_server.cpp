#include "service/agent/agent_server.h"

#include <sys/wait.h>

#include <csignal>
#include <set>

#include "control/placement/terms.h"
#include "core/base/least_rate.h"
#include "service/server/own_address.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {
namespace {

// With so many, every lecture of a full host keeps 20 frames a second and slides keep 29. With 1.2 the first
// still holds, and slides keep 28.5. See journal/full-encoder-host.md.
constexpr double kCoresOfALeader = 1.75;
// One has been seen to take 740 MB, a standby 330, and each about 30 threads. There are fewer pairs than
// leaders.
constexpr std::size_t kBytesOfALeader = 1'000'000'000;
constexpr std::size_t kTasksOfALeader = 64;
// A control host that has just started too may listen for 5 s before it tells the time.
constexpr Duration kLongestWaitForTheTime = 7s;

std::uint32_t leaders_that_fit(const ProcessRoom& room) {
  return std::max<std::size_t>(1,
                               std::min({static_cast<std::size_t>(room.cores / kCoresOfALeader),
                                         room.memory_bytes / kBytesOfALeader, room.tasks / kTasksOfALeader}));
}

HostOffer offer_of(const AgentSettings& settings) {
  const auto least_mbps = least_mbps_allowed(kAv1LeastMbps, settings.least_mbps, settings.playout_ms);
  return {.id = {HostKind::kAgent, settings.id.value()},
          .site = settings.site,
          .address = own_address("agent.address", settings.address, settings.server),
          .least_kbps = to_kbps(least_mbps.value_or(0)),
          .encoders = settings.max_leaders.value_or(leaders_that_fit(measure_room())),
          .ports = settings.ports};
}

void reap_children() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (WIFSIGNALED(status))
      log_event(LogLevel::kWarn, "encoder ended by a signal", {{"pid", pid}, {"signal", WTERMSIG(status)}});
  }
}

}  // namespace

AgentServer::AgentServer(AgentSettings settings, ServerClock& clock, const std::filesystem::path& program)
    : settings_(std::move(settings)),
      offer_(offer_of(settings_)),
      basics_(settings_.server, clock, {},
              [this](int signal) {
                if (signal != SIGTERM) return;
                leaves_encoders_ = true;
                basics_.loop().stop();
              }),
      host_{settings_, basics_.loop(), program,
            SocketFolder(settings_.server.state_dir + '/' + format_host_id(offer_.id) + ".encoders"),
            control_},
      control_(basics_.loop(), settings_.server, offer_.id, [] {}) {
  for (const std::string& name : host_.sockets.names()) post(name).adopt();
}

void AgentServer::keep_posts(Instant now) {
  const Bulletin& bulletin = control_.bulletin();
  started_at_ = std::min(started_at_, now);
  CampusTime wall =
      control_.campus_time(now).value_or(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
  // Its own clock may be ahead, and would then put a room on the air before its hour.
  if (!control_.campus_time(now) && now - started_at_ < kLongestWaitForTheTime)
    wall = std::min<CampusTime>(wall, bulletin.made_at);
  std::set<std::string> planned;
  std::erase_if(host_.takes, [&](const auto& each) { return !bulletin.lectures.contains(each.first); });
  for (const auto& [id, lecture] : bulletin.lectures) {
    if (const Take take = lecture.current_take(); host_.takes[id].first != take)
      host_.takes[id] = {take, now};
    for (std::uint32_t slot = 0; slot < lecture.agents.size(); ++slot) {
      if (lecture.agents[slot] != offer_.id.number || !lecture.is_placed()) continue;
      post(*planned.insert(Post::name_of(lecture, slot)).first).keep(now, wall, bulletin, id, slot);
    }
  }
  for (auto each = posts_.begin(); each != posts_.end();) {
    const bool is_over = !planned.contains(each->first) && each->second.wind_up(bulletin);
    each = is_over ? posts_.erase(each) : std::next(each);
  }
}

HostReport AgentServer::report() const {
  HostReport report{.offer = offer_};
  report.used = cpu_.cores_in_use();
  if (!self_test_.fault().empty()) report.fault = "It can start no encoder: " + self_test_.fault();
  for (const auto& [name, post] : posts_) {
    if (const std::optional<EncoderReport> encoder = post.report()) report.encoders.push_back(*encoder);
  }
  return report;
}

void AgentServer::hold_idle_port(const HostReport& report) try {
  if (host_.idle_port) return host_.idle_port->flush();
  const auto needs_it = [&](const EncoderReport& each) {
    return each.is_wanted && each.port == offer_.address.port;
  };
  if (std::ranges::any_of(report.encoders, needs_it)) return;
  host_.idle_port.emplace(basics_.loop(), offer_.address, settings_.server.fleet_secret,
                          [](const Address& /*from*/, ByteView /*datagram*/) {});
} catch (const std::system_error&) {
  // An encoder that is yet to be heard may have it.
  return;
}

void AgentServer::run() {
  log_event(LogLevel::kInfo, "agent started",
            {{"address", format_address(offer_.address)}, {"max_leaders", offer_.encoders}});
  Instant next_round = kNever;
  basics_.loop().run([&](Instant now) {
    // It first hears the encoders that it has adopted, so that its first report is true.
    next_round = std::min(next_round, now + Post::kRound);
    if (now < next_round) return next_round;
    keep_posts(now);
    cpu_.measure(now);
    reap_children();
    self_test_.keep(now);
    HostReport said = report();
    hold_idle_port(said);
    control_.report(std::move(said));
    return next_round = now + Post::kRound;
  });
  self_test_.stop();
  if (!leaves_encoders_) {
    for (auto& [name, post] : posts_) post.stop();
  }
  log_event(LogLevel::kInfo, "agent stopped", {{"encoders", leaves_encoders_ ? "left running" : "stopped"}});
}

}  // namespace holdfast::inline service
