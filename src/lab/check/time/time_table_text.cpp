#include <fmt/ostream.h>

#include <algorithm>
#include <span>

#include "lab/check/time/time_table.h"

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kRelaysShown = 3;

std::string show(const Figure& ms) {
  return ms ? fmt::format("{:.0f}", *ms) : "";
}

std::string cells(const Spread& spread) {
  return fmt::format("{} | {} | {} | {}", show(spread.p50), show(spread.p90), show(spread.p99),
                     show(spread.max));
}

void print_journey(const Journey& journey, std::ostream& out) {
  const Phase& goal = *std::ranges::find(journey.phases, journey.goal, &Phase::name);
  if (goal.ended.samples + journey.in_a_fault.samples == 0) return;
  fmt::print(out,
             "\n| {} {}, ms | half | 90% | 99% | last | limit: half | 90% | 99% | last | phase alone: half | "
             "99% | mean in the slowest 1% |\n|---|---|---|---|---|---|---|---|---|---|---|---|\n",
             goal.ended.samples, journey.name);
  for (const Phase& phase : journey.phases) {
    fmt::print(out, "| {1}{0}{1} | {2} | {3} | {4} | {5} | {6} |\n", phase.name, &phase == &goal ? "**" : "",
               cells(phase.ended), cells(phase.limit), show(phase.took.p50), show(phase.took.p99),
               show(phase.took_in_tail));
  }
  if (journey.in_a_fault.samples != 0) {
    fmt::print(out, "| {}, for {} more in a fault | {} | {} | | | |\n", journey.goal,
               journey.in_a_fault.samples, cells(journey.in_a_fault), cells({}));
  }
  if (journey.tail_by_link.empty()) return;
  const Phase& longest = *std::ranges::max_element(journey.phases, {}, &Phase::took_in_tail);
  const auto& [link, share] =
      *std::ranges::max_element(journey.tail_by_link, {}, [](const auto& each) { return each.second; });
  fmt::print(out, "\nThe slowest 1% spent longest before \"{}\", and {:.0f}% of them were on {} links.\n",
             longest.name, share * 100, link);
}

const HostTime* host_named(const TimeTable& table, const std::string& name) {
  const auto host = std::ranges::find(table.hosts, name, &HostTime::name);
  return host == table.hosts.end() ? nullptr : &*host;
}

// Beside the middle one, these tell a slow machine from one with more work or a fault.
void print_last_relays(const TimeTable& table, std::ostream& out) {
  if (table.relays.empty()) return;
  fmt::print(
      out,
      "\n| a relay's last viewer holds a frame, ms | half | 90% | 99% | last | frames a second | faults | "
      "busy | kept from a core | stolen |\n|---|---|---|---|---|---|---|---|---|---|\n"
      "| all {} relays | {} | | | | | |\n",
      table.relays.size(), cells(table.last_viewer_held));
  const auto print = [&](const RelayTail& relay, std::string_view rank) {
    const HostTime* host = host_named(table, relay.name);
    fmt::print(out, "| {}, {} | {} | {:.0f} | {} | {} |\n", relay.name, rank, cells(relay.last_viewer_held),
               relay.frames_per_s, relay.faults,
               host == nullptr
                   ? "| |"
                   : fmt::format("{:.1f}% | {:.1f}% | {:.1f}%", (host->computing + host->in_kernel) * 100,
                                 host->kept_from_a_core * 100, host->stolen_share * 100));
  };
  if (table.relays.size() > 2 * kRelaysShown) print(table.relays[table.relays.size() / 2], "the middle one");
  for (const RelayTail& relay : std::span(table.relays).first(std::min(kRelaysShown, table.relays.size())))
    print(relay, "among the last");
}

void print_hosts(const TimeTable& table, std::ostream& out) {
  std::map<std::string, std::vector<HostTime>> roles;
  for (const HostTime& host : table.hosts) roles[host.name.substr(0, host.name.find('-'))].push_back(host);
  if (roles.empty()) return;
  out << "\n| % of a core: median (most) | computing | in the kernel | kept from a core | on disk | "
         "its machine's stolen | wake-ups a second |\n|---|---|---|---|---|---|---|\n";
  for (auto& [role, hosts] : roles) {
    const auto cell = [&each = hosts](double HostTime::* part, double scale, int decimals) {
      std::ranges::sort(each, {}, part);
      return fmt::format("{1:.{0}f} ({2:.{0}f})", decimals, each[each.size() / 2].*part * scale,
                         each.back().*part * scale);
    };
    fmt::print(out, "| {} ({}) | {} | {} | {} | {} | {} | {} |\n", role, hosts.size(),
               cell(&HostTime::computing, 100, 1), cell(&HostTime::in_kernel, 100, 1),
               cell(&HostTime::kept_from_a_core, 100, 1), cell(&HostTime::on_disk, 100, 1),
               cell(&HostTime::stolen_share, 100, 1), cell(&HostTime::wakeups_per_s, 1, 0));
  }
}

}  // namespace

void print_time_table(const TimeTable& table, std::ostream& out) {
  for (const Journey& journey : table.journeys) print_journey(journey, out);
  print_last_relays(table, out);
  print_hosts(table, out);
}

}  // namespace holdfast::inline lab
