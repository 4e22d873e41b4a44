#pragma once

#include <filesystem>
#include <mutex>

#include "control/store/catalogue.h"
#include "service/lti/lti_tool.h"

namespace holdfast::inline service {

// What a launch leads to.
struct CourseLectures {
  std::string stream;  // empty if the course is not linked
  std::vector<BookedLecture> coming;
};

// Nobody else writes to a lone control host's database. So when that is slow, it can answer a sign-in from
// memory, and store it afterwards. Thread-safe.
class EarlyAnswers {
 public:
  // `file` holds what is not stored yet. It is never synced, so it outlasts a crash, but no power cut.
  explicit EarlyAnswers(std::filesystem::path file);

  // `changes` counts the operator's. It waits for the database if they have risen, and does not throw.
  void learn(Catalogue& catalogue, sys_seconds now, std::uint64_t changes);
  // False if the nonce may have been used. Every launch must come by here.
  bool is_first_use(Instant now, const std::string& nonce);
  // Nothing if only the database can tell.
  std::optional<CourseLectures> admit(const LtiLaunch& launch, std::uint64_t changes);

  [[nodiscard]] bool has_unstored() const;
  [[nodiscard]] std::vector<LtiLaunch> unstored() const;
  // The first so many of those.
  void note_stored(std::size_t count);

 private:
  const std::filesystem::path file_;
  Instant learnt_at_ = kLongAgo;

  std::mutex nonces_mutex_;  // never held while the disk is waited for
  bool knows_nonces_ = false;
  std::set<std::string> nonces_;
  std::set<std::string> older_nonces_;
  Instant aged_at_ = kLongAgo;

  mutable std::mutex mutex_;
  std::optional<std::uint64_t> changes_;
  std::map<std::string, std::string> streams_;                // by course
  std::map<std::string, std::vector<BookedLecture>> coming_;  // by stream
  std::vector<LtiLaunch> unstored_;
};

}  // namespace holdfast::inline service
