#include "lab/check/turnout.h"

namespace holdfast::inline lab::check {
namespace {

void add_to(Turnout::ByLink& links, const Turnout::ByLink& more) {
  for (const auto& [link, tally] : more) links[link].merge(tally);
}

Figures sum_of(const Turnout::ByLink& links, const Turnout::ByLink& more = {}) {
  Tally all;
  for (const auto* each : {&links, &more}) {
    for (const auto& [link, tally] : *each) all.merge(tally);
  }
  return all.figures();
}

}  // namespace

void Turnout::merge(const Turnout& other) {
  occupancy.merge(other.occupancy);
  add_to(in_real_time, other.in_real_time);
  add_to(others, other.others);
  has_modelled |= other.has_modelled;
  for (const auto count :
       {&ViewerCounts::asked, &ViewerCounts::admitted, &ViewerCounts::refused, &ViewerCounts::unrecorded}) {
    counts.*count += other.counts.*count;
  }
  for (std::size_t index = 0; index < served.size(); ++index) served[index] += other.served[index];
}

Figures Turnout::figures() const {
  return sum_of(in_real_time, others);
}

void Turnout::conclude(const World& world, Findings& findings, Report& report) const {
  occupancy.judge(world, findings);
  if (world.is_described()) {
    if (world.start->refusals_required && counts.refused == 0) {
      findings.add(Rule::kRefusals, world.run.until,
                   "nobody was refused, and the scenario requires refusals");
    }
    for (const std::string& link : world.start->links) report.links[link] = Tally().figures();
  }
  for (std::size_t index = 0; index < served.size(); ++index) {
    if (const AdmissionFloor& floor = world.start->min_admitted[index]; served[index] < floor.count) {
      findings.add(Rule::kMinAdmitted, std::min(floor.at, world.run.until),
                   "{} viewers were being served, not {}", served[index], floor.count);
    }
  }
  ByLink links = in_real_time;
  add_to(links, others);
  for (const auto& [link, tally] : links) report.links[link] = tally.figures();
  if (has_modelled) {
    report.real_time = {.all = sum_of(in_real_time)};
    for (const auto& [link, tally] : in_real_time) report.real_time->links[link] = tally.figures();
  }
  report.viewers = counts;
  report.all = figures();
}

}  // namespace holdfast::inline lab::check
