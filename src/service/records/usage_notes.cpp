#include "service/records/usage_notes.h"

#include <sys/resource.h>

#include <condition_variable>
#include <fstream>
#include <map>
#include <mutex>
#include <numeric>

#include "service/records/block_recorder.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kPeriod = 1s;

// Totals since the process began, except for `threads_on_disk`.
struct Reading {
  TrueTime at;
  rusage own{};
  std::map<std::string, double> runnable_s;  // by thread, since one that ends takes its total with it
  int threads_on_disk = 0;
  std::array<double, 8> machine{};  // the first columns of /proc/stat, of which the last is stolen time
};

Reading read_usage() {
  Reading reading{WallClock().now()};
  getrusage(RUSAGE_SELF, &reading.own);
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    double running_ns = 0;
    double runnable_ns = 0;
    if (std::ifstream(task.path() / "schedstat") >> running_ns >> runnable_ns)
      reading.runnable_s[task.path().filename()] = runnable_ns / 1e9;
    std::string status;
    std::getline(std::ifstream(task.path() / "stat"), status);
    reading.threads_on_disk += status.find(") D ") == std::string::npos ? 0 : 1;
  }
  std::ifstream machine("/proc/stat");
  machine.ignore(std::string_view("cpu").size());
  for (double& ticks : reading.machine) machine >> ticks;
  return reading;
}

double seconds_between(const timeval& from, const timeval& until) {
  return static_cast<double>(until.tv_sec - from.tv_sec) +
         static_cast<double>(until.tv_usec - from.tv_usec) / 1e6;
}

UsageNote usage_between(const std::string& node, const Reading& from, const Reading& until) {
  double runnable_s = 0;
  for (const auto& [thread, total] : until.runnable_s)
    runnable_s += total - (from.runnable_s.contains(thread) ? from.runnable_s.at(thread) : 0);
  const double ticks = std::reduce(until.machine.begin(), until.machine.end()) -
                       std::reduce(from.machine.begin(), from.machine.end());
  return {.node = node,
          .span = {from.at, until.at},
          .user_s = seconds_between(from.own.ru_utime, until.own.ru_utime),
          .kernel_s = seconds_between(from.own.ru_stime, until.own.ru_stime),
          .runnable_s = runnable_s,
          .disk_s = until.threads_on_disk * to_seconds(until.at - from.at),
          .stolen_share = (until.machine.back() - from.machine.back()) / std::max(ticks, 1.0),
          .wakeups = static_cast<std::uint64_t>(until.own.ru_nvcsw - from.own.ru_nvcsw)};
}

void keep_notes(const std::stop_token& stop, RecordStore& store, const std::string& node) try {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (Reading last = read_usage(); !stop.stop_requested();) {
    stopped.wait_for(lock, stop, kPeriod, [] { return false; });
    Reading next = read_usage();
    store.note(usage_between(node, last, next));
    last = std::move(next);
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the logs tell of a full disk
}

}  // namespace

UsageNotes::UsageNotes(RecordStore& store, const LogOwner& owner)
    : thread_(keep_notes, std::ref(store), owner_name(owner)) {}

}  // namespace holdfast::inline service
