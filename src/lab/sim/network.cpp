#include "lab/sim/network.h"

#include <algorithm>

namespace holdfast::inline lab::sim {
namespace {

// The delay inside a site. Windows are this short only while relays of one site talk to each other, so the
// first packet of such a talk may be late by the rest of a long window. None is ever early.
constexpr Duration kShortWindow = 250us;
constexpr Duration kLongestWindow = 1ms;
constexpr Duration kShortWindowsLinger = 100ms;
constexpr unsigned kOrderBits = 40;

Duration longest_exact_window(const World& world) {
  Duration window = kLongestWindow;
  for (const ViewerPlan& viewer : world.viewers()) window = std::min(window, viewer.rtt / 2);
  return std::max(window, kShortWindow);
}

}  // namespace

void Station::post(Packet&& packet) {
  Network& network = shard_->network_;
  packet.order = next_order_++;
  if (packet.from.is_server() && packet.at < network.window_start_ + network.long_window_) {
    packet.at = std::max(packet.at, network.window_end_);
    network.short_windows_until_.store(network.window_end_ + kShortWindowsLinger, std::memory_order_relaxed);
  }
  const Network::Place place = network.place(packet.to);
  if (place.shard == shard_) {
    shard_->deliver(place.member, std::move(packet));
    return;
  }
  shard_->first_posted_ = std::min(shard_->first_posted_, packet.at);
  const std::scoped_lock lock(place.shard->mail_mutex_);
  place.shard->mail_[network.filling_].push_back(std::move(packet));
}

BodyCache& Station::bodies() {
  return shard_->bodies_;
}

TrueTime Station::calm_until() const {
  return shard_->network_.viewer_limit_;
}

void Shard::deliver(std::uint32_t member, Packet&& packet) {
  wake(member, packet.at);
  members_[member].station->inbox_.push(std::move(packet));
}

void Shard::wake(std::uint32_t member, TrueTime due) {
  wakes_[member] = std::min(wakes_[member], due + members_[member].lag);
  first_wake_ = std::min(first_wake_, wakes_[member]);
}

void Shard::run() {
  std::vector<Packet>& mail = mail_[1 - network_.filling_];
  if (!mail.empty()) {
    for (Packet& packet : mail) deliver(network_.place(packet.to).member, std::move(packet));
    mail.clear();
  }
  const TrueTime end = network_.window_end_;
  const bool settling = network_.settling_;
  first_posted_ = kForever;
  if (first_wake_ < end || settling) {
    for (std::uint32_t index = 0; index < wakes_.size(); ++index) {
      if (wakes_[index] >= end && !settling) continue;
      const Member& member = members_[index];
      member.station->run(
          std::max(end, std::min(network_.window_start_ + member.lead, network_.viewer_limit_)));
      wakes_[index] = member.station->next_due() + member.lag;
    }
    first_wake_ = std::ranges::min(wakes_);
  }
  network_.lower_next_work(std::min(first_wake_, first_posted_));
}

Network::Network(const World& world)
    : world_(world),
      long_window_(longest_exact_window(world)),
      places_(2 * world.lectures().size() + world.relays().size() + world.viewers().size()) {}

Network::Place& Network::place(Party party) {
  if (party.is_encoder()) return places_[party.index];
  const std::size_t after_encoders =
      party.is_server() ? world_.position(RelayId{party.index}) : world_.relays().size() + party.index;
  return places_[2 * world_.lectures().size() + after_encoders];
}

void Network::add(Shard& shard, std::unique_ptr<Station> station, const std::vector<Party>& parties,
                  Duration delay) {
  const auto member = static_cast<std::uint32_t>(shard.members_.size());
  for (const Party party : parties) place(party) = {&shard, member};
  station->shard_ = &shard;
  station->next_order_ = stations_++ << kOrderBits;
  shard.members_.push_back({std::move(station), delay, std::max(delay - long_window_, Duration{})});
  shard.wakes_.push_back(kForever);
  touch(parties.front());
}

void Network::start(unsigned threads) {
  pool_ = std::make_unique<ThreadPool>(threads, shards_.size(),
                                       [this](std::uint32_t shard) { shards_[shard].run(); });
}

void Network::touch(Party party) {
  const auto [shard, member] = place(party);
  shard->wake(member, shard->members_[member].station->next_due());
  next_work_ = window_end_;
}

void Network::advance(TrueTime stop, TrueTime viewer_limit) {
  window_start_ = std::min(next_work_.load(), stop);
  const bool is_short = window_start_ < short_windows_until_.load();
  window_end_ = std::min(window_start_ + (is_short ? kShortWindow : long_window_), stop);
  viewer_limit_ = viewer_limit;
  run_window();
}

void Network::settle() {
  viewer_limit_ = window_start_ = window_end_;
  settling_ = true;
  run_window();
  settling_ = false;
}

void Network::run_window() {
  filling_ = 1 - filling_;
  next_work_ = kForever;
  pool_->run_round();
}

void Network::lower_next_work(TrueTime at) {
  at = std::max(at, window_end_);
  TrueTime known = next_work_.load(std::memory_order_relaxed);
  while (at < known && !next_work_.compare_exchange_weak(known, at, std::memory_order_relaxed)) {
  }
}

}  // namespace holdfast::inline lab::sim
