#include <fmt/ostream.h>

#include <span>

#include "lab/check/check.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kViolationsShown = 4;
constexpr std::size_t kRawGapsShown = 3;

std::string show(const Figure& figure, int decimals = 0) {
  return figure ? fmt::format("{:.{}f}", *figure, decimals) : "-";
}

Figure share(double part, double whole) {
  return whole == 0 ? Figure{} : part / whole;
}

std::string percent(const Figure& part) {
  return part ? show(*part * 100, 2) + "%" : "-";
}

std::string seen_row(const Figures& row) {
  return fmt::format("{:>7} {:>6} {:>6} {:>7} {:>7} {:>7} {:>6} {:>6} {:>6} {:>6} {:>6}", row.viewers,
                     show(row.raw_gap_ms.p999), show(row.raw_gap_ms.max), percent(row.share_raw_over_150ms),
                     percent(row.share_raw_over_250ms), percent(row.uneven_share), show(row.age_ms.p50),
                     show(row.age_ms.p99), show(row.failover_ms.p50), show(row.failover_ms.p99),
                     show(row.failover_ms.max));
}

std::string main_row(const Figures& row) {
  return fmt::format("{:>7} {:>6} {:>6} {:>7} {:>6} {:>6} {:>6} {:>6} {:>6} {:>6} {:>6}", row.viewers,
                     show(row.net_gap_ms.p999), show(row.net_gap_ms.max), percent(row.share_over_250ms),
                     show(row.delay_ms.p50), show(row.delay_ms.p99), show(row.fps_min, 1),
                     show(row.bytes_ratio, 2), show(row.join_ms.p50), show(row.join_ms.p99),
                     show(row.join_ms.max));
}

std::string sound_row(const Figures& row) {
  return fmt::format("{:>7} {:>8} {:>8} {:>6} {:>6} {:>6}", row.viewers, show(row.sound.holes_per_min, 3),
                     show(row.sound.missing_ms_per_min, 1), show(row.sound.skew_ms.p50),
                     show(row.sound.skew_ms.p99), show(row.sound.skew_ms.max));
}

std::string tuning_row(const Figures& row) {
  const auto chain = static_cast<double>(row.chain_bytes);
  return fmt::format("{:>7} {:>6} {:>6} {:>7} {:>6} {:>6} {:>6} {:>6} {:>6} {:>6}",
                     show(row.recovery_gap_ms.p99), show(row.recovery_gap_ms.p999),
                     show(row.recovery_gap_ms.max),
                     show(share(static_cast<double>(row.freezes) * 3600, row.viewer_seconds), 1),
                     show(row.fps_mean, 2), show(share(static_cast<double>(row.key_piece_bytes), chain), 2),
                     show(share(static_cast<double>(row.other_piece_bytes), chain), 2),
                     show(row.catch_up_ms.p99), show(row.catch_up_ms.max), show(row.join_ms.p90));
}

void print_table(const Report& report, std::ostream& out, std::string_view groups, std::string_view columns,
                 std::string (*row)(const Figures&)) {
  const std::string_view real_time = "real time";
  std::size_t width = report.real_time ? real_time.size() : 4;
  for (const auto& [name, figures] : report.links) {
    width = std::max(width, name.size());
  }
  fmt::print(out, "\n{:{}} {}\n{:{}} {}\n", "", width, groups, "link", width, columns);
  for (const auto& [name, figures] : report.links) {
    fmt::print(out, "{:{}} {}\n", name, width, row(figures));
  }
  fmt::print(out, "{:{}} {}\n", "all", width, row(report.all));
  if (report.real_time) fmt::print(out, "{:{}} {}\n", real_time, width, row(report.real_time->all));
}

void print_worst(std::ostream& out, std::string_view title, const std::vector<WorstCase>& cases,
                 std::size_t most) {
  if (!cases.empty()) {
    fmt::print(out, "{}\n", title);
  }
  for (const WorstCase& worst : std::span(cases).first(std::min(most, cases.size()))) {
    fmt::print(out, "  {:6.0f} ms at {:7.3f} s  {}\n", worst.ms, worst.at_s, worst.who);
  }
}

void print_tuning(const Report& report, std::ostream& out) {
  print_table(report, out, "  gaps of check 5, ms freezes    fps  pieces/chain   catch-up ms   join",
              "    p99  p99.9    max an hour   mean   keys   rest    p99    max    p90", tuning_row);
  fmt::print(out, "\nFrames made: {} times a plain chain. Anchors: {} bytes at the median, {} at most.\n",
             show(report.made_bytes_ratio, 2), show(report.anchor_bytes.p50), show(report.anchor_bytes.max));
  if (report.picture_share)
    fmt::print(out, "Captures were shown with {} of their full price.\n", show(report.picture_share, 2));
  fmt::print(out, "A common frame's age when replaced: {} ms at the median, {} at p99, {} at most.\n",
             show(report.common_age_ms.p50), show(report.common_age_ms.p99), show(report.common_age_ms.max));
  fmt::print(out, "Busiest second: {} confirmations at the relays, {} reports at the encoder.\n\n",
             report.confirmations_peak, report.encoder_reports_peak);
  for (const auto& [name, figures] : report.links) {
    print_worst(out, fmt::format("Worst gaps of check 5 on {}:", name), figures.worst_gaps, 4);
  }
  print_worst(out, "Longest holes in the sound:", report.all.sound.worst_holes, 8);
  print_worst(out, "Slowest joins:", report.all.worst_joins, 4);
  print_worst(out, "Slowest failovers:", report.all.worst_failovers, 4);
}

void print_rule(const RuleName& entry, const Verdict& verdict, std::ostream& out, bool verbose) {
  fmt::print(out, "   {} ({})\n", entry.name, verdict.violations);
  const std::size_t shown = verbose ? verdict.first.size() : std::min(verdict.first.size(), kViolationsShown);
  for (const Violation& violation : std::span(verdict.first).first(shown)) {
    fmt::print(out, "     at {:.3f} s: {}\n", violation.at_s, violation.what);
  }
}

void print_verdicts(const Report& report, std::ostream& out, bool verbose) {
  std::size_t failed = 0;
  out << '\n';
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    const auto check = static_cast<Check>(index);
    const std::uint64_t violations = report.violations(check);
    const std::string result = violations != 0 ? fmt::format("FAILS ({})", violations) : "holds";
    fmt::print(out, "{:>2} {:<11} {}\n", index + 1, kCheckNames.at(index),
               report.is_judged(check) || violations != 0
                   ? fmt::format("{:<13} {:>10} judged", result, report.judged.at(index))
                   : "not judged");
    for (const RuleName& entry : kRules) {
      if (entry.check == check && report.violations(entry.rule) != 0) {
        print_rule(entry, report.rules.at(raw(entry.rule)), out, verbose);
      }
    }
    failed += violations != 0 ? 1 : 0;
  }
  if (failed != 0) {
    fmt::print(out, "\n{} of the twelve checks {}.\n", failed, failed == 1 ? "fails" : "fail");
  } else {
    out << (report.is_described
                ? "\nAll twelve checks hold.\n"
                : "\nSafety holds. Timing is not judged, because no lab described this run.\n");
  }
}

}  // namespace

void print_report(const Report& report, std::ostream& out, bool verbose) {
  if (report.is_described) {
    fmt::print(out, "{}, seed {}: ", report.scenario, report.seed);
  }
  fmt::print(out, "{:.1f} s, {} relays, {} events. Viewers: {} asked, {} admitted, {} refused.\n",
             report.duration_s, report.relays, report.events, report.viewers.asked, report.viewers.admitted,
             report.viewers.refused);
  if (!report.lectures.empty()) {
    fmt::print(out, "{} lectures, each judged by itself. The figures below are their sums.\n",
               report.lectures.size());
  }
  if (report.viewers.unrecorded != 0) {
    fmt::print(out, "{} more left no record of their own, and are judged by the relays' alone.\n",
               report.viewers.unrecorded);
  }
  fmt::print(out,
             "{} key frames ({} bytes to members), {} anchors, {:.0f} reports a second at the encoder{}.\n",
             report.key_frames, report.key_bytes_to_members, report.anchors, report.encoder_reports_per_s,
             report.relay_cpu_s ? fmt::format(", {:.1f} s of relay CPU", *report.relay_cpu_s) : "");
  if (report.server_sent_bytes) {
    fmt::print(out, "The servers sent {} bytes to viewers, and {} to each other.\n", report.all.sent_bytes,
               *report.server_sent_bytes);
  }
  if (report.clock_step_ms > 0) {
    fmt::print(
        out,
        "A host's wall clock was stepped by {} ms. Its times are kept as they ran before that, so if the "
        "step put a wrong clock right, a run on several hosts cannot be judged.\n",
        report.clock_step_ms);
  }
  if (report.clock_error_ms > 0) {
    fmt::print(out, "Times from different hosts are given the benefit of {} ms.\n", report.clock_error_ms);
  }
  print_table(report, out, "           net gap ms    over      delay ms    fps  bytes              join ms",
              "viewers  p99.9    max  250 ms    p50    p99    min  ratio    p50    p99    max", main_row);
  print_table(report, out, "           raw gap ms    over    over  uneven        age ms          failover ms",
              "viewers  p99.9    max  150 ms  250 ms    time    p50    p99    p50    p99    max", seen_row);
  if (report.all.sound.holes_per_min) {
    print_table(report, out, "          sound, a minute              skew ms",
                "viewers    holes  lost ms    p50    p99    max", sound_row);
  }
  out << '\n';
  print_worst(out, "Worst raw gaps:", report.all.worst_raw_gaps,
              verbose ? report.all.worst_raw_gaps.size() : kRawGapsShown);
  if (verbose) {
    print_tuning(report, out);
  }
  print_verdicts(report, out, verbose);
}

}  // namespace holdfast::inline lab
