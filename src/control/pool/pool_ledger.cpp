#include "control/pool/pool_ledger.h"

namespace holdfast::inline control {
namespace {

// In that of a standby. A host has one more for each leader that it offers.
constexpr std::uint32_t kLeadersMemory = 2;

}  // namespace

bool PoolLedger::Account::is_in_service() const {
  return !host->is_lost && !host->drains() && host->report.fault.empty();
}

std::uint32_t PoolLedger::Account::places() const {
  const HostOffer& offer = host->report.offer;
  return std::min(offer.ports, 65536U - offer.address.port) / kPortsOfAnEncoder;
}

PoolLedger::Peak PoolLedger::Account::peak(Hours hours) const {
  std::set<sys_seconds> starts{hours.from};
  for (const auto& [lecture, entry] : entries) {
    if (hours.has(entry.hours.from)) starts.insert(entry.hours.from);
  }
  Peak most;
  for (const sys_seconds start : starts) {
    Peak then;
    for (const auto& [lecture, entry] : entries) {
      if (!entry.hours.has(start)) continue;
      const bool leads = entry.leader == host->report.offer.id.number;
      then.shares += leads ? kLeaderShares : kStandbyShares;
      then.memory += leads ? kLeadersMemory : 1;
      if (leads) {
        most.leaders = std::max(most.leaders, ++then.leaders);
        continue;
      }
      const std::uint32_t together = ++then.standbys[entry.leader];
      most.standbys[entry.leader] = std::max(most.standbys[entry.leader], together);
      most.promoted = std::max(most.promoted, together);
    }
    most.shares = std::max(most.shares, then.shares);
    most.memory = std::max(most.memory, then.memory);
  }
  return most;
}

double PoolLedger::Account::fullness(std::uint32_t shares, std::uint32_t promoted) const {
  return (shares + (promoted * (kLeaderShares - kStandbyShares))) /
         std::max(0.5, static_cast<double>(host->report.offer.encoders) * kLeaderShares);
}

bool PoolLedger::Account::can_run(std::uint32_t shares, std::uint32_t memory) const {
  return is_in_service() && fullness(shares, 0) <= 1 && ports.size() < places() &&
         memory <= (kLeadersMemory + 1) * std::uint64_t{host->report.offer.encoders};
}

PoolLedger::PoolLedger(std::span<const PoolHost> hosts) {
  for (const PoolHost& host : hosts) {
    const HostId id = host.report.offer.id;
    if (id.kind != HostKind::kAgent || id.number == kNoAgent) continue;
    Account& account = accounts_[id.number];
    account.host = &host;
    for (const EncoderReport& encoder : host.report.encoders) account.ports.insert(encoder.port);
  }
}

void PoolLedger::book(LectureId lecture, const Entry& entry) {
  for (auto& [agent, account] : accounts_) {
    account.entries.erase(lecture);
    if (agent == entry.leader || agent == entry.standby) account.entries[lecture] = entry;
  }
}

void PoolLedger::keep_port(std::uint32_t agent, std::uint16_t port) {
  if (const auto found = accounts_.find(agent); found != accounts_.end()) found->second.ports.insert(port);
}

Address PoolLedger::take_port(std::uint32_t agent, std::uint64_t salt) {
  Account& account = accounts_.at(agent);
  for (;; ++salt) {
    Address address = account.host->report.offer.address;
    address.port = static_cast<std::uint16_t>(address.port + (salt % account.places() * kPortsOfAnEncoder));
    if (account.ports.insert(address.port).second) return address;
  }
}

std::uint32_t PoolLedger::best_for_leader(Hours hours) const {
  struct Choice {
    double overbooking;
    double leading;
    double fullness;
    std::uint32_t agent;

    auto operator<=>(const Choice&) const = default;
  };
  std::vector<Choice> choices;
  for (const auto& [agent, account] : accounts_) {
    const Peak peak = account.peak(hours);
    if (!account.can_run(peak.shares + kLeaderShares, peak.memory + kLeadersMemory)) continue;
    const double fullness = account.fullness(peak.shares + kLeaderShares, peak.promoted);
    choices.push_back(
        {std::max(fullness, 1.0), account.fullness((peak.leaders + 1) * kLeaderShares, 0), fullness, agent});
  }
  return choices.empty() ? kNoAgent : std::ranges::min(choices).agent;
}

std::uint32_t PoolLedger::best_for_standby(Hours hours, std::uint32_t leader) const {
  struct Choice {
    bool is_overbooked;
    // If all are, the roomiest is taken. Else the last room may be on the last leader's own host.
    std::int64_t tightness;
    bool shares_site;
    std::uint32_t promoted_together;
    double fullness;
    std::uint32_t agent;

    auto operator<=>(const Choice&) const = default;
  };
  std::vector<Choice> choices;
  for (const auto& [agent, account] : accounts_) {
    Peak peak = account.peak(hours);
    if (agent == leader || !account.can_run(peak.shares + kStandbyShares, peak.memory + 1)) continue;
    const std::uint32_t together = peak.standbys[leader] + 1;
    const double fullness = account.fullness(peak.shares + kStandbyShares, std::max(together, peak.promoted));
    const bool shares_site = account.host->report.offer.site == find(leader)->report.offer.site;
    const std::int64_t tightness =
        peak.shares - (std::int64_t{account.host->report.offer.encoders} * kLeaderShares);
    choices.push_back({fullness > 1, fullness > 1 ? tightness : 0, shares_site, together, fullness, agent});
  }
  return choices.empty() ? kNoAgent : std::ranges::min(choices).agent;
}

const PoolHost* PoolLedger::find(std::uint32_t agent) const {
  const auto found = accounts_.find(agent);
  return found == accounts_.end() ? nullptr : found->second.host;
}

std::size_t PoolLedger::hosts_in_service() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(accounts_, [](const auto& each) { return each.second.is_in_service(); }));
}

}  // namespace holdfast::inline control
