#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <thread>
#include <unordered_map>

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "service/lti/lti_tool.h"

namespace holdfast::inline service {

// What a launch leads to.
struct Admission {
  enum Verdict : std::uint8_t { kFirstUse, kUsed, kNotStored, kTooMany };

  Verdict verdict{};
  std::string stream;                 // empty if the course is not linked
  sys_seconds next_end;               // of its current or next lecture
  std::vector<BookedLecture> coming;  // only for an instructor
};

// Takes each launch once, and keeps its student's name. All that wait share one transaction.
// Nobody else writes to a lone control host's database, and reading it waits for no writer. So a launch which
// that keeps waiting is answered early, from what can be read, and is noted in a file until it is stored. The
// file is never synced, so it outlasts a crash, but no power cut.
class LaunchBook {
 public:
  // It is called on any thread.
  using Welcome = std::function<HttpResponse(const LtiLaunch&, const Admission&)>;

  LaunchBook(const std::string& database, Board& board, Welcome welcome);

  [[nodiscard]] bool answers_early() const { return !file_.empty(); }
  // A repeat with the same `errand` gets the same answer.
  HttpResponse enter(LtiLaunch launch, const std::string& errand);

 private:
  struct Entry;
  using Batch = std::vector<std::shared_ptr<Entry>>;

  std::shared_ptr<Entry> add(LtiLaunch launch, const std::string& errand);
  void forget(const std::shared_ptr<Entry>& entry);
  void recover();
  Batch await_batch(const std::stop_token& stop);
  std::vector<Admission> look_up(Catalogue& catalogue, const Batch& batch, bool notes_courses) const;
  std::vector<Admission> store(const Batch& batch);
  void settle(const Batch& batch, const std::vector<Admission>& admissions);
  void keep_storing(const std::stop_token& stop);
  Batch await_overdue(const std::stop_token& stop);
  std::optional<std::string> noted_errand(const Entry& entry);
  bool note(Entry& entry);
  void answer_early(const Batch& batch);

  Board& board_;
  const Welcome welcome_;
  const std::filesystem::path file_;  // empty with PostgreSQL
  Catalogue written_;
  std::optional<Catalogue> read_;

  std::mutex file_mutex_;         // taken before the other, which is never held while the disk is waited for
  std::multiset<Instant> noted_;  // when each came that is in the file and is not stored

  std::mutex mutex_;
  std::condition_variable_any has_news_;
  std::deque<std::shared_ptr<Entry>> unstored_;
  std::deque<std::shared_ptr<Entry>> unanswered_;  // which may need an early answer
  std::deque<std::shared_ptr<Entry>> recent_;
  std::unordered_multimap<std::string, std::shared_ptr<Entry>> by_nonce_;  // the recent that have not failed

  std::jthread storer_;
  std::jthread early_answerer_;
};

}  // namespace holdfast::inline service
