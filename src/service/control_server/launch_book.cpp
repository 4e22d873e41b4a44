#include "service/control_server/launch_book.h"

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <ranges>

#include "service/access/ticket.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostUnstored = 100'000;
// So that a booking or a report waits for no long transaction, and expiry keeps up.
constexpr std::ptrdiff_t kMostInABatch = 500;
constexpr Duration kRepeatedWithin = 10s;
constexpr Duration kLongestWaitForDisk = 100ms;
constexpr Duration kRestAfterFailure = 200ms;
// A commit costs about as much for fifty as for one.
constexpr Duration kCommitSpacing = 20ms;

// Release 0.7.0 wrote no errand.
constexpr std::size_t kFewestFields = 6;

}  // namespace

struct LaunchBook::Entry {
  LtiLaunch launch;
  std::string errand;
  Instant came_at = monotonic_now();
  std::promise<HttpResponse> promise;
  std::shared_future<HttpResponse> answer = promise.get_future();
  bool is_first_use = false;             // as far as memory tells
  std::atomic<bool> is_noted = false;    // these two change under file_mutex_
  std::atomic<bool> is_settled = false;  // the storer has done with it
  std::atomic_flag is_answered;

  void give(const Welcome& welcome, const Admission& admission) {
    if (!is_answered.test_and_set()) promise.set_value(welcome(launch, admission));
  }
};

LaunchBook::LaunchBook(const std::string& database, Board& board, Welcome welcome)
    : board_(board),
      welcome_(std::move(welcome)),
      file_(is_postgresql_url(database) ? "" : database + "-sign-ins"),
      written_(database) {
  if (answers_early()) {
    read_.emplace(database);
    recover();
    early_answerer_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) answer_early(await_overdue(stop));
    });
  }
  storer_ = std::jthread([this](const std::stop_token& stop) { keep_storing(stop); });
}

std::shared_ptr<LaunchBook::Entry> LaunchBook::add(LtiLaunch launch, const std::string& errand) {
  auto entry = std::make_shared<Entry>(std::move(launch), errand);
  by_nonce_.emplace(entry->launch.nonce, entry);
  unstored_.push_back(entry);
  recent_.push_back(entry);
  return entry;
}

void LaunchBook::recover() {
  std::ifstream lines(file_);
  for (std::string text; std::getline(lines, text);) {
    const auto line = nlohmann::json::parse(text, nullptr, false);
    if (!line.is_array() || line.size() < kFewestFields ||
        !std::ranges::all_of(line, &nlohmann::json::is_string))
      continue;
    const auto entry = add({line[0], line[1], line[2], line[3], line[4], line[5]},
                           line.size() > kFewestFields ? line[kFewestFields] : "");
    entry->is_noted = true;
    // The crash may have cut its answer off, so a repeat gets one from the database.
    entry->answer = {};
    noted_.insert(entry->came_at);
    board_.note_unstored_since(*noted_.begin());
  }
}

HttpResponse LaunchBook::enter(LtiLaunch launch, const std::string& errand) {
  const std::scoped_lock lock(mutex_);
  const Instant long_ago = monotonic_now() - kRepeatedWithin;
  for (; !recent_.empty() && recent_.front()->is_settled && recent_.front()->came_at < long_ago;
       recent_.pop_front())
    forget(recent_.front());
  const auto [first, last] = by_nonce_.equal_range(launch.nonce);
  for (auto each = first; each != last && !errand.empty(); ++each) {
    // To write it again would take as long again.
    if (each->second->errand == errand && each->second->answer.valid())
      return once_ready(each->second->answer);
  }
  if (unstored_.size() >= kMostUnstored) return welcome_(launch, {Admission::kTooMany});
  const bool is_first_use = first == last;
  const auto entry = add(std::move(launch), errand);
  entry->is_first_use = is_first_use;
  if (answers_early()) unanswered_.push_back(entry);
  has_news_.notify_all();
  return once_ready(entry->answer);
}

void LaunchBook::forget(const std::shared_ptr<Entry>& entry) {
  const auto [first, last] = by_nonce_.equal_range(entry->launch.nonce);
  const auto own = std::find_if(first, last, [&](const auto& each) { return each.second == entry; });
  if (own != last) by_nonce_.erase(own);
}

std::vector<Admission> LaunchBook::look_up(Catalogue& catalogue, const Batch& batch,
                                           bool notes_courses) const {
  const sys_seconds now = board_.time();
  std::set<std::string> ids;
  for (const auto& each : batch) ids.insert(each->launch.course);
  std::map<std::string, LaunchedCourse> courses = catalogue.students(now).launched_courses(ids);
  std::vector<Admission> admissions;
  for (const auto& each : batch) {
    const LtiLaunch& launch = each->launch;
    const auto [known, is_new] = courses.try_emplace(launch.course);
    LaunchedCourse& course = known->second;
    if (notes_courses && (std::exchange(course.title, launch.course_title) != launch.course_title || is_new))
      catalogue.students().note_course(launch.course, launch.course_title);
    Admission& admission = admissions.emplace_back(Admission::kFirstUse, course.stream, course.next_end);
    if (!launch.is_instructor || course.stream.empty()) continue;
    admission.coming = catalogue.list({.stream = course.stream, .ends_after = now});
    std::erase_if(admission.coming, [now](const BookedLecture& lecture) { return lecture.is_over(now); });
  }
  return admissions;
}

std::vector<Admission> LaunchBook::store(const Batch& batch) {
  const sys_seconds now = board_.time();
  StudentTables tables = written_.students();
  std::vector<NonceUse> uses;
  for (const auto& each : batch) uses.push_back({each->launch.nonce, each->errand});
  std::vector<Admission> admissions;
  tables.note_sign_ins(now, [&] {
    const std::vector<bool> are_good = tables.use_nonces(uses, now + 2 * kLongestSignIn);
    admissions = look_up(written_, batch, /*notes_courses=*/true);
    const std::shared_ptr<const Bulletin> bulletin = board_.bulletin();
    std::vector<KnownStudent> students;
    for (std::size_t at = 0; at < batch.size(); ++at) {
      const LtiLaunch& launch = batch[at]->launch;
      if (!are_good[at]) admissions[at] = {Admission::kUsed};
      const Ticket ticket{.stream = admissions[at].stream, .holder = launch.student};
      if (!ticket.stream.empty() && !is_revoked(ticket, bulletin->revocations))
        students.push_back({student_named_by(launch.student), launch.name, launch.email});
    }
    tables.note_students(now, students);
  });
  return admissions;
}

// With no admissions the batch is not stored. Those of it that have been answered then keep their places.
void LaunchBook::settle(const Batch& batch, const std::vector<Admission>& admissions) {
  {
    const std::scoped_lock lock(file_mutex_, mutex_);
    for (const auto& each : batch | std::views::reverse) {
      if (admissions.empty()) each->is_noted ? unstored_.push_front(each) : forget(each);
      each->is_settled = !admissions.empty() || !each->is_noted;
      if (each->is_settled && each->is_noted) noted_.erase(noted_.find(each->came_at));
    }
  }
  for (std::size_t at = 0; at < batch.size(); ++at) {
    if (batch[at]->is_settled)
      batch[at]->give(welcome_, admissions.empty() ? Admission{Admission::kNotStored} : admissions[at]);
  }
  const std::scoped_lock lock(file_mutex_);
  // If it stays, the next process only stores it again.
  std::error_code harmless;
  if (noted_.empty() && board_.unstored_since() != kNever) fs::remove(file_, harmless);
  board_.note_unstored_since(noted_.empty() ? kNever : *noted_.begin());
}

LaunchBook::Batch LaunchBook::await_batch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  has_news_.wait(lock, stop, [this] { return !unstored_.empty(); });
  const auto end = unstored_.begin() + std::min(std::ssize(unstored_), kMostInABatch);
  Batch batch(unstored_.begin(), end);
  unstored_.erase(unstored_.begin(), end);
  return batch;
}

void LaunchBook::keep_storing(const std::stop_token& stop) {
  for (Instant next_at = monotonic_now(); sleep_until(stop, next_at);) {
    const Batch batch = await_batch(stop);
    if (batch.empty()) return;
    next_at = monotonic_now() + kCommitSpacing;
    std::vector<Admission> admissions;
    try {
      admissions = store(batch);
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "launches not stored", {{"cause", error.what()}});
      next_at = monotonic_now() + kRestAfterFailure;
    }
    settle(batch, admissions);
  }
}

LaunchBook::Batch LaunchBook::await_overdue(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!has_news_.wait(lock, stop, [this] { return !unanswered_.empty(); })) return {};
  const Instant first_due = unanswered_.front()->came_at + kLongestWaitForDisk;
  lock.unlock();
  sleep_until(stop, first_due + kCommitSpacing / 2);
  lock.lock();
  Batch batch;
  for (const Instant due = monotonic_now() - kLongestWaitForDisk;
       !unanswered_.empty() && unanswered_.front()->came_at <= due; unanswered_.pop_front()) {
    if (!unanswered_.front()->is_settled) batch.push_back(unanswered_.front());
  }
  return batch;
}

// False if its answer is left to the storer.
bool LaunchBook::note(Entry& entry) {
  const std::scoped_lock lock(file_mutex_);
  if (entry.is_settled) return false;
  std::ofstream file(file_, std::ios::app);
  std::error_code error;
  fs::permissions(file_, fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_read, error);
  if (error) return false;
  const LtiLaunch& launch = entry.launch;
  const nlohmann::json line{launch.nonce,  launch.student,      launch.name, launch.email,
                            launch.course, launch.course_title, entry.errand};
  // The line before may be cut short.
  file << '\n' + line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (!file.flush()) return false;
  entry.is_noted = true;
  noted_.insert(entry.came_at);
  board_.note_unstored_since(*noted_.begin());
  return true;
}

// The errand on which its nonce has had an early answer, if it has.
std::optional<std::string> LaunchBook::noted_errand(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  const auto [first, last] = by_nonce_.equal_range(entry.launch.nonce);
  const auto noted = std::find_if(first, last, [](const auto& each) { return each.second->is_noted.load(); });
  return noted == last ? std::nullopt : std::optional(noted->second->errand);
}

// A relay waits for all of a batch, so a second use is refused as early as a first is let in.
void LaunchBook::answer_early(const Batch& batch) try {
  std::vector<NonceUse> uses;
  for (const auto& each : batch) uses.push_back({each->launch.nonce, each->errand});
  const std::vector<NonceState> states = read_->students().states_of(uses);
  const std::vector<Admission> admissions = look_up(*read_, batch, /*notes_courses=*/false);
  for (std::size_t at = 0; at < batch.size(); ++at) {
    Entry& entry = *batch[at];
    const std::optional<std::string> noted = noted_errand(entry);
    if (!noted && states[at] == NonceState::kUnused) {
      if (entry.is_first_use && note(entry)) entry.give(welcome_, admissions[at]);
    } else if (!entry.errand.empty()) {
      const bool is_repeat = noted == entry.errand || states[at] == NonceState::kUsedOnItsErrand;
      entry.give(welcome_, is_repeat ? admissions[at] : Admission{Admission::kUsed});
    }
  }
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarn, "launches not answered early", {{"cause", error.what()}});
}

}  // namespace holdfast::inline service
