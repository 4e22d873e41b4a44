#include "service/recorder/library.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;
using std::chrono::floor;
using std::chrono::seconds;
using Copy = RecordingNote::Copy;

constexpr const char* kNoteFile = "recording.json";
constexpr const char* kAgesFile = "ages";
constexpr Duration kAgesPeriod = 1min;
constexpr Duration kWrittenWithin = 3s;
constexpr Duration kRestAfter = 1min;
// A fifth of a second of sound or inner frames is not worth coding a lecture again.
constexpr std::size_t kTrifle = 10;

// Of a playlist that may not be there.
double seconds_in(const fs::path& playlist) {
  constexpr std::string_view kTag = "#EXTINF:";
  std::ifstream lines(playlist);
  double sum = 0;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kTag)) sum += std::strtod(&line[kTag.size()], nullptr);
  }
  return sum;
}

// Each recorder asks for checkpoints of its own, and a copy has no need of the other's.
std::size_t weight_of(const ArchiveEntry& entry) {
  if (entry.kind != EntryKind::kFrame) return entry.kind == EntryKind::kCaption ? kTrifle : 1;
  const std::optional<Frame> frame = Frame::verify(entry.body);
  if (!frame || is_copy(frame->header().kind)) return 0;
  return frame->header().on_spine() ? kTrifle : 1;
}

// In seconds, by the names of the folders.
std::map<std::string, std::int32_t> read_ages(const fs::path& file) {
  std::map<std::string, std::int32_t> ages;
  std::ifstream words(file);
  std::string name;
  for (std::int32_t age = 0; words >> name >> age;) ages[name] = age;
  return ages;
}

int open_folder(const fs::path& folder) {
  if (fs::create_directories(folder))
    fs::permissions(folder, fs::perms::others_all, fs::perm_options::remove);
  return check_system(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), folder);
}

}  // namespace

Recording::Recording(fs::path folder, const RecordingNote& note, bool is_stored)
    : folder_(std::move(folder)), note_(note), stored_(is_stored ? note : RecordingNote{}) {
  published_.publish(note);
}

fs::path Recording::copy_folder(std::uint32_t number) const {
  return folder_ / ("copy-" + std::to_string(number));
}

// The figures of a lecture that goes on are found again at a start, so they alone cause no write.
void Recording::publish() {
  published_.publish(note_);
  if (!note_.has_ended) {
    std::tie(stored_.until, stored_.digest, stored_.bytes, stored_.seconds) =
        std::tie(note_.until, note_.digest, note_.bytes, note_.seconds);
  }
  stored_.age = note_.age;  // the library stores that
  if (stored_ == note_) return;
  if (note_.has_ended && !note_.is_deleted) mark_archive_ended(folder_);
  const std::string text = write_notes({note_});
  replace_file(folder_ / kNoteFile, Bytes(text.begin(), text.end()));
  stored_ = note_;
}

Inventory& Recording::inventory() {
  used_at_ = monotonic_now();
  if (!inventory_) inventory_.emplace(folder_);
  const Inventory::Totals& totals = inventory_->refresh();
  note_.digest = totals.digest;
  note_.bytes = totals.bytes;
  if (totals.bytes > 0) {
    note_.from = floor<seconds>(totals.first);
    note_.until = floor<seconds>(totals.last);
  }
  published_.publish(note_);
  return *inventory_;
}

void Recording::learn(const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  note_.recorders.insert(other.recorders.begin(), other.recorders.end());
  note_.age = std::max(note_.age, other.age);
  if (!note_.has_ended) {
    note_.title = other.title;
    if (fs::exists(folder_)) inventory();
    note_.has_ended = other.has_ended;
  }
  publish();
}

void Recording::grow_older(Duration by) {
  const std::scoped_lock lock(mutex_);
  if (note_.has_ended) note_.age += by;
  published_.publish(note_);
}

void Recording::review() {
  const std::scoped_lock lock(mutex_);
  if (!note_.has_ended) {
    inventory();
  } else if (monotonic_now() - used_at_ > kRestAfter) {
    inventory_.reset();
    filler_.reset();
  }
  publish();
}

void Recording::serve_copy(std::uint32_t number, Copy state, std::uint32_t repairs_at_start) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  note_.copy = number;
  note_.copy_state = repairs_at_start == repairs_ ? state : Copy::kUnfinished;
  note_.seconds = seconds_in(copy_folder(number) / "index.m3u8");
  publish();
}

void Recording::erase(bool has_expired) {
  const std::scoped_lock lock(mutex_);
  note_ = {.lecture = note_.lecture,
           .stream = note_.stream,
           .recorders = note_.recorders,
           .from = note_.from,
           .until = note_.until,
           .has_ended = true,
           .is_deleted = true,
           .has_expired = has_expired && !note_.is_deleted,
           .age = note_.age};
  published_.publish(note_);
  inventory_.reset();
  filler_.reset();
  // First, since on a full disk the note could not be written.
  std::error_code absent;
  for (const fs::directory_entry& each : fs::directory_iterator(folder_, absent)) {
    if (each.is_regular_file() && each.path().filename() != kNoteFile) fs::remove(each.path());
  }
  publish();
}

void Recording::revive() {
  const std::scoped_lock lock(mutex_);
  if (!note_.has_expired) return;
  note_.is_deleted = note_.has_expired = false;
  publish();
}

std::string Recording::summary() {
  const std::scoped_lock lock(mutex_);
  return inventory().summary();
}

std::vector<std::string> Recording::requests(std::string_view summary) {
  const std::scoped_lock lock(mutex_);
  return inventory().requests(summary);
}

Bytes Recording::answer(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  const auto written = floor<Duration>(std::chrono::system_clock::now()) - kWrittenWithin;
  return inventory().answer(request, note_.has_ended ? ArchiveWallTime::max() : written);
}

std::size_t Recording::fill(ByteView answer) {
  const std::scoped_lock lock(mutex_);
  std::vector<ArchiveEntry> entries;
  for (ParsedEntry parsed; (parsed = parse_entry(answer, note_.lecture)).entry;
       answer = answer.subspan(parsed.size))
    entries.push_back(*std::move(parsed.entry));
  if (entries.empty() || note_.is_deleted) return 0;
  for (const ArchiveEntry& entry : entries) {
    // A copy that follows the archive has yet to reach its last seconds.
    if (note_.has_ended || entry.received < note_.until) filled_in_ += weight_of(entry);
  }
  const bool is_repair = filled_in_ >= kTrifle;
  if (is_repair) note_.copy_state = Copy::kUnfinished;
  publish();
  try {
    if (!filler_) filler_.emplace(folder_, note_.lecture);
    filler_->write(entries);
    filler_->sync();
  } catch (const std::system_error&) {
    filler_.reset();
    throw;
  }
  if (is_repair) {
    filled_in_ = 0;
    ++repairs_;
  }
  inventory();
  return entries.size();
}

Library::Library(fs::path folder) : folder_(std::move(folder)), lock_(open_folder(folder_)) {
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error("another recorder is running with " + folder_.string());
  auto ages = read_ages(folder_ / kAgesFile);
  for (const fs::directory_entry& each : fs::directory_iterator(folder_)) {
    std::string text;
    if (!std::getline(std::ifstream(each.path() / kNoteFile), text, '\0')) continue;
    try {
      RecordingNote note = read_notes(text).at(0);
      note.age = std::max<Duration>(note.age, seconds(ages[each.path().filename()]));
      if (each.path() != folder_of(note.lecture)) throw std::invalid_argument("its folder has another name");
      recordings_[note.lecture] = std::make_shared<Recording>(each.path(), note, true);
    } catch (const std::logic_error& error) {
      log_event(LogLevel::kError, "recording not read",
                {{"folder", each.path().string()}, {"cause", error.what()}});
    }
  }
}

fs::path Library::folder_of(LectureId lecture) const {
  return folder_ / format_lecture_id(lecture);
}

std::shared_ptr<Recording> Library::find(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return recordings_.contains(lecture) ? recordings_.at(lecture) : nullptr;
}

std::vector<std::shared_ptr<Recording>> Library::all() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<Recording>> all;
  all.reserve(recordings_.size());
  for (const auto& [id, recording] : recordings_) all.push_back(recording);
  return all;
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

std::shared_ptr<Recording> Library::adopt(const RecordingNote& other) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Recording>& place = recordings_[other.lecture];
  if (!place) {
    const RecordingNote note{.lecture = other.lecture, .stream = other.stream};
    place = std::make_shared<Recording>(folder_of(other.lecture), note, false);
  }
  std::shared_ptr<Recording> recording = place;
  lock.unlock();
  recording->learn(other);
  return recording;
}

void Library::grow_older(Duration by) {
  for (const std::shared_ptr<Recording>& recording : all()) recording->grow_older(by);
  unstored_ += by;
  if (unstored_ < kAgesPeriod) return;
  unstored_ = {};
  std::string text;
  for (const std::shared_ptr<Recording>& recording : all()) {
    const RecordingNote note = recording->note();
    text += format_lecture_id(note.lecture) + ' ' + std::to_string(note.age / 1s) + '\n';
  }
  replace_file(folder_ / kAgesFile, Bytes(text.begin(), text.end()));
}

}  // namespace holdfast::inline service
