// A recording's part in keeping its copies that seek.
#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "service/recorder/recording.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;
using Copy = RecordingNote::Copy;

constexpr Duration kFormerCopyStays = 1min;

}  // namespace

fs::path Recording::copy_folder(std::uint32_t number) const {
  return folder_ / ("copy-" + std::to_string(number));
}

void Recording::doubt_copy(std::uint32_t number) {
  if (number != note().copy) return;
  doubted_copy_ = number;
  touch();
}

void Recording::outdate_copy() {
  note_.has_sound_copy = note_.is_copy_marred = false;
  note_.copy_state = Copy::kUnfinished;
  ++repairs_;
}

void Recording::withdraw_copy() {
  fit_from_ = ++repairs_;
  former_copy_ = note_.copy = 0;
  note_.seconds = 0;
  show();
}

std::shared_ptr<const Recording::Draft> Recording::begin_copy(std::uint32_t repairs) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) throw std::runtime_error("that recording has just been deleted");
  // A backup may lack the mark, and the copy would then wait for more.
  if (note_.has_ended) mark_archive_ended(folder_);
  ++last_copy_;
  const auto draft = std::make_shared<Draft>(last_copy_, repairs, copy_folder(last_copy_));
  fs::remove_all(draft->folder);
  fs::create_directory(draft->folder);
  drafts_.push_back(draft);
  return draft;
}

void Recording::serve_copy(std::uint32_t number, Copy state, std::uint32_t repairs_at_start) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted || note_.has_sound_copy || !may_serve(repairs_at_start)) return;
  note_.seconds = seconds_of_copy(copy_folder(number));
  if (const std::uint32_t former = std::exchange(note_.copy, note_.seconds > 0 ? number : 0);
      former != note_.copy) {
    former_copy_ = former;
    former_goes_at_ = monotonic_now() + kFormerCopyStays;
  }
  note_.copy_state = repairs_at_start == repairs_ ? state : Copy::kUnfinished;
  publish();
}

void Recording::take_copy(const Draft& fetched, const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (!note_.is_damaged() || note_.life != other.life || !other.leaves_out_as_much_as(note_)) return;
  withdraw_copy();
  note_.copy = fetched.number;
  note_.copy_state = Copy::kWhole;
  note_.seconds = seconds_of_copy(fetched.folder);
  note_.has_sound_copy = true;
  note_.is_copy_marred = other.is_copy_marred;
  publish();
}

// It gets another number, so that players fetch its lists again, and no maker finds it.
void Recording::cut_served_copy(const Cuts& cuts) {
  const fs::path served = copy_folder(note_.copy);
  const fs::path cut = copy_folder(++last_copy_);
  withdraw_copy();
  if (!note_.has_sound_copy) outdate_copy();
  try {
    remove_copies({served});
    if (!exists(served)) return;
    fs::rename(served, cut);
    cut_copy(cut, cuts);
    note_.has_sound_copy ? seal_copy(cut) : void();
    note_.copy = last_copy_;
    note_.seconds = seconds_of_copy(cut);
  } catch (const std::runtime_error& error) {
    log_event(LogLevel::kError, "copy not cut",
              {{"lecture", format_lecture_id(note_.lecture)}, {"cause", error.what()}});
    outdate_copy();
  }
}

bool Recording::remove_unused_copies() {
  const std::scoped_lock lock(mutex_);
  if (monotonic_now() >= former_goes_at_) former_copy_ = 0;
  std::set used{copy_folder(note_.copy), copy_folder(former_copy_)};
  std::erase_if(drafts_, [&](const auto& each) {
    const std::shared_ptr<const Draft> draft = each.lock();
    if (draft) used.insert(draft->folder);
    return !draft;
  });
  remove_copies(used);
  return former_copy_ != 0;
}

void Recording::remove_copies(const std::set<fs::path>& spared) const {
  std::error_code absent;
  for (const fs::directory_entry& each : fs::directory_iterator(folder_, absent)) {
    if (each.path().filename().string().starts_with("copy-") && !spared.contains(each.path()))
      fs::remove_all(each.path());
  }
}

}  // namespace holdfast::inline service
