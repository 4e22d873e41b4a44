#include "service/recorder/library.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "media/replay/publish.h"
#include "service/recorder/entry_list.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAgesFile = "ages";
// A large library's file is written more seldom.
constexpr Duration kAgesPeriod = 1min;
constexpr Duration kAgesPeriodForEach = 5ms;
constexpr int kAgesTriesInAPeriod = 30;  // while that fails
constexpr Duration kPausesHeardWithin = 7 * 24h;

// An age is of one life. By the mark of an expiry, it knows a backup that is put over the note.
std::string name_in_ages(const RecordingNote& note) {
  return format_lecture_id(note.lecture) + (note.life == 0 ? "" : '.' + std::to_string(note.life)) +
         (note.has_expired ? "-" : "");
}

// In seconds.
std::map<std::string, std::int32_t> read_ages(const fs::path& file) {
  std::map<std::string, std::int32_t> ages;
  std::ifstream words(file);
  std::string name;
  for (std::int32_t age = 0; words >> name >> age;) ages[name] = age;
  return ages;
}

// A folder that is another user's stays as that one has set it.
void close_to_others(const fs::path& folder) {
  std::error_code not_its_own;
  if ((fs::status(folder).permissions() & fs::perms::others_all) != fs::perms::none)
    fs::permissions(folder, fs::perms::others_all, fs::perm_options::remove, not_its_own);
}

int open_folder(const fs::path& folder) {
  if (fs::create_directories(folder)) close_to_others(folder);
  return check_system(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), folder);
}

bool has_archive(const fs::path& folder) {
  return std::ranges::any_of(fs::directory_iterator(folder), [](const fs::directory_entry& each) {
    return each.path().extension() == kArchiveExtension;
  });
}

// One that is damaged is set aside. Throws if it cannot be opened.
std::optional<RecordingNote> read_note(const fs::path& folder, LectureId lecture) {
  const fs::path path = folder / kNoteFile;
  std::ifstream file(path);
  if (!file && errno == ENOENT) return std::nullopt;
  check_system(file ? 0 : -1, path);
  std::string text;
  std::getline(file, text, '\0');
  try {
    RecordingNote note = read_notes(text).at(0);
    if (note.lecture != lecture)
      throw std::runtime_error("its note is of " + format_lecture_id(note.lecture));
    return note;
  } catch (const std::logic_error&) {
    fs::rename(path, path.string() + ".damaged");
    return std::nullopt;
  }
}

// It may be all that is left of a part, so it stays until the archive is found to have each listed entry.
void keep_last_copy(const fs::path& folder, RecordingNote& note) {
  constexpr std::string_view kPrefix = "copy-";
  note.sound_digest = listed_digest(folder);
  if (note.sound_digest == 0) return;
  note.sound_bytes = kEntryHeadBytes;  // at least
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    const std::string name = each.path().filename();
    if (!name.starts_with(kPrefix) || !is_copy_mostly_there(each.path())) continue;
    note.copy =
        std::max(note.copy, static_cast<std::uint32_t>(std::strtoul(&name[kPrefix.size()], nullptr, 10)));
  }
  if (note.copy == 0) return;
  note.copy_state = RecordingNote::Copy::kWhole;
  note.has_sound_copy = true;
  note.seconds = seconds_of_copy(folder / (std::string(kPrefix) + std::to_string(note.copy)));
}

// The title comes back from another recorder, if there is one.
RecordingNote rebuild_note(const fs::path& folder, LectureId lecture) {
  log_event(LogLevel::kWarn, "recording's note rebuilt", {{"folder", folder.string()}});
  RecordingNote note{
      .lecture = lecture, .stream = content_of(folder / kStreamFile), .has_ended = has_archive_ended(folder)};
  if (!are_of_one_stream(lecture, first_lecture_of(note.stream))) note.stream.clear();
  if (note.has_ended) keep_last_copy(folder, note);
  return note;
}

}  // namespace

Library::Library(fs::path folder, const fs::path& spare_book)
    : folder_(std::move(folder)),
      lock_(open_folder(folder_)),
      commons_(std::make_shared<LibraryCommons>(spare_book.empty()
                                                    ? std::vector{folder_ / "orders"}
                                                    : std::vector{spare_book, folder_ / "orders"})) {
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error("another recorder is running with " + folder_.string());
  const auto ages = read_ages(folder_ / kAgesFile);
  for (const fs::directory_entry& each : fs::directory_iterator(folder_)) {
    try {
      if (each.is_directory()) read_folder(each.path(), ages);
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "recording not read",
                {{"folder", each.path().string()}, {"cause", error.what()}});
      fault_ =
          "It cannot read " + each.path().string() + ": " + error.what() + ". Mend that, and restart it.";
    }
  }
  try {
    AllOrders all = book().all();
    for (const auto& [lecture, recording] : recordings_) all[lecture];
    obey(all);
  } catch (const std::runtime_error& error) {
    log_event(LogLevel::kError, "orders not stored", {{"cause", error.what()}});
  }
}

void Library::read_folder(const fs::path& folder, const std::map<std::string, std::int32_t>& ages) {
  const std::string name = folder.filename();
  const LectureId id{parse_hex_id(name).value_or(0)};
  if (folder != folder_of(id)) {
    if (std::error_code closed; fs::exists(folder / kNoteFile, closed)) {
      log_event(LogLevel::kError, "recording not read",
                {{"folder", folder.string()}, {"cause", "its folder has another name"}});
    }
    return;
  }
  close_to_others(folder);
  const std::optional<RecordingNote> stored = read_note(folder, id);
  if (!stored && !has_archive(folder) && !has_archive_ended(folder)) return;
  RecordingNote note = stored ? *stored : rebuild_note(folder, id);
  const auto found = ages.lower_bound(name);
  const auto [listed, age] = found != ages.end() && found->first.starts_with(name)
                                 ? std::pair(found->first, found->second * 1s)
                                 : std::pair(name, 0s);
  // Release 0.6.0 called a lecture unplayable for one frame of the test picture.
  if (note.format == 0 && note.copy_state == RecordingNote::Copy::kImpossible) note.copy_state = {};
  if (note.format == 0 && age < kPausesHeardWithin && has_archive(folder))
    note.upgraded_at = std::chrono::ceil<std::chrono::seconds>(archive_wall_now());
  // If it has run here since a restore, it has dropped that life from the note and from the ages.
  const RecordingOrders orders = book().add(id, {});
  if (note.format == 0 && orders.life != 0 && !orders.is_deleted && orders.date == 0s && listed == name) {
    note.life = orders.life;
    note.age = std::max<Duration>(note.age, age);
  }
  // That release gave a deletion no life, and only its date sets it against a restore that others know of.
  if (note.format == 0 && note.is_deleted && !note.has_expired && !has_archive(folder)) {
    const auto written = std::chrono::file_clock::to_sys(fs::last_write_time(folder / kNoteFile));
    note.life =
        std::max<std::uint64_t>(note.life, std::max<std::int64_t>(written.time_since_epoch() / 1ms, 0));
  }
  // A backup undoes an expiry, in a life that is still below any order's. A tool that overwrites nothing
  // leaves the expiry's note among its files.
  if (note.is_deleted ? note.has_expired && has_archive_ended(folder) && has_archive(folder)
                      : listed.ends_with('-')) {
    log_event(LogLevel::kInfo, "recording restored", {{"lecture", name}});
    note.life =
        std::max<std::uint64_t>(
            note.life, std::strtoull(&listed[std::min(name.size() + 1, listed.size())], nullptr, 10)) +
        1;
    note.is_deleted = note.has_expired = false;
    note.age = {};
  }
  const bool is_stored = stored == note;
  if (listed == name_in_ages(note)) note.age = std::max<Duration>(note.age, age);
  recordings_[id] = std::make_shared<Recording>(folder, note, is_stored, commons_);
  // A backup may leave it out, and the scrubber's round takes days.
  if (note.copy_state == RecordingNote::Copy::kWhole &&
      is_copy_absent(recordings_[id]->copy_folder(note.copy)))
    recordings_[id]->doubt_copy(note.copy);
}

fs::path Library::folder_of(LectureId lecture) const {
  return folder_ / format_lecture_id(lecture);
}

std::shared_ptr<Recording> Library::find(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return recordings_.contains(lecture) ? recordings_.at(lecture) : nullptr;
}

RecordingNote Library::note_of(LectureId lecture) const {
  const std::shared_ptr<Recording> recording = find(lecture);
  return recording ? recording->note() : RecordingNote{};
}

Library::Recordings Library::all(LectureId after, std::size_t most) const {
  const std::scoped_lock lock(mutex_);
  Recordings all;
  for (auto each = recordings_.upper_bound(after); each != recordings_.end() && all.size() < most; ++each)
    all.push_back(each->second);
  return all;
}

Library::Recordings Library::next_in_turn(LectureId& cursor, std::size_t most) const {
  Recordings next = all(cursor, most);
  cursor = next.size() < most ? LectureId{} : next.back()->note().lecture;
  return next;
}

Library::Recordings Library::lively() const {
  Recordings lively;
  for (const LectureId lecture : commons_->lively.get()) {
    if (std::shared_ptr<Recording> recording = find(lecture)) lively.push_back(std::move(recording));
  }
  return lively;
}

std::vector<RecordingNote> Library::notes_of(const std::string& stream) const {
  const std::scoped_lock lock(mutex_);
  const LectureId first = first_lecture_of(stream);
  std::vector<RecordingNote> notes;
  for (auto each = recordings_.lower_bound(first);
       each != recordings_.end() && are_of_one_stream(each->first, first); ++each)
    notes.push_back(each->second->note());
  return notes;
}

std::shared_ptr<Recording> Library::open(const RecordingNote& other) {
  if (std::shared_ptr<Recording> known = find(other.lecture)) return known;
  const RecordingNote note{.lecture = other.lecture,
                           .stream = other.stream,
                           .life = other.life,
                           .lacks_start = other.lacks_start,
                           .agreed_until = std::chrono::sys_seconds{}};
  auto made = std::make_shared<Recording>(folder_of(other.lecture), note, false, commons_);
  const std::scoped_lock lock(mutex_);
  return recordings_.try_emplace(other.lecture, std::move(made)).first->second;
}

std::shared_ptr<Recording> Library::adopt(const RecordingNote& other) {
  std::shared_ptr<Recording> recording = open(other);
  recording->learn(other);
  return recording;
}

void Library::obey(const AllOrders& all) {
  std::exception_ptr failure;
  for (const auto& [lecture, orders] : all) {
    try {
      book().add(lecture, orders);
      if (const std::shared_ptr<Recording> recording = find(lecture)) recording->obey();
    } catch (const std::runtime_error&) {
      failure = std::current_exception();
    }
  }
  book().store();
  if (failure) std::rethrow_exception(failure);
}

void Library::forget(LectureId lecture) {
  const fs::path folder = folder_of(lecture);
  std::error_code absent;
  // A backup may have been put there.
  if (std::distance(fs::directory_iterator(folder, absent), {}) > 1) return;
  fs::remove(folder / kNoteFile);
  fs::remove(folder);
  const std::scoped_lock lock(mutex_);
  recordings_.erase(lecture);
}

void Library::grow_older(Duration by) {
  commons_->uptime = commons_->uptime.load() + by;
  until_ages_are_stored_ -= by;
  if (until_ages_are_stored_ <= 0s) store_ages();
  if (!ages_fault_.empty()) throw std::runtime_error(ages_fault_);
}

void Library::expire(Recording& recording) {
  until_ages_are_stored_ = 0s;
  recording.expire();
}

void Library::store_ages() {
  const Recordings recordings = all();
  until_ages_are_stored_ = kAgesPeriod + (kAgesPeriodForEach * std::ssize(recordings));
  std::string text = recordings.empty() ? "\n" : "";  // a full disk would take an empty file
  for (const std::shared_ptr<Recording>& recording : recordings) {
    const RecordingNote note = recording->note();
    text += name_in_ages(note) + ' ' + std::to_string(note.age / 1s) + '\n';
  }
  try {
    replace_file(folder_ / kAgesFile, Bytes(text.begin(), text.end()));
    ages_fault_.clear();
  } catch (const std::runtime_error& error) {
    ages_fault_ = error.what();
    until_ages_are_stored_ /= kAgesTriesInAPeriod;
  }
}

}  // namespace holdfast::inline service
