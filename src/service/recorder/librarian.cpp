#include "service/recorder/librarian.h"

#include "core/wire/lecture_id.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

// Each takes all the CPU that it can get. A lecture that is on never waits for these.
constexpr std::ptrdiff_t kOldCopiesAtOnce = 2;

}  // namespace

Librarian::Report Librarian::tidy(const RecorderNews& news) {
  Report report;
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const std::runtime_error& error) {
      report.fault = std::string("It cannot keep its recordings: ") + error.what() + '.';
    }
  };
  const Instant now = monotonic_now();
  attempt([&] { library_->grow_older(now - std::exchange(tidied_at_, now)); });
  for (const RecordingNote& note : news.taped) {
    attempt([&] {
      if (std::filesystem::exists(library_->folder_of(note.lecture))) library_->adopt(note);
    });
  }
  for (const std::shared_ptr<Recording>& recording : library_->all())
    attempt([&] { tend(recording, news, report); });
  attempt([&] { report.free_bytes = std::filesystem::space(library_->folder()).available; });
  return report;
}

void Librarian::tend(const std::shared_ptr<Recording>& recording, const RecorderNews& news, Report& report) {
  RecordingNote note = recording->note();
  const LectureId id = note.lecture;
  if (!note.is_deleted) cleared_.erase(id);
  if (cleared_.contains(id)) return;
  if (!note.has_ended && !news.tapes(id) && news.has_ended(id)) {
    note.has_ended = true;
    recording->learn(note);
  }
  if (note.bytes > 0 && note.is_older_than(keep_days_)) {
    log_event(LogLevel::kInfo, "recording deleted",
              {{"lecture", format_lecture_id(id)}, {"cause", "recorder.keep_days"}});
    recording->erase(/*has_expired=*/true);
  }
  recording->review();
  if (!note.is_deleted) ++report.recordings;
  if (note.copy_state != RecordingNote::Copy::kUnfinished && !makers_.contains(id)) return;
  const auto busy =
      std::ranges::count_if(makers_, [](const auto& each) { return each.second.is_catching_up(); });
  CopyMaker& maker = makers_.try_emplace(id, program_, recording).first->second;
  if (maker.keeps_failing()) {
    report.fault =
        "It cannot make the copy of " + format_lecture_id(id) + " that students play. Its log says why.";
  }
  if (maker.poll(monotonic_now(), !note.has_ended || busy < kOldCopiesAtOnce)) return;
  makers_.erase(id);
  if (note.is_deleted) cleared_.insert(id);
}

}  // namespace holdfast::inline service
