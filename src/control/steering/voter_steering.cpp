#include "control/steering/voter_steering.h"

#include "control/placement/placement.h"
#include "control/pool/pool_placement.h"

namespace holdfast::inline control {
namespace {

// Then no key can come of the former voters alone, since too few of them would consent to one.
bool have_former_voters_moved_on(const HeardHosts& hosts, const OpenLecture& lecture) {
  const wire::Voters& former = lecture.plan.former_voters;
  const auto count = [&](std::uint64_t HeardHost::* kept) {
    return std::ranges::count_if(former, [&](RelayId voter) {
      return heard_of(hosts, host_of(voter)).*kept >= lecture.voters_named_at;
    });
  };
  return count(&HeardHost::kept_past_a_key) == std::ssize(former) ||
         2 * count(&HeardHost::kept_past_trust) > std::ssize(former);
}

// Then nobody is left to ask for such a key, however many of the former voters are lost.
bool have_encoders_moved_on(const HeardHosts& hosts, const OpenLecture& lecture) {
  const auto has_moved_on = [&](std::uint32_t agent) {
    if (agent == kNoAgent) return true;
    const HostReport& report = heard_of(hosts, {HostKind::kAgent, agent}).report;
    const auto is_behind = [&](const EncoderReport& encoder) {
      return encoder.lecture == lecture.plan.id && encoder.revision < lecture.voters_named_at;
    };
    return report.kept >= lecture.voters_named_at &&
           std::ranges::count(report.encoders, lecture.plan.id, &EncoderReport::lecture) > 0 &&
           std::ranges::none_of(report.encoders, is_behind);
  };
  return !lecture.agents.empty() && lecture.former_agents.empty() &&
         std::ranges::all_of(lecture.agents, has_moved_on);
}

// An encoder that is restored to a plan with no other encoder believes its voters if they all agree.
bool would_an_old_disk_be_told(const HeardHosts& hosts, const OpenLecture& lecture) {
  return lecture.unpaired_round == 0 || lecture.unpaired_round == lecture.plan.voter_round ||
         std::ranges::any_of(lecture.plan.former_voters, [&](RelayId voter) {
           return heard_of(hosts, host_of(voter)).report.kept >= lecture.voters_named_at;
         });
}

// The last such key is old, too.
bool are_former_voters_unasked(const HeardHosts& hosts, const OpenLecture& lecture) {
  return lecture.voters_known_at != 0 && std::ranges::any_of(lecture.plan.voters, [&](RelayId voter) {
           return heard_of(hosts, host_of(voter)).kept_past_a_key >= lecture.voters_known_at;
         });
}

bool is_change_due(const HeardHosts& hosts, const wire::Voters& wanted, const LecturePlan& plan) {
  // Two voters are no better than three of which one is down, and may come back.
  const bool has_enough = wanted.size() >= kFewestRelaysOfALecture;
  const auto is_lost = [&](RelayId voter) { return heard_of(hosts, host_of(voter)).is_lost(); };
  // But any are better than those of which too few are left to consent to a key.
  const bool lacks_majority = 2 * std::ranges::count_if(plan.voters, is_lost) >= std::ssize(plan.voters);
  const auto is_replaced = [&](RelayId voter) {
    return heard_of(hosts, host_of(voter)).is_retired || ((has_enough || lacks_majority) && is_lost(voter));
  };
  // One that has not heard of the lecture may never, if control stops.
  const auto is_ready = [&](RelayId voter) {
    return std::ranges::count(plan.relays, voter, &PlannedRelay::id) > 0 &&
           heard_of(hosts, host_of(voter)).report.revision >= plan.revision;
  };
  return (std::ranges::any_of(plan.voters, is_replaced) ||
          (has_enough && plan.voters.size() < kFewestRelaysOfALecture)) &&
         std::ranges::all_of(wanted, is_ready);
}

}  // namespace

// Any two keys must share a vote. So between two sets of voters comes a round that needs most of both.
void steer_voters(std::uint64_t revision, const HeardHosts& hosts, wire::Voters wanted,
                  OpenLecture& lecture) {
  LecturePlan& plan = lecture.plan;
  const bool is_changing = !plan.former_voters.empty();
  if (!wanted.empty() && (plan.voters.empty() || is_change_due(hosts, wanted, plan))) {
    if (!is_changing) plan.former_voters = plan.voters;
    std::ranges::sort(wanted);
    plan.voters = std::move(wanted);
    lecture.voters_named_at = revision;
    lecture.voters_known_at = 0;
    ++plan.voter_round;
  } else if (is_changing &&
             (have_former_voters_moved_on(hosts, lecture) || are_former_voters_unasked(hosts, lecture))) {
    plan.former_voters.clear();
    lecture.unpaired_round = 0;
    ++plan.voter_round;
  } else if (is_changing && lecture.voters_known_at == 0 && have_encoders_moved_on(hosts, lecture) &&
             would_an_old_disk_be_told(hosts, lecture)) {
    lecture.voters_known_at = revision;
  }
}

void note_agents(const HeardHosts& hosts, const OpenLecture& before, OpenLecture& lecture) {
  std::set<std::uint32_t> former(before.agents.begin(), before.agents.end());
  for (const std::uint32_t agent : before.former_agents) {
    const HostReport& report = heard_of(hosts, {HostKind::kAgent, agent}).report;
    if (report.kept < before.plan.revision ||
        std::ranges::count(report.encoders, before.plan.id, &EncoderReport::lecture) > 0)
      former.insert(agent);
  }
  for (const std::uint32_t agent : lecture.agents) former.erase(agent);
  former.erase(kNoAgent);
  lecture.former_agents.assign(former.begin(), former.end());

  const LecturePlan& plan = lecture.plan;
  const bool is_unpaired = std::ssize(lecture.agents) - std::ranges::count(lecture.agents, kNoAgent) == 1;
  if (lecture.unpaired_round == 0 && is_unpaired && plan.voters.size() + plan.former_voters.size() > 1)
    lecture.unpaired_round = plan.voter_round;
}

}  // namespace holdfast::inline control
