#include "control/pool/pool_placement.h"

#include <numeric>
#include <utility>

#include "control/pool/pool_ledger.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

// One lecture's two slots, while they are placed. It keeps the ledger in step with them.
class Slots {
 public:
  Slots(sys_seconds now, PoolLedger& ledger, OpenLecture& lecture)
      : ledger_(&ledger), lecture_(&lecture), is_new_(lecture.plan.encoders.empty()) {
    hours_.from = std::max(now, lecture.booking.from);
    hours_.until = std::max(hours_.from + 1s, lecture.booking.until);
    set_count(2);
    for (const std::size_t slot : {0, 1}) ledger.keep_port(agent(slot), planned(slot).address.port);
    const auto claim = [&](std::size_t slot) {
      return std::tuple(runs(slot), !drains(slot), word(slot).leads);
    };
    leader_ = claim(1) > claim(0) ? 1 : 0;
    book();
  }

  [[nodiscard]] Hours hours() const { return hours_; }
  [[nodiscard]] bool is_placed() const { return !is_new_ || runs(leader_); }

  // Nothing can tell such an encoder to stop, and relays leave it only for a successor. So with no other
  // host, that shares one with the other encoder until it holds the slot.
  void unseat_old_inputs() {
    if (agent(0) == agent(1) && word(0).holds_slot && word(1).holds_slot) vacate_standby();
    for (const std::size_t slot : {0, 1}) {
      const PoolHost* host = ledger_->find(agent(slot));
      const std::uint64_t known = word(slot).revision;
      const bool is_deaf = host != nullptr && (host->is_lost || (host->takes_no_plan && known != 0));
      if (is_deaf && known < lecture_->input_changed_at && runs(1 - slot) &&
          word(1 - slot).revision >= lecture_->input_changed_at)
        move(slot, agent(1 - slot));
    }
  }

  void find_leader() {
    if (runs(leader_) || !move(leader_, ledger_->best_for_leader(hours_))) return;
    // That may be the host on which the other has failed.
    if (agent(standby()) == agent(leader_)) vacate_standby();
  }

  void find_standby() {
    if (runs(leader_) && !runs(standby())) move_standby();
  }

  // An encoder on a draining host counts as the standby, unless both are. Two that run never move at once.
  void leave_draining_host() {
    const EncoderReport other = word(leader_);
    const bool awaits_its_hour = word(standby()) != EncoderReport{} && !word(standby()).is_wanted;
    if (!drains(standby()) || !(other.holds_slot || awaits_its_hour) || move_standby()) return;
    const bool can_do_as_well =
        !word(standby()).has_source || (other.has_source && (other.leads || other.is_ready));
    if (!drains(leader_) && can_do_as_well) vacate_standby();
  }

  // Gives what it lacks, if anything.
  std::optional<std::string> finish() {
    std::optional<std::string> shortfall;
    if (!runs(leader_)) {
      shortfall = ledger_->hosts_in_service() > 0 ? "it has no encoder, since the pool is full"
                                                  : "it has no encoder, since no agent is in service";
    } else if (!runs(standby())) {
      shortfall = ledger_->hosts_in_service() > 1 ? "it has no standby, since the pool is full"
                                                  : "it has no standby, since no second agent is in service";
    }
    if (!is_placed()) set_count(0);
    return shortfall;
  }

 private:
  [[nodiscard]] std::size_t standby() const { return 1 - leader_; }
  [[nodiscard]] std::uint32_t agent(std::size_t slot) const { return lecture_->agents[slot]; }
  [[nodiscard]] const EncoderSlot& planned(std::size_t slot) const { return lecture_->plan.encoders[slot]; }

  // All false until its agent has told of it.
  [[nodiscard]] EncoderReport word(std::size_t slot) const {
    const PoolHost* host = ledger_->find(agent(slot));
    if (host == nullptr) return {};
    for (const EncoderReport& each : host->report.encoders) {
      if (each.lecture == lecture_->plan.id && each.slot == slot &&
          each.generation == planned(slot).generation)
        return each;
    }
    return {};
  }

  // Or it will, at its hour. On a host with a fault, only one that has started counts.
  [[nodiscard]] bool runs(std::size_t slot) const {
    const PoolHost* host = ledger_->find(agent(slot));
    if (host == nullptr || host->is_lost) return false;
    const EncoderReport said = word(slot);
    return !said.has_failed && (host->report.fault.empty() || said.revision != 0);
  }

  [[nodiscard]] bool drains(std::size_t slot) const {
    return runs(slot) && ledger_->find(agent(slot))->drains();
  }

  void set_count(std::size_t slots) {
    lecture_->plan.encoders.resize(slots);
    lecture_->agents.resize(slots);
    lecture_->replaced.resize(slots);
  }

  void book() {
    const auto host = [&](std::size_t slot) { return runs(slot) ? agent(slot) : kNoAgent; };
    ledger_->book(lecture_->plan.id, {hours_, host(leader_), host(standby())});
  }

  void set(std::size_t slot, std::uint32_t agent, const EncoderSlot& next) {
    lecture_->agents[slot] = agent;
    lecture_->replaced[slot] = planned(slot).address;
    lecture_->plan.encoders[slot] = next;
    book();
  }

  void vacate_standby() { set(standby(), kNoAgent, {.generation = planned(standby()).generation}); }
  bool move_standby() { return move(standby(), ledger_->best_for_standby(hours_, agent(leader_))); }

  // With nowhere to go it stays, since a lost host may come back.
  bool move(std::size_t slot, std::uint32_t agent) {
    if (agent == kNoAgent) return false;
    const LectureId id = lecture_->plan.id;
    const std::uint32_t generation = is_new_ ? 0 : planned(slot).generation + 1;
    const std::uint64_t salt = (raw(id) >> kLectureNumberBits) + number_of(id) + generation;
    set(slot, agent, {ledger_->take_port(agent, salt), generation});
    return true;
  }

  PoolLedger* ledger_;
  OpenLecture* lecture_;
  bool is_new_;
  Hours hours_;
  std::size_t leader_ = 0;  // the slot that leads, or soon will
};

}  // namespace

std::map<LectureId, std::string> place_encoders(sys_seconds now, std::span<const PoolHost> hosts,
                                                std::map<LectureId, OpenLecture>& lectures) {
  PoolLedger ledger(hosts);
  std::vector<std::pair<LectureId, Slots>> all;
  for (auto& [id, lecture] : lectures) all.emplace_back(id, Slots(now, ledger, lecture));
  std::ranges::stable_sort(all, {}, [](const auto& each) { return each.second.hours().from; });

  // Where room is short, any lecture's only encoder comes before another's second.
  for (auto& [id, slots] : all) {
    if (slots.is_placed()) slots.find_leader();
  }
  const std::size_t that_fit = lectures_that_fit(hosts);
  for (auto& [id, slots] : all) {
    if (slots.is_placed()) continue;
    const auto is_on_then = [start = slots.hours().from](const auto& other) {
      return other.second.is_placed() && other.second.hours().has(start);
    };
    if (std::cmp_less(std::ranges::count_if(all, is_on_then), that_fit)) slots.find_leader();
  }
  for (auto& [id, slots] : all) slots.find_standby();
  for (auto& [id, slots] : all) slots.leave_draining_host();
  for (auto& [id, slots] : all) slots.unseat_old_inputs();

  std::map<LectureId, std::string> shortfalls;
  for (auto& [id, slots] : all) {
    if (const std::optional<std::string> shortfall = slots.finish()) shortfalls[id] = *shortfall;
  }
  return shortfalls;
}

std::size_t lectures_that_fit(std::span<const PoolHost> hosts) {
  std::vector<std::size_t> leaders;
  for (const PoolHost& host : hosts) {
    // It needs ports for as many standbys, and for the next hour's lectures.
    const HostOffer& offer = host.report.offer;
    if (offer.encoders > 0) leaders.push_back(std::min(offer.encoders, offer.ports / kPortsOfAnEncoder / 4));
  }
  if (leaders.empty()) return 0;
  std::ranges::sort(leaders, std::greater{});
  if (leaders.size() == 1) return leaders.front();
  const std::size_t on_two_hosts = leaders[1];
  constexpr std::size_t kPairShares = kLeaderShares + kStandbyShares;
  const std::size_t shares = kLeaderShares * std::reduce(leaders.begin(), leaders.end());
  // Leaders come whole, so most hosts are left with room for only a part of one.
  const std::size_t reserve = (kLeaderShares * (leaders.front() + leaders.size() - 1)) - (kLeaderShares / 2);
  return std::max(on_two_hosts, (shares - std::min(reserve, shares)) / kPairShares);
}

}  // namespace holdfast::inline control
