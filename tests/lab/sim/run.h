#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <sstream>

#include "kits/known_kit/known_issue.h"
#include "kits/lab_kit/small_scenario.h"
#include "lab/check/check.h"
#include "lab/search/search.h"
#include "lab/sim/simulation.h"
#include "service/records/event_codec.h"

namespace holdfast {

// A finished simulation, with its records and its verdict.
struct SimulatedRun {
  explicit SimulatedRun(const Scenario& scenario, std::uint64_t seed = 1,
                        const SimulationOptions& options = {}) {
    const auto store = make_memory_store();
    simulate(World(scenario, seed), *store, options);
    records = store->read();
    report = check_records(records, {.threads = 1});
  }

  // Empty if all twelve checks hold.
  [[nodiscard]] std::string failures() const { return describe_failures(report, false); }

  // Fails once for each broken rule, so that a known issue can name its own.
  void expect_all_checks() const {
    std::istringstream lines(failures());
    for (std::string line; std::getline(lines, line);) ADD_FAILURE() << line;
  }

  [[nodiscard]] std::vector<StampedEvent> events(EventKind kind) const {
    std::vector<StampedEvent> found;
    for (const StoredLog& log : records.logs) {
      EventReader reader(log);
      for (StampedEvent stamped; reader.next(stamped);) {
        if (stamped.event.kind == kind) found.push_back(stamped);
      }
    }
    std::ranges::stable_sort(found, {}, &StampedEvent::at);
    return found;
  }

  // The verdict after `change` has seen each event. False leaves it out.
  [[nodiscard]] Report judge_changed(
      const std::function<bool(const LogOwner&, StampedEvent&)>& change) const {
    struct Clock final : TrueClock {
      [[nodiscard]] TrueTime now() const override { return at; }
      TrueTime at{};
    } clock;
    const auto store = make_memory_store();
    for (const LabNote& note : records.notes) store->note(note);
    for (const StoredLog& log : records.logs) {
      const auto copy = store->open_log(log.owner, clock);
      EventReader reader(log);
      for (StampedEvent stamped; reader.next(stamped);) {
        if (!change(log.owner, stamped)) continue;
        clock.at = stamped.at;
        copy->record(stamped.event);
      }
    }
    return check_records(store->read(), {.threads = 1});
  }

  Records records;
  Report report;
};

}  // namespace holdfast
