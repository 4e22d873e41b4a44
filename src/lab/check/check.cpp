#include "lab/check/check.h"

#include <span>

#include "core/base/usable_cores.h"
#include "lab/check/audience.h"
#include "lab/check/completeness.h"
#include "lab/check/encoder_checks.h"
#include "lab/check/parallel.h"
#include "lab/check/server_checks.h"
#include "lab/check/shards.h"

namespace holdfast::inline lab {

Report check_records(const Records& records, const CheckOptions& options) {
  const unsigned threads = options.threads != 0 ? options.threads : usable_cores();
  check::World world(records);
  std::vector<check::Findings> scanners(threads, check::Findings(world.run));
  check::Findings& findings = scanners.front();
  const check::Stream stream(records, findings);
  const check::RelayNumbering numbering(records);

  std::vector<check::ScannedLog> logs(records.logs.size());
  check::for_each_in_parallel(scanners, logs.size(), [&](check::Findings& found, std::size_t index) {
    check::scan_log({world, stream, numbering}, records.logs[index], logs[index], found);
  });
  for (const check::Findings& found : std::span(scanners).subspan(1)) {
    findings.merge(found);
  }
  Report report{.clock_error_ms = to_seconds(options.clock_error) * 1000};
  TrueTime last_event{};
  for (const check::ScannedLog& log : logs) {
    report.events += log.events;
    report.clock_step_ms = std::max(report.clock_step_ms, log.clock_step / 1ms);
    last_event = std::max(last_event, log.written.until);
  }
  if (world.is_described()) {
    report.is_described = true;
    report.scenario = world.start->scenario;
    report.seed = world.start->seed;
  } else {
    world.run.until = std::min(world.run.until, last_event);
  }
  report.duration_s = to_seconds(check::length(world.run));

  check::require_every_log(world, logs);
  const check::Fleet fleet(world, stream, logs, options.clock_error, findings);
  const check::Evidence evidence{world, stream, numbering, fleet, options.clock_error};
  const std::set<TrueTime> standbys_keys =
      check::judge_encoders(world, stream, options.clock_error, findings);
  check::judge_servers(evidence, findings);
  check::describe_servers(evidence, report);

  std::vector<check::Subject> subjects = check::gather_subjects(world, logs);
  std::vector<check::Audience> audiences(threads, check::Audience(evidence));
  for (const std::span<check::Subject> shard : check::cut_into_shards(subjects, options.steps_in_a_shard)) {
    check::load_shard({world, stream, numbering}, records, shard, logs, threads);
    check::for_each_in_parallel(audiences, shard.size(), [&](check::Audience& audience, std::size_t index) {
      check::take_own_steps(shard[index], logs);
      audience.judge(shard[index]);
      check::unload(shard[index]);
    });
  }
  for (const check::Audience& audience : std::span(audiences).subspan(1)) {
    audiences.front().merge(audience);
  }
  audiences.front().excuse_keys(standbys_keys);
  audiences.front().conclude(findings, report);
  findings.add_early_ones(check::whole_from(logs));
  findings.write_to(report);
  return report;
}

}  // namespace holdfast::inline lab
