#include "demo/stage.h"

#include <fmt/core.h>

#include <csignal>

#include "net/addresses.h"

namespace holdfast {
namespace {

constexpr Duration kStartTime = 30s;
constexpr auto kTick = 10ms;
constexpr int kAddedLossPercent = 10;
constexpr auto kLossTime = 20s;
constexpr auto kStallTime = 4s;
constexpr auto kDownTime = 5s;
constexpr AudiencePlan kStorm{.viewers = 100, .taken_ids = kMaxDemoViewers, .joining = 2s, .staying = 20s};

}  // namespace

Stage::Stage(const DemoOptions& options, std::uint16_t encoder_port, const std::string& fleet_secret) {
  for (std::uint32_t index = 0; index < options.relays; ++index) {
    start_relay(index == 0 ? options.port : 0, encoder_port, fleet_secret);
  }
  regulars_.emplace(addresses_, AudiencePlan{.viewers = options.viewers, .joining = 4s});
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      tend();
      std::this_thread::sleep_for(kTick);
    }
  });
}

void Stage::start_relay(std::uint16_t public_port, std::uint16_t encoder_port,
                        const std::string& fleet_secret) {
  Relay& relay = relays_.emplace_back();
  const Address own = loopback_address(relay.own_port.port());
  relay.link.emplace(loopback_address(public_port != 0 ? public_port : relay.public_port.port()), own,
                     plain_link(10, 0, 10000, 1500), relays_.size());
  addresses_.push_back(format_address(relay.link->address()));
  relay.launch = {
      .program = this_program(),
      .arguments = {"relay", fmt::format("--id={}", relays_.size()), "--site=demo", "--egress-mbps=10000",
                    "--log-level=error", "--encoder=" + format_address(loopback_address(encoder_port)),
                    "--listen=" + format_address(own), "--advertise=" + addresses_.back()},
      .environment = {"HOLDFAST_FLEET_SECRET=" + fleet_secret}};
  if (!relay.process.emplace(relay.launch).read_line(kStartTime)) {
    throw std::runtime_error(fmt::format("relay {} did not start", relays_.size()));
  }
}

void Stage::tend() {
  const std::scoped_lock lock(mutex_);
  const Instant now = monotonic_now();
  for (Relay& relay : relays_) {
    if (now < lossy_until_ && random_.below(100) < kAddedLossPercent) {
      relay.link->command(fmt::format("outage {}", kTick.count()));
    }
    if (now >= relay.restart_at) {
      relay.restart_at = kNever;
      relay.process.emplace(relay.launch);
    } else if (relay.restart_at == kNever && relay.process->wait({})) {
      relay.restart_at = now + kDownTime;
    }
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
  return end_relay(SIGKILL, "is killed with no warning");
}

std::string Stage::drain_relay() {
  return end_relay(SIGTERM, "hands its viewers over and stops");
}

std::string Stage::end_relay(int signal, std::string_view deed) {
  const std::scoped_lock lock(mutex_);
  const std::size_t index = next_victim_++ % relays_.size();
  if (relays_[index].restart_at != kNever) {
    return fmt::format("Relay {} is down already.", index + 1);
  }
  relays_[index].process->signal(signal);
  return fmt::format("Relay {} {}. It starts again {} s later.", index + 1, deed, kDownTime.count());
}

}  // namespace holdfast
