#include "lab/check/turnout.h"

namespace holdfast::inline lab::check {

void Turnout::merge(const Turnout& other) {
  occupancy.merge(other.occupancy);
  for (const auto& [link, tally] : other.links) links[link].merge(tally);
  for (const auto count :
       {&ViewerCounts::asked, &ViewerCounts::admitted, &ViewerCounts::refused, &ViewerCounts::unrecorded}) {
    counts.*count += other.counts.*count;
  }
  for (std::size_t index = 0; index < served.size(); ++index) served[index] += other.served[index];
}

Figures Turnout::figures() const {
  Tally all;
  for (const auto& [link, tally] : links) all.merge(tally);
  return all.figures();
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
  for (const auto& [link, tally] : links) report.links[link] = tally.figures();
  report.viewers = counts;
  report.all = figures();
}

}  // namespace holdfast::inline lab::check
