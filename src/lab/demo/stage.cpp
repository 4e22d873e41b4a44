#include "lab/demo/stage.h"

#include <fmt/core.h>

#include <csignal>

#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr int kAddedLossPercent = 10;
constexpr auto kLossTime = 20s;
constexpr auto kStallTime = 8s;
constexpr AudiencePlan kStorm{.viewers = 100, .taken_ids = kMaxDemoViewers, .joining = 2s, .staying = 20s};

}  // namespace

Stage::Stage(const DemoOptions& options) {
  std::vector<ListedRelay> listed;
  while (listed.size() < options.relays) listed.push_back(open_front(listed.empty() ? options.port : 0));
  const bool is_built_in = options.input.empty() || options.input == kDemoInput;
  studio_ = is_built_in ? make_campus_studio(options, page_address()) : make_lone_studio(options, listed);
  for (const ListedRelay& relay : listed) {
    relays_.emplace_back(
        fmt::format("Relay {}", relay.id),
        studio_->enlist({.arguments = {"relay", fmt::format("--id={}", relay.id), "--log-level=error",
                                       "--site=" + relay.site, "--egress-mbps=10000", "--threads=1",
                                       "--listen=" + loopback(fronts_[relay.id - 1].own_port),
                                       "--advertise=" + relay.advertise}}));
  }
  for (DemoServer& relay : relays_) relay.await_start();
  lectures_ = studio_->open();
  for (const DemoLecture& lecture : lectures_) {
    regulars_.try_emplace(lecture.stream, addresses_, lecture.ticket,
                          AudiencePlan{.viewers = lecture.viewers, .joining = 4s});
  }
}

ListedRelay Stage::open_front(std::uint16_t public_port) {
  Front& front = fronts_.emplace_back();
  front.link.emplace(loopback_address(public_port != 0 ? public_port : front.public_port.port()),
                     loopback_address(front.own_port.port()), plain_link(10, 0, 10000, 1500), fronts_.size());
  return {static_cast<std::uint32_t>(fronts_.size()), "demo",
          addresses_.emplace_back(format_address(front.link->address()))};
}

void Stage::tend() {
  const std::scoped_lock lock(mutex_);
  const Instant now = monotonic_now();
  studio_->tend(now);
  for (DemoServer& relay : relays_) relay.tend(now);
  for (Front& front : fronts_) {
    if (now < lossy_until_ && random_.below(100) < kAddedLossPercent)
      front.link->command(fmt::format("outage {}", kTick.count()));
  }
  if (storm_ && storm_->has_left()) {
    storm_.reset();
  }
}

std::string Stage::add_loss(const std::string& /*stream*/) {
  const std::scoped_lock lock(mutex_);
  lossy_until_ = monotonic_now() + kLossTime;
  return fmt::format("For {} s every viewer, your browser too, loses {}% more of its packets.",
                     kLossTime.count(), kAddedLossPercent);
}

std::string Stage::stall_viewer(const std::string& stream) {
  const std::scoped_lock lock(mutex_);
  return regulars_.at(stream).stall_one(kStallTime)
             ? fmt::format(
                   "One viewer's computer hangs, and runs no code for {} s. The chart \"Viewers behind\" "
                   "shows it fall behind and catch up. Nobody else waits for it.",
                   kStallTime.count())
             : "No simulated viewer is watching.";
}

std::string Stage::start_join_storm(const std::string& stream) {
  const std::scoped_lock lock(mutex_);
  if (storm_) {
    return "The last storm's viewers have not left yet.";
  }
  if (std::ranges::any_of(relays_, &DemoServer::is_down)) {
    return "A relay is down. Try again once it is back.";
  }
  storm_.emplace(addresses_, std::ranges::find(lectures_, stream, &DemoLecture::stream)->ticket, kStorm);
  return fmt::format("{} viewers join within {} s, and leave after {} s.", kStorm.viewers,
                     kStorm.joining / 1s, kStorm.staying / 1s);
}

std::string Stage::kill_relay(const std::string& /*stream*/) {
  return end_relay(SIGKILL, kKilled);
}

std::string Stage::drain_relay(const std::string& /*stream*/) {
  return end_relay(SIGTERM, "hands its viewers over and stops");
}

std::string Stage::end_relay(int signal, std::string_view deed) {
  const std::scoped_lock lock(mutex_);
  return relays_[next_victim_++ % relays_.size()].end(signal, deed);
}

std::string Stage::kill_encoder(const std::string& stream) {
  const std::scoped_lock lock(mutex_);
  return studio_->kill_encoder(stream, true);
}

std::string Stage::kill_standby(const std::string& stream) {
  const std::scoped_lock lock(mutex_);
  return studio_->kill_encoder(stream, false);
}

}  // namespace holdfast::inline lab
