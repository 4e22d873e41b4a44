#include "control/steering/record_switches.h"

#include <algorithm>
#include <utility>

#include "control/pool/pool_placement.h"

namespace holdfast::inline control {
namespace {

bool runs_a_stale_encoder(const HeardHosts& hosts, const HeardHost& agent, const OpenLecture& lecture) {
  return std::ranges::any_of(agent.report.encoders, [&](const EncoderReport& each) {
    return each.lecture == lecture.booking.id && each.revision != 0 &&
           each.revision < lecture.switching_since && !is_unseated(hosts, each);
  });
}

// Beyond a split, the encoder of a silent host may still lead some relays.
bool can_a_former_encoder_lead(const HeardHosts& hosts, const OpenLecture& lecture) {
  return std::ranges::count(lecture.agents, kNoAgent) > 0 || std::ranges::any_of(hosts, [](const auto& each) {
           return each.first.kind == HostKind::kRelay && each.second.is_lost() && !each.second.is_retired;
         });
}

}  // namespace

bool is_unseated(const HeardHosts& hosts, const EncoderReport& old) {
  const auto has_its_slot = [&](const EncoderReport& each) {
    return each.lecture == old.lecture && each.slot == old.slot && each.generation > old.generation &&
           each.holds_slot;
  };
  return std::ranges::any_of(hosts, [&](const auto& host) {
    return std::ranges::any_of(host.second.report.encoders, has_its_slot);
  });
}

void note_switches(const Bulletin& last, Bulletin& next) {
  for (auto& [id, lecture] : next.lectures) {
    const Take take = lecture.booking.record ? lecture.current_take() : Take{};
    const bool is_new = std::exchange(lecture.take, take) != take;
    const auto before = last.lectures.find(id);
    if (before == last.lectures.end() || (!is_new && before->second.booking.record == lecture.booking.record))
      continue;
    // An agent tells its encoder only of a new plan.
    lecture.switching_since = lecture.plan.revision = last.revision + 1;
  }
}

std::optional<HostId> who_lacks_the_switch(const HeardHosts& hosts, const OpenLecture& lecture) {
  const bool is_off = !lecture.booking.record;
  for (const auto* agents : {&lecture.agents, &lecture.former_agents}) {
    for (const std::uint32_t number : *agents) {
      const HostId id{HostKind::kAgent, number};
      const HeardHost& agent = heard_of(hosts, id);
      // An encoder that misses the beginning of a take gives nothing away, and the other one tells it.
      if (number == kNoAgent || (agent.is_lost() && (!is_off || agent.is_retired))) continue;
      // After a restart it goes by its disk.
      const bool may_go_back =
          is_off && agent.report.kept < lecture.switching_since &&
          (agents == &lecture.agents || !agent.is_lost() || can_a_former_encoder_lead(hosts, lecture));
      if (may_go_back || runs_a_stale_encoder(hosts, agent, lecture)) return id;
    }
  }
  return std::nullopt;
}

void confirm_switches(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures) {
  for (auto& [id, lecture] : lectures) {
    if (lecture.switching_since != 0 && !who_lacks_the_switch(hosts, lecture)) lecture.switching_since = 0;
  }
}

}  // namespace holdfast::inline control
