#include "lab/demo/stage.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "service/access/secrets.h"
#include "service/console/http_client.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kStartTime = 30s;
constexpr int kAddedLossPercent = 10;
constexpr auto kLossTime = 20s;
constexpr auto kStallTime = 4s;
constexpr auto kDownTime = 5s;
// As the packaged service restarts it.
constexpr auto kLoneEncoderDownTime = 1s;
constexpr std::string_view kKilled = "is killed with no warning";
constexpr AudiencePlan kStorm{.viewers = 100, .taken_ids = kMaxDemoViewers, .joining = 2s, .staying = 20s};

}  // namespace

Stage::Stage(const DemoOptions& options) {
  plan_encoders(options.input);
  for (std::uint32_t index = 0; index < options.relays; ++index) plan_relay(index == 0 ? options.port : 0);
  start_servers();
  regulars_.emplace(addresses_, AudiencePlan{.viewers = options.viewers, .joining = 4s});
}

// A port, a pipe or a camera can be opened only once, so such an input gets no standby.
void Stage::plan_encoders(const std::string& input) {
  const int count = input.empty() || input == kDemoInput ? 2 : 1;
  const std::string screen = fmt::format("--screen-started-us={}", WallClock().now().count());
  for (int id = 1; id <= count; ++id) {
    Encoder& encoder = encoders_.emplace_back();
    encoder.name = count == 1 ? "The encoder" : fmt::format("Encoder {}", id);
    encoder.launch = {.arguments = {"encoder", fmt::format("--id={}", id), "--log-level=warn", screen,
                                    "--listen=" + loopback(encoder.own_port),
                                    "--admin-listen=" + loopback(encoder.admin_port)},
                      .shares_stdin = true};
    if (!input.empty()) encoder.launch.arguments.push_back("--input=" + input);
  }
}

void Stage::plan_relay(std::uint16_t public_port) {
  Relay& relay = relays_.emplace_back();
  relay.name = fmt::format("Relay {}", relays_.size());
  relay.link.emplace(loopback_address(public_port != 0 ? public_port : relay.public_port.port()),
                     loopback_address(relay.own_port.port()), plain_link(10, 0, 10000, 1500), relays_.size());
  addresses_.push_back(format_address(relay.link->address()));
  relay.launch.arguments = {"relay", fmt::format("--id={}", relays_.size()), "--log-level=error",
                            "--listen=" + loopback(relay.own_port)};
}

void Stage::start_servers() {
  std::vector<Server*> servers;
  std::vector<Address> encoders;
  for (Encoder& encoder : encoders_) {
    servers.push_back(&encoder);
    encoders.push_back(loopback_address(encoder.own_port.port()));
  }
  std::vector<ListedRelay> relays;
  for (std::uint32_t index = 0; index < relays_.size(); ++index) {
    servers.push_back(&relays_[index]);
    relays.push_back({index + 1, "demo", addresses_[index]});
  }
  config_.emplace(encoders, relays);
  const std::string secret = make_secret();
  for (Server* server : servers) {
    server->launch.program = holdfast_program();
    server->launch.arguments.push_back(config_->flag());
    server->launch.environment = {"HOLDFAST_FLEET_SECRET=" + secret};
    server->process.emplace(server->launch);
  }
  for (Server* server : servers) {
    if (!server->process->read_line(kStartTime)) throw std::runtime_error(server->name + " did not start");
  }
}

void Stage::Server::tend(Instant now, Duration down_time) {
  if (now >= restart_at) {
    restart_at = kNever;
    process.emplace(launch);
  } else if (restart_at == kNever && process->wait({})) {
    restart_at = now + down_time;
  }
}

std::string Stage::Server::end(int signal, std::string_view deed, Duration down_time) {
  if (restart_at != kNever) return name + " is down already.";
  process->signal(signal);
  return fmt::format("{} {}. It starts again {} s later.", name, deed, down_time / 1s);
}

std::string Stage::Encoder::admin_url() const {
  return "http://" + loopback(admin_port);
}

Duration Stage::encoders_down_time() const {
  return has_standby() ? kDownTime : kLoneEncoderDownTime;
}

std::size_t Stage::find_leader() {
  const auto leads = [](const Encoder& encoder) {
    const auto reply = fetch({.url = encoder.admin_url() + "/status"});
    return reply && reply->status == 200 && nlohmann::json::parse(reply->body)["encoder"]["leads"] == true;
  };
  const auto found = std::ranges::find_if(encoders_, leads);
  const std::scoped_lock lock(mutex_);
  if (found != encoders_.end()) leader_ = found - encoders_.begin();
  return leader_;
}

std::string Stage::leaders_admin_url() {
  return encoders_[find_leader()].admin_url();
}

void Stage::tend() {
  const std::scoped_lock lock(mutex_);
  const Instant now = monotonic_now();
  for (Encoder& encoder : encoders_) encoder.tend(now, encoders_down_time());
  for (Relay& relay : relays_) {
    if (now < lossy_until_ && random_.below(100) < kAddedLossPercent) {
      relay.link->command(fmt::format("outage {}", kTick.count()));
    }
    relay.tend(now, kDownTime);
  }
  if (storm_ && storm_->has_left()) {
    storm_.reset();
  }
}

std::string Stage::add_loss() {
  const std::scoped_lock lock(mutex_);
  lossy_until_ = monotonic_now() + kLossTime;
  return fmt::format("For {} s every viewer, your browser too, loses {}% more of its packets.",
                     kLossTime.count(), kAddedLossPercent);
}

std::string Stage::stall_viewer() {
  const std::scoped_lock lock(mutex_);
  return regulars_->stall_one(kStallTime)
             ? fmt::format("One viewer runs no code for {} s. It becomes a guest, and then catches up.",
                           kStallTime.count())
             : "No simulated viewer is watching.";
}

std::string Stage::start_join_storm() {
  const std::scoped_lock lock(mutex_);
  if (storm_) {
    return "The last storm's viewers have not left yet.";
  }
  if (std::ranges::any_of(relays_, [](Relay& relay) { return relay.process->wait({}).has_value(); })) {
    return "A relay is down. Try again once it is back.";
  }
  storm_.emplace(addresses_, kStorm);
  return fmt::format("{} viewers join within {} s, and leave after {} s.", kStorm.viewers,
                     kStorm.joining / 1s, kStorm.staying / 1s);
}

std::string Stage::kill_relay() {
  return end_relay(SIGKILL, kKilled);
}

std::string Stage::drain_relay() {
  return end_relay(SIGTERM, "hands its viewers over and stops");
}

std::string Stage::end_relay(int signal, std::string_view deed) {
  const std::scoped_lock lock(mutex_);
  return relays_[next_victim_++ % relays_.size()].end(signal, deed, kDownTime);
}

std::string Stage::kill_encoder() {
  const std::size_t leader = find_leader();
  const std::scoped_lock lock(mutex_);
  return encoders_[leader].end(SIGKILL, kKilled, encoders_down_time());
}

std::string Stage::kill_standby() {
  if (!has_standby()) return "There is no standby, since only one encoder can open this input.";
  const std::size_t leader = find_leader();
  const std::scoped_lock lock(mutex_);
  return encoders_[1 - leader].end(SIGKILL, kKilled, encoders_down_time());
}

}  // namespace holdfast::inline lab
