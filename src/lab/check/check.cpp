#include "lab/check/check.h"

#include <deque>
#include <span>

#include "lab/check/audience.h"
#include "lab/check/completeness.h"
#include "lab/check/encoder_checks.h"
#include "lab/check/lectures.h"
#include "lab/check/link_checks.h"
#include "lab/check/parallel.h"
#include "lab/check/picture_share.h"
#include "lab/check/server_checks.h"
#include "lab/check/server_tally.h"
#include "lab/check/shards.h"
#include "lab/check/time/host_times.h"
#include "lab/check/time/stopwatch.h"
#include "transport/net/process_room.h"

namespace holdfast::inline lab {
namespace check {
namespace {

// Judges each lecture by itself, and then what they share.
class Checker {
 public:
  Checker(const Records& records, const CheckOptions& options)
      : options_(options),
        threads_(options.threads != 0 ? options.threads : measure_room().busy_threads()),
        whole_(records),
        lectures_(split_by_lecture(records)),
        origins_(lectures_),
        turnout_(whole_),
        report_{.is_described = whole_.is_described(),
                .clock_error_ms = to_seconds(options.clock_error) * 1000} {}

  Report judge() {
    for (const LectureRecords& lecture : lectures_) judge(lecture);
    if (whole_.is_described()) {
      report_.scenario = whole_.start->scenario;
      report_.seed = whole_.start->seed;
    }
    whole_.run.until =
        std::ranges::max(worlds_, {}, [](const World& each) { return each.run.until; }).run.until;
    report_.duration_s = to_seconds(length(whole_.run));
    Findings findings(whole_.run);
    for (std::size_t index = 0; index < lectures_.size(); ++index) {
      if (whole_.is_described()) seats_[index].conclude(seats_, findings_[index]);
      const std::string& name = lectures_[index].name;
      findings.merge(findings_[index], name.empty() ? "" : "in " + name + ", ");
    }
    turnout_.conclude(whole_, findings, report_);
    links_.judge(whole_, findings);
    report_.picture_share = pictures_.mean();
    servers_.write_to(whole_, report_);
    findings.write_to(report_);
    if (options_.with_time_table)
      stopwatch_.write_to(whole_, report_.time.emplace(TimeTable{.hosts = host_times(whole_)}));
    return report_;
  }

 private:
  void judge(const LectureRecords& lecture) {
    const Records& records = lecture.records;
    World& world = worlds_.emplace_back(records);
    world.run.from = whole_.run.from;
    Findings& findings = findings_.emplace_back(world.run);
    const Stream stream(records, findings);
    const RelayNumbering numbering(records);
    const ScanContext context{world, stream, numbering, origins_, lecture.name};
    std::vector<ScannedLog> logs = scan(context, records, findings);
    if (!world.is_described()) {
      TrueTime last_event{};
      for (const ScannedLog& log : logs) last_event = std::max(last_event, log.written.until);
      world.run.until = std::min(world.run.until, last_event);
    }

    require_every_log(world, logs);
    const Fleet fleet(world, stream, logs, options_.clock_error, findings);
    const Evidence evidence{world, stream, numbering, fleet, options_.clock_error};
    const std::set<TrueTime> standbys_keys = judge_encoders(world, stream, options_.clock_error, findings);
    judge_servers(evidence, findings);
    servers_.add(evidence);
    pictures_.add(stream, logs);

    Audience audience = judge_viewers(evidence, context, records, logs);
    audience.excuse_keys(standbys_keys);
    audience.conclude(findings);
    findings.add_early_ones(whole_from(logs));
    links_.add(lecture.name, evidence, audience.turnout().occupancy);
    seats_.push_back(audience.seats());
    turnout_.merge(audience.turnout());
    if (!lecture.name.empty()) report_.lectures[lecture.name] = audience.turnout().figures();
  }

  std::vector<ScannedLog> scan(const ScanContext& context, const Records& records, Findings& findings) {
    std::vector<Findings> scanners(threads_, Findings(context.world.run));
    std::vector<ScannedLog> logs(records.logs.size());
    for_each_in_parallel(scanners, logs.size(), [&](Findings& found, std::size_t index) {
      scan_log(context, records.logs[index], logs[index], found);
    });
    for (const Findings& found : scanners) findings.merge(found);
    for (const ScannedLog& log : logs) {
      report_.events += log.events;
      report_.handshakes += log.handshakes;
      report_.seats_taken += std::ranges::count_if(
          log.admitted, [&](const auto& seat) { return seat.second <= context.world.run.until; });
      report_.clock_step_ms = std::max(report_.clock_step_ms, log.clock_step / 1ms);
    }
    return logs;
  }

  Audience judge_viewers(const Evidence& evidence, const ScanContext& context, const Records& records,
                         std::vector<ScannedLog>& logs) {
    struct Worker {
      Audience audience;
      Stopwatch stopwatch;
    };
    std::vector<Subject> subjects = gather_subjects(evidence.world, logs);
    std::vector<Worker> workers(threads_, {Audience(evidence)});
    for (const std::span<Subject> shard : cut_into_shards(subjects, options_.steps_in_a_shard)) {
      load_shard(context, records, shard, logs, threads_);
      for_each_in_parallel(workers, shard.size(), [&](Worker& worker, std::size_t index) {
        Subject& subject = shard[index];
        take_own_steps(subject, logs);
        worker.audience.judge(subject);
        if (options_.with_time_table && subject.described != nullptr)
          worker.stopwatch.add(Watch(evidence, subject));
        unload(subject);
      });
    }
    for (const Worker& worker : workers) stopwatch_.merge(worker.stopwatch);
    stopwatch_.close_lecture();
    Audience& all = workers.front().audience;
    for (const Worker& worker : std::span(workers).subspan(1)) all.merge(worker.audience);
    return std::move(all);
  }

  const CheckOptions& options_;
  unsigned threads_;
  World whole_;
  std::vector<LectureRecords> lectures_;
  Origins origins_;
  // Of each lecture.
  std::deque<World> worlds_;
  std::deque<Findings> findings_;
  std::vector<SeatsCheck> seats_;
  Turnout turnout_;
  ServerTally servers_;
  LinkChecks links_;
  PictureShare pictures_;
  Stopwatch stopwatch_;
  Report report_;
};

}  // namespace
}  // namespace check

Report check_records(const Records& records, const CheckOptions& options) {
  return check::Checker(records, options).judge();
}

}  // namespace holdfast::inline lab
