#include "service/control_server/sweeper.h"

#include "service/server/log.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

constexpr std::chrono::minutes kSweepPeriod{1};

}  // namespace

bool Sweeper::turn(const std::stop_token& stop) try {
  if (swept_at_ > monotonic_now() - kSweepPeriod) return false;
  const CampusView view = board_->view();
  if (!view.steers || !view.database_fault.empty()) return false;
  Instant step_at = swept_at_ = monotonic_now();
  // What is deleted cannot be had again, so not even a leap of every clock is taken at its word.
  const sys_seconds crept = catalogue_.creep_toward(view.now, 10 * kSweepPeriod);
  const auto goes_on = [&] {
    // It leaves the database to others for half of the time.
    const Instant now = monotonic_now();
    step_at = now + (now - step_at);
    return sleep_until(stop, step_at);
  };
  const bool has_deleted = catalogue_.students().forget_expired(crept, keeps_attendance_, goes_on);
  return catalogue_.forums().forget_before(crept - catalogue_.students().forum_period(), goes_on) ||
         has_deleted;
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "expired data not deleted", {{"cause", error.what()}});
  return true;
}

}  // namespace holdfast::inline service
