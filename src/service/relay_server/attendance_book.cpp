#include "service/relay_server/attendance_book.h"

#include <algorithm>
#include <utility>

#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

// Weeks of a large campus with control down.
constexpr std::size_t kMostUntoldStays = 500'000;

}  // namespace

void AttendanceBook::add_seen(std::vector<Stay> seen) {
  const std::scoped_lock lock(seen_mutex_);
  if (seen_.size() < kMostUntoldStays) std::ranges::move(seen, std::back_inserter(seen_));
}

void AttendanceBook::add_kept(const std::vector<Stay>& kept) {
  const std::scoped_lock lock(mutex_);
  untold_.insert(untold_.end(), kept.begin(), kept.end());
  join_stays(untold_);
}

std::vector<Stay> AttendanceBook::untold() {
  const std::scoped_lock lock(mutex_);
  std::unique_lock seen_lock(seen_mutex_);
  std::vector<Stay> news = std::exchange(seen_, {});
  seen_lock.unlock();
  if (news.empty()) return untold_;
  // A stay that goes on keeps its start, and so its row in the catalogue.
  const sys_seconds first = news.front().until;
  std::ranges::move(news, std::back_inserter(going_on_));
  join_stays(going_on_);
  std::erase_if(going_on_, [first](const Stay& stay) { return stay.until < first; });
  if (untold_.size() >= kMostUntoldStays) {
    log_event(LogLevel::kError, "attendance not kept", {{"cause", "500,000 stays wait for control already"}});
    return untold_;
  }
  untold_.insert(untold_.end(), going_on_.begin(), going_on_.end());
  join_stays(untold_);
  return untold_;
}

bool AttendanceBook::is_told() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  const std::scoped_lock seen_lock(seen_mutex_);
  return is_loaded_ && lock.owns_lock() && untold_.empty() && seen_.empty();
}

void AttendanceBook::strike_out(std::span<const Stay> told) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(untold_, [told](const Stay& stay) { return std::ranges::binary_search(told, stay); });
}

}  // namespace holdfast::inline service
