#include "lab/check/time/host_times.h"

#include "lab/check/span_set.h"

namespace holdfast::inline lab::check {

std::vector<HostTime> host_times(const World& whole) {
  std::map<std::string, std::vector<const UsageNote*>> notes;
  for (const UsageNote* note : whole.usage) {
    if (length(clip(note->span, whole.run)) > Duration{}) notes[note->node].push_back(note);
  }
  std::vector<HostTime> hosts;
  for (const auto& [name, its] : notes) {
    HostTime& host = hosts.emplace_back(HostTime{.name = name});
    double noted_s = 0;
    for (const UsageNote* note : its) {
      const double inside_s = to_seconds(length(clip(note->span, whole.run)));
      const double weight = inside_s / to_seconds(length(note->span)) / to_seconds(length(whole.run));
      host.computing += weight * note->user_s;
      host.in_kernel += weight * note->kernel_s;
      host.kept_from_a_core += weight * note->runnable_s;
      host.on_disk += weight * note->disk_s;
      host.wakeups_per_s += weight * static_cast<double>(note->wakeups);
      host.stolen_share += inside_s * note->stolen_share;
      noted_s += inside_s;
    }
    host.stolen_share /= noted_s;
  }
  return hosts;
}

}  // namespace holdfast::inline lab::check
