#include "service/server/limit_watch.h"

#include <fcntl.h>

#include <mutex>
#include <set>
#include <utility>

#include "service/server/log.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
#include "transport/net/file_limit.h"
#include "transport/net/host_limits.h"
#include "transport/net/socket_buffers.h"
#include "transport/net/thread_start.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

void log_changes(const StrainGauge& gauge, std::set<HostLimit>& told) {
  for (const HostLimitTerms& each : kHostLimits) {
    if (!gauge.is_strained_by(each.limit)) {
      if (told.erase(each.limit) > 0) log_event(LogLevel::kInfo, "limit left", {{"limit", each.name}});
    } else if (told.insert(each.limit).second) {
      log_event(LogLevel::kWarn, "limit reached", {{"limit", each.name}, {"effect", each.text}});
    }
  }
}

bool has_run_out_of_files() {
  const Descriptor one_more(::open("/", O_PATH | O_CLOEXEC));
  return one_more.get() < 0 && (errno == EMFILE || errno == ENFILE);
}

void watch(const std::stop_token& stop) {
  StrainGauge gauge;
  std::set<HostLimit> told;
  std::uint64_t dropped = dropped_udp_sends();
  while (sleep_until(stop, monotonic_now() + 1s)) {
    if (has_run_out_of_files()) note_reached(HostLimit::kFiles);
    if (const std::uint64_t so_far = dropped_udp_sends(); so_far > dropped)
      note_reached(HostLimit::kSendQueue, so_far - std::exchange(dropped, so_far));
    start_waiting_threads();
    gauge.tick();
    set_current_strain(gauge.first_strain());
    log_changes(gauge, told);
  }
}

}  // namespace

LimitWatch::LimitWatch() : thread_(watch) {
  raise_file_limit();
}

void check_udp_buffers() {
  static std::once_flag checked;
  std::call_once(checked, [] {
    const int granted = granted_udp_buffer_bytes();
    if (granted >= kWantedUdpBufferBytes) return;
    log_event(LogLevel::kWarn, "small UDP buffers", {{"bytes", granted}, {"cure", kCureForSmallBuffers}});
  });
}

}  // namespace holdfast::inline service
