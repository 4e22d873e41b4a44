#include "service/control_server/early_answers.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostUnstored = 100'000;
// A restore counts as no change.
constexpr Duration kLearningPeriod = 1min;

using Line = std::array<std::string, 6>;

bool append(const fs::path& path, const LtiLaunch& launch) {
  std::ofstream file(path, std::ios::app);
  std::error_code error;
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_read, error);
  if (error) return false;
  const Line line{launch.nonce, launch.student, launch.name,
                  launch.email, launch.course,  launch.course_title};
  // The line before may be cut short.
  file << '\n' + nlohmann::json(line).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return file.flush().good();
}

}  // namespace

EarlyAnswers::EarlyAnswers(fs::path file) : file_(std::move(file)) {
  std::ifstream lines(file_);
  for (std::string text; std::getline(lines, text);) {
    const auto json = nlohmann::json::parse(text, nullptr, false);
    if (!json.is_array() || json.size() != Line().size() ||
        !std::ranges::all_of(json, &nlohmann::json::is_string))
      continue;
    const auto [nonce, student, name, email, course, title] = json.get<Line>();
    unstored_.push_back({nonce, student, name, email, course, title});
    nonces_.insert(nonce);
  }
}

void EarlyAnswers::learn(Catalogue& catalogue, sys_seconds now, std::uint64_t changes) try {
  if (changes_ == changes && learnt_at_ > monotonic_now() - kLearningPeriod) return;
  if (!knows_nonces_) {
    const std::vector<std::string> used = catalogue.students().used_nonces();
    const std::scoped_lock lock(nonces_mutex_);
    nonces_.insert(used.begin(), used.end());
    knows_nonces_ = true;
  }
  std::map<std::string, std::string> streams;
  std::map<std::string, std::vector<BookedLecture>> coming;
  for (const PlatformCourse& course : catalogue.students().courses()) streams[course.id] = course.stream;
  for (const BookedLecture& booking : catalogue.list({.ends_after = now}))
    coming[booking.stream].push_back(booking);
  learnt_at_ = monotonic_now();
  const std::scoped_lock lock(mutex_);
  changes_ = changes;
  streams_ = std::move(streams);
  coming_ = std::move(coming);
} catch (const std::runtime_error&) {
  learnt_at_ = kLongAgo;
}

bool EarlyAnswers::is_first_use(Instant now, const std::string& nonce) {
  const std::scoped_lock lock(nonces_mutex_);
  if (aged_at_ < now - 2 * kLongestSignIn) {
    older_nonces_ = std::exchange(nonces_, {});
    aged_at_ = now;
  }
  return nonces_.insert(nonce).second && !older_nonces_.contains(nonce) && knows_nonces_;
}

std::optional<CourseLectures> EarlyAnswers::admit(const LtiLaunch& launch, std::uint64_t changes) {
  const std::scoped_lock lock(mutex_);
  if (changes_ != changes || unstored_.size() >= kMostUnstored || !append(file_, launch)) return std::nullopt;
  unstored_.push_back(launch);
  const std::string& stream = streams_[launch.course];
  return CourseLectures{stream, coming_[stream]};
}

bool EarlyAnswers::has_unstored() const {
  const std::scoped_lock lock(mutex_);
  return !unstored_.empty();
}

std::vector<LtiLaunch> EarlyAnswers::unstored() const {
  const std::scoped_lock lock(mutex_);
  return unstored_;
}

void EarlyAnswers::note_stored(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  unstored_.erase(unstored_.begin(), unstored_.begin() + static_cast<std::ptrdiff_t>(count));
  // If it stays, the next process only stores it again.
  std::error_code harmless;
  if (count > 0 && unstored_.empty()) fs::remove(file_, harmless);
}

}  // namespace holdfast::inline service
