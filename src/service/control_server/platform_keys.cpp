#include "service/control_server/platform_keys.h"

#include "service/fetch/key_set.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kFetchPeriod = 10min;
constexpr Duration kFetchSpacing = 1s;

}  // namespace

PlatformKeys::PlatformKeys(EventLoop& loop, const std::string& url)
    : fetcher_(loop, kFetchPeriod, [url, newest = newest_](bool /*is_asked*/) {
        const Instant asked_at = monotonic_now();
        try {
          newest->publish({fetch_key_set(url), asked_at});
        } catch (const std::exception& error) {
          log_event(LogLevel::kError, "platform keys not fetched", {{"cause", error.what()}});
          newest->publish({newest->get().keys, asked_at, true});
        }
        return SideThread::Sequel();
      }) {}

void PlatformKeys::fetch_again(Instant now) {
  if (asked_at_ > now - kFetchSpacing) return;
  asked_at_ = now;
  fetcher_.ask();
}

}  // namespace holdfast::inline service
