#pragma once

#include "lab/scenario/field.h"

// What the readers of a scenario's sections share. The limits are listed in README.md.
namespace holdfast::inline lab {

inline constexpr std::size_t kMaxScenarioBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxListEntries = 1000;
inline constexpr std::size_t kMaxCohorts = 10'000;
inline constexpr std::uint32_t kMaxScenarioViewers = 1'000'000;
inline constexpr std::uint32_t kMaxScenarioRelays = 10'000;
inline constexpr double kMaxRelayThreads = 64;
inline constexpr double kLatestFirstFrame = 1'000'000;
inline constexpr double kMaxOccurrences = 100'000;

inline constexpr Field::Bounds kSeconds{0, 86'400};
inline constexpr Field::Bounds kPeriodSeconds{0.001, 86'400};
inline constexpr Field::Bounds kMilliseconds{0, 86'400'000};
inline constexpr Field::Bounds kMbps{0.001, 1'000'000};
inline constexpr Field::Bounds kStreamMbps{0.1, 1000};
inline constexpr Field::Bounds kPercent{0, 100};
inline constexpr Field::Bounds kViewerCount{0, kMaxScenarioViewers};
inline constexpr Field::Bounds kRelayIds{0, 999'999};

RelaySpan read_relay_span(const Field& field);
// Refuses `field` if a relay of the span is at no site.
void require_relays(const Field& field, RelaySpan span, const Scenario& scenario);
// The `lecture` of a cohort or an encoder, which is given exactly if the scenario has lectures.
std::uint32_t read_lecture_of(const Field& owner, const Scenario& scenario);
Effect read_effect(const Field& field);

EncoderLinkSpec read_encoder_link(const Field& field);
HostsSpec read_hosts(const Field& field);
LinkSpec read_link(const Field& field, std::string name);
// `scenario` already has its sites and cohorts.
FaultSpec read_event(const Field& field, const Scenario& scenario);
// What the operator left to the system. `scenario` already has its sites, lectures and cohorts.
void choose_rates(Scenario& scenario);

// The position of the entry whose name `field` holds.
template <typename Named>
std::uint32_t read_reference(const Field& field, const std::vector<Named>& entries) {
  std::vector<std::string_view> names;
  names.reserve(entries.size());
  for (const Named& entry : entries) names.emplace_back(entry.name);
  return static_cast<std::uint32_t>(field.choice(names));
}

}  // namespace holdfast::inline lab
