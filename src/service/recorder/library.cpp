#include "service/recorder/library.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "service/recorder/copy_files.h"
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

// An age is of one life.
std::string name_in_ages(const RecordingNote& note) {
  return format_lecture_id(note.lecture) + (note.life == 0 ? "" : '.' + std::to_string(note.life));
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
RecordingNote rebuild_note(const fs::path& folder, LectureId lecture,
                           const std::optional<Ledger::Mark>& mark) {
  log_event(LogLevel::kWarn, "recording's note rebuilt", {{"folder", folder.string()}});
  const bool is_deleted = mark && mark->is_deleted && !has_archive(folder);
  // Whether it was deleted or had expired is not known, and only a deletion may spread.
  RecordingNote note{.lecture = lecture,
                     .stream = mark ? mark->stream : "",
                     .has_ended = is_deleted || has_archive_ended(folder),
                     .is_deleted = is_deleted,
                     .has_expired = is_deleted,
                     .life = mark ? mark->life : 0};
  if (note.has_ended && !is_deleted) keep_last_copy(folder, note);
  return note;
}

bool is_restored(const fs::path& folder, const RecordingNote& note, const std::optional<Ledger::Mark>& mark) {
  // A tool that overwrites nothing leaves the deletion's note among the backup's files.
  if (note.is_deleted) return has_archive_ended(folder) && has_archive(folder);
  return !mark || mark->is_deleted || mark->life > note.life;
}

}  // namespace

Library::Library(fs::path folder) : folder_(std::move(folder)), lock_(open_folder(folder_)) {
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error("another recorder is running with " + folder_.string());
  read_folders();
}

void Library::read_folders() {
  auto ages = read_ages(folder_ / kAgesFile);
  const std::optional<Ledger::Marks> ledger = commons_->ledger.read();
  Ledger::Marks marks;
  for (const fs::directory_entry& each : fs::directory_iterator(folder_)) {
    try {
      if (each.is_directory()) read_folder(each.path(), ledger, ages, marks);
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "recording not read",
                {{"folder", each.path().string()}, {"cause", error.what()}});
      fault_ =
          "It cannot read " + each.path().string() + ": " + error.what() + ". Mend that, and restart it.";
    }
  }
  try {
    if (ledger != marks) commons_->ledger.replace(marks);
  } catch (const std::runtime_error& error) {
    log_event(LogLevel::kError, "ledger not stored", {{"cause", error.what()}});
  }
}

void Library::read_folder(const fs::path& folder, const std::optional<Ledger::Marks>& ledger,
                          std::map<std::string, std::int32_t>& ages, Ledger::Marks& marks) {
  const LectureId id{parse_hex_id(folder.filename().string()).value_or(0)};
  if (folder != folder_of(id)) {
    if (std::error_code closed; fs::exists(folder / kNoteFile, closed)) {
      log_event(LogLevel::kError, "recording not read",
                {{"folder", folder.string()}, {"cause", "its folder has another name"}});
    }
    return;
  }
  std::optional<Ledger::Mark> mark;
  if (ledger && ledger->contains(id)) mark = marks[id] = ledger->at(id);
  close_to_others(folder);
  const std::optional<RecordingNote> stored = read_note(folder, id);
  if (!stored && !mark && !has_archive(folder)) return;
  RecordingNote note = stored ? *stored : rebuild_note(folder, id, mark);
  // Release 0.6.0 kept no ledger. But it kept ages, so on a disk with neither, a whole recording is a backup.
  if (note.format == 0 && !ledger && (!note.has_ended || fs::exists(folder_ / kAgesFile)))
    mark = Ledger::Mark{};
  // If it has run here since the ledger was written, its ages list its own recordings, which have lost their
  // lives.
  const auto age = ages.find(format_lecture_id(id));
  if (note.format == 0 && ledger && (note.is_deleted || (age != ages.end() && !(mark && mark->is_deleted)))) {
    if (age != ages.end()) note.age = std::max<Duration>(note.age, age->second * 1s);
    mark = mark.value_or(Ledger::Mark{});
    note.life = mark->life;
  }
  // It called a lecture unplayable for one frame of the test picture.
  if (note.format == 0 && note.copy_state == RecordingNote::Copy::kImpossible) note.copy_state = {};
  if (note.format == 0 && ages[format_lecture_id(id)] * 1s < kPausesHeardWithin && has_archive(folder))
    note.upgraded_at = std::chrono::ceil<std::chrono::seconds>(archive_wall_now());
  // With neither a note nor an end, it is one that a full disk or a crash kept out of the ledger.
  if ((stored || mark || note.has_ended) && is_restored(folder, note, mark)) {
    log_event(LogLevel::kInfo, "recording restored", {{"lecture", format_lecture_id(id)}});
    note.life = life_after(std::max(note.life, mark ? mark->life : 0));
    if (note.is_deleted) note.pauses.clear();
    note.is_deleted = note.has_expired = false;
    note.age = {};
  } else {
    marks[id] = {note.life, note.is_deleted, note.stream};
  }
  const bool is_stored = stored == note;
  note.age = std::max<Duration>(note.age, std::chrono::seconds(ages[name_in_ages(note)]));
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
  const RecordingNote note{.lecture = other.lecture, .stream = other.stream, .life = other.life};
  auto made = std::make_shared<Recording>(folder_of(other.lecture), note, false, commons_);
  const std::scoped_lock lock(mutex_);
  return recordings_.try_emplace(other.lecture, std::move(made)).first->second;
}

std::shared_ptr<Recording> Library::adopt(const RecordingNote& other) {
  std::shared_ptr<Recording> recording = open(other);
  recording->learn(other);
  return recording;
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
