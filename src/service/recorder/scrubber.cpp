#include "service/recorder/scrubber.h"

#include "media/replay/copy_folder.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

constexpr int kFoldersInAStep = 20;
constexpr Duration kReadingPeriod = 7 * 24h;
// A tenth of what a spinning disk gives, and 1.4 TB a day.
constexpr std::uint64_t kBytesInAMicrosecond = 16;

// A copy's folder has a new time when it loses a file.
std::uint64_t mark_of_files(const fs::path& folder) {
  std::uint64_t mark = 0;
  std::error_code gone;
  for (const fs::directory_entry& each : fs::directory_iterator(folder, gone)) {
    mark += each.file_size(gone) +
            static_cast<std::uint64_t>(each.last_write_time(gone).time_since_epoch().count());
  }
  return mark;
}

}  // namespace

std::string Scrubber::step(Instant now) {
  for (int count = 0; count < kFoldersInAStep && now >= rested_at_; ++count) {
    const Library::Recordings next = library_->next_in_turn(cursor_, 1);
    if (next.empty()) break;
    const bool was_sound = faults_.erase(cursor_) == 0;
    const Instant rested_at = rested_at_;
    try {
      examine(now, *next[0]);
    } catch (const std::runtime_error& error) {
      if (!next[0]->note().is_deleted)
        faults_[cursor_] = std::string("It cannot read a recording: ") + error.what() + '.';
    }
    next[0]->set_unreadable(faults_.contains(cursor_));
    // The whole disk may have gone, and other recorders count on each recording until it has been tried.
    if (was_sound && faults_.contains(cursor_)) {
      rested_at_ = rested_at;
      --count;
    }
  }
  return faults_.empty() ? "" : faults_.begin()->second;
}

void Scrubber::examine(Instant now, Recording& recording) {
  const RecordingNote note = recording.note();
  if (!note.has_ended || note.is_deleted) {
    readings_.erase(note.lecture);
    return;
  }
  const std::uint64_t files = mark_of_files(recording.folder());
  Reading& last = readings_[note.lecture];
  if (last.files == files && now < last.due_at) return;
  recording.remove_unused_copies();  // a backup may have brought one from before a cut
  const std::uint64_t bytes = note.bytes + bytes_of_copy(recording.copy_folder(note.copy));
  // Small ones share a step.
  rested_at_ = std::max(rested_at_, now - 1s) + Duration(bytes / kBytesInAMicrosecond);
  if (!fs::exists(recording.folder()) || Inventory(recording.folder()).refresh().digest != note.digest)
    recording.read_again();
  const fs::path copy = recording.copy_folder(note.copy);
  // Of a damaged archive, the copy may be all that is left.
  const bool is_outdated = !recording.note().is_damaged() && is_copy_outdated(copy);
  if (note.copy_state == RecordingNote::Copy::kWhole && (is_outdated || !is_copy_whole(copy)))
    recording.doubt_copy(note.copy);
  last = {files, now + (recording.note().is_damaged() ? 1h : kReadingPeriod)};
}

}  // namespace holdfast::inline service
