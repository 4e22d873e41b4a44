#include "transport/srt/srt_log.h"

#include <srt/srt.h>

#include <cstdio>
#include <map>
#include <mutex>
#include <string_view>

#include "core/base/token_bucket.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Anyone can cause a line, by calling with no passphrase.
constexpr double kLinesPerSecond = 2;
constexpr double kLinesAtOnce = 20;
constexpr std::size_t kMaxHandshakes = 1024;
// A caller repeats a request that has had no answer.
constexpr Duration kRequestPeriod = 250ms;
constexpr Duration kAbandonedHandshake = 1s;

struct Route {
  std::mutex mutex;
  void (*log)(const std::string&) = [](const std::string& line) {
    std::fprintf(stderr, "%s\n", line.c_str());
  };
  TokenBucket budget{kLinesPerSecond, kLinesAtOnce};
};

struct Handshake {
  Instant began;
  Instant last;
};

// Those of the port that this thread of libsrt's receives for, by the note that names their caller.
thread_local std::map<std::string, Handshake> handshakes;
thread_local Duration latest_handshake;

void note_request(const char* note) {
  const Instant now = monotonic_now();
  if (handshakes.size() == kMaxHandshakes) handshakes.clear();
  Handshake& handshake = handshakes.try_emplace(note, now, now).first->second;
  if (now - handshake.last > kAbandonedHandshake) handshake = {now, now};
  // A far caller would have been heard again meanwhile, so a whole period of silence was a lost request.
  const Duration lost = (now - handshake.last) / kRequestPeriod * kRequestPeriod;
  handshake.last = now;
  latest_handshake = now - handshake.began - lost;
}

void pass_on(void* opaque, int level, const char* /*file*/, int /*line*/, const char* /*area*/,
             const char* message) {
  if (std::string_view(message).starts_with(": PASSING request from")) note_request(message);
  if (level > LOG_WARNING) return;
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
    srt_setloglevel(LOG_NOTICE);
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

void time_srt_handshakes() {
  the_route();
}

Duration srt_handshake_time() {
  return latest_handshake;
}

}  // namespace holdfast::inline transport
