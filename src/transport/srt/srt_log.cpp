#include "transport/srt/srt_log.h"

#include <srt/srt.h>

#include <mutex>
#include <string_view>

#include "core/base/token_bucket.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Anyone can cause a line, by calling with no passphrase.
constexpr double kLinesPerSecond = 2;
constexpr double kLinesAtOnce = 20;

struct Route {
  std::mutex mutex;
  void (*log)(const std::string&) = [](const std::string&) {};
  TokenBucket budget{kLinesPerSecond, kLinesAtOnce};
};

void pass_on(void* opaque, int /*level*/, const char* /*file*/, int /*line*/, const char* /*area*/,
             const char* message) {
  // The caller tells of that itself, and only once.
  if (std::string_view(message).find("Peer rejected connection") != std::string_view::npos) return;
  Route& route = *static_cast<Route*>(opaque);
  const std::scoped_lock lock(route.mutex);
  if (route.budget.try_spend(monotonic_now(), 1)) route.log(std::string("libsrt") + message);
}

// It is never freed, since libsrt's threads may outlast any static object.
Route& the_route() {
  static Route* const route = [] {
    auto* made = new Route;  // NOLINT(*-owning-memory)
    srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME | SRT_LOGF_DISABLE_SEVERITY |
                    SRT_LOGF_DISABLE_EOL);
    srt_setloghandler(made, pass_on);
    srt_setloglevel(LOG_WARNING);
    return made;
  }();
  return *route;
}

}  // namespace

void route_srt_log(void (*log)(const std::string& line)) {
  Route& route = the_route();
  const std::scoped_lock lock(route.mutex);
  route.log = log;
}

}  // namespace holdfast::inline transport
