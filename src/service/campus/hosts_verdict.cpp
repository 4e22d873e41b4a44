#include <fmt/format.h>

#include <algorithm>

#include "service/campus/campus_verdict.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

using enum Level;
using Role = RosterHost::Role;

constexpr Duration kWrongClock = 30s;

// What the lectures say of one host.
struct Hearsay {
  std::uint32_t lectures = 0;
  std::uint32_t complaints = 0;
  const LectureSummary::AilingRelay* worst = nullptr;
  std::string_view teller;  // of the worst
};

std::map<std::pair<Role, std::uint32_t>, Hearsay> gather(const std::vector<LectureVerdict>& lectures) {
  std::map<std::pair<Role, std::uint32_t>, Hearsay> all;
  for (const LectureVerdict& verdict : lectures) {
    for (const std::uint32_t relay : verdict.lecture->relays) ++all[{Role::kRelay, relay}].lectures;
    for (const RosterEncoder& encoder : verdict.lecture->encoders)
      ++all[{Role::kAgent, encoder.agent}].lectures;
    for (const std::uint32_t recorder : verdict.lecture->recorders.value_or(std::vector<std::uint32_t>()))
      ++all[{Role::kRecorder, recorder}].lectures;
    if (verdict.state != LectureVerdict::State::kLive || verdict.summary == nullptr) continue;
    for (const LectureSummary::AilingRelay& relay : verdict.summary->ailing_relays) {
      if (relay.finding.area != "relays") continue;
      Hearsay& said = all[{Role::kRelay, relay.id}];
      ++said.complaints;
      if (said.worst != nullptr && said.worst->finding.level >= relay.finding.level) continue;
      said.worst = &relay;
      said.teller = verdict.lecture->stream;
    }
  }
  return all;
}

HostVerdict ailing(std::string state, Level level, std::string text) {
  return {.state = std::move(state), .level = level, .text = std::move(text), .is_ailing = true};
}

HostVerdict judge_absent(const CampusWatch& watch, const RosterHost& host) {
  if (host.is_retired) return {.state = "retired"};
  if (!watch.has_waited_for(host)) return ailing("awaited", kUnknown, "");
  const std::string way_out =
      host.role == Role::kControl
          ? ""
          : fmt::format(" If that is for good, run `holdfast host retire {}`.", name_of(host));
  if (!host.silence)
    return ailing("unheard", kWarning, "Not heard since this control host started." + way_out);
  return host.is_draining
             ? ailing("stopped", kWarning,
                      fmt::format("It stopped {} ago.{}", in_words(*host.silence), way_out))
             : ailing("down", kWarning, fmt::format("Not heard for {}.", in_words(*host.silence)));
}

HostVerdict judge_present(const CampusWatch& watch, const RosterHost& host, const Hearsay& said) {
  if (host.is_retired && host.presenters > 0) return {.state = "retired"};
  if (host.is_retired && host.lone_recordings > 0) {
    return {.state = "retired",
            .text = fmt::format("It has the only copy of {}.", count_of(host.lone_recordings, "recording"))};
  }
  if (host.is_retired && host.role == Role::kRecorder && !host.has_handed_over && said.lectures == 0)
    return {.state = "retired", .text = "It may have the only copy of some recordings."};
  if (host.is_retired) {
    return {.state = "retired",
            .text = said.lectures == 0 && host.viewers == 0 ? "It can be stopped."
                                                            : "Its lectures are moving away."};
  }
  if (host.is_draining) return ailing("draining", kGood, "");
  if (!host.fault.empty()) return ailing("failing", kBad, host.fault);
  if (host.revision == 0 && host.role != Role::kControl)
    return ailing("awaited", kUnknown, "It has no plan yet.");
  if (said.worst != nullptr) {
    return ailing(said.worst->state, said.worst->finding.level,
                  fmt::format("In {}{}: {}", said.teller,
                              said.complaints > 1 ? fmt::format(" and {} more", said.complaints - 1) : "",
                              said.worst->finding.text));
  }
  if (host.is_overloaded) return ailing("overloaded", kWarning, "It lacks CPU, so frames are left out.");
  if (host.strain != 0) {
    const HostLimitTerms terms = terms_of_strain(host.strain);
    return {.state = std::string(terms.state()),
            .level = kWarning,
            .text = std::string(terms.text),
            .is_ailing = !terms.only_wastes};
  }
  // An agent's encoders outlive it.
  if (const Duration since = watch.now() - std::max(watch.crashed_at(host), watch.now() - kFaultMemory);
      since < kFaultMemory && host.role == Role::kRelay) {
    return {.state = "restarted",
            .level = kWarning,
            .text = fmt::format("With no drain, {} ago.", in_words(since))};
  }
  if (host.clock_error > kWrongClock) {
    return {.state = "mistimed",
            .level = kWarning,
            .text = fmt::format("Its clock and control's differ by {}.", in_words(host.clock_error))};
  }
  if (host.booked > host.capacity)
    return {.state = "overbooked", .level = kWarning, .text = "Its lectures have booked more than it has."};
  return {.state = "good"};
}

}  // namespace

std::string name_of(const RosterHost& host) {
  return fmt::format("{}-{}", kRoleNames.at(raw(host.role)), host.id);
}

std::vector<HostVerdict> judge_hosts(const CampusWatch& watch, const std::vector<LectureVerdict>& lectures) {
  auto hearsay = gather(lectures);
  std::vector<HostVerdict> verdicts;
  for (const RosterHost& host : watch.roster().hosts) {
    const Hearsay& said = hearsay[{host.role, host.id}];
    const bool is_present = host.silence && *host.silence < kNewsLasts;
    HostVerdict& verdict =
        verdicts.emplace_back(is_present ? judge_present(watch, host, said) : judge_absent(watch, host));
    if (is_present && host.presenters > 0) {
      verdict.text +=
          (verdict.text.empty() ? "" : " ") + count_of(host.presenters, "presenter") + " on the line.";
    }
    verdict.host = &host;
    verdict.is_present = is_present;
    verdict.lectures = said.lectures;
  }
  std::ranges::stable_sort(verdicts, std::greater{}, [](const HostVerdict& each) {
    return std::tuple(each.is_ailing && each.level >= kWarning, each.level, each.state != "good");
  });
  return verdicts;
}

}  // namespace holdfast::inline service
