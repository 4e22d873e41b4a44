#include "service/recorder/librarian.h"

#include "core/wire/lecture_id.h"
#include "service/server/log.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {
namespace {

// Each takes all the CPU that it can get. A lecture that is on never waits for these.
constexpr std::ptrdiff_t kOldCopiesAtOnce = 3;
constexpr std::size_t kOldRecordingsInATurn = 500;
// By then every other recorder knows its age, and so does not give it back.
constexpr double kExpiredNoteDays = 30;
constexpr Duration kMadeUpForWithin = 5s;
constexpr Duration kLossToldFor = 24h;

}  // namespace

Librarian::Report Librarian::tidy(const RecorderNews& news) {
  Report report{.fault = library_->fault()};
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const std::runtime_error& error) {
      report.fault = std::string("It cannot keep its recordings: ") + error.what() + '.';
    }
  };
  const Instant now = monotonic_now();
  for (const RecordingNote& note : news.taped) {
    attempt([&] {
      if (!std::filesystem::exists(library_->folder_of(note.lecture))) return;
      const std::shared_ptr<Recording> recording = library_->adopt(note);
      if (note.lacks_end) recording->set_lacks_end(true);
    });
  }
  for (const auto& [id, times] : news.times) {
    const std::shared_ptr<Recording> recording = library_->find(id);
    if (!recording) continue;
    recording->follow(times.clock(), times.bearings(), times.paused_after().has_value());
    const RecordingNote note = recording->note();
    const Pauses pauses = times.pauses(note.bearings.lead.value_or(0s));
    if (note.is_unjudged && !knows_all_of(note.pauses, pauses))
      attempt([&] { recording->learn_pauses(pauses, ""); });
  }
  attempt([&] { library_->grow_older(now - std::exchange(tidied_at_, now)); });
  for (const std::shared_ptr<Recording>& recording : choose_work())
    attempt([&] { tend(recording, news, report); });
  attempt([&] { library_->book().store(); });
  report.recordings = kept_.size();
  attempt([&] { report.free_bytes = std::filesystem::space(library_->folder()).available; });
  return report;
}

std::set<std::shared_ptr<Recording>> Librarian::choose_work() {
  std::set<std::shared_ptr<Recording>> work;
  for (const auto& some : {library_->lively(), library_->next_in_turn(cursor_, kOldRecordingsInATurn)})
    work.insert(some.begin(), some.end());
  for (const auto& [id, maker] : makers_) work.insert(library_->find(id));
  for (const LectureId id : std::exchange(damaged_, {})) work.insert(library_->find(id));
  for (auto room = room_for_old_copies(); room > 0 && !waiting_.empty(); --room)
    work.insert(library_->find(waiting_.extract(waiting_.begin()).value()));
  work.erase(nullptr);
  return work;
}

std::ptrdiff_t Librarian::room_for_old_copies() const {
  return kOldCopiesAtOnce -
         std::ranges::count_if(makers_, [](const auto& each) { return each.second.is_busy(); });
}

void Librarian::tend(const std::shared_ptr<Recording>& recording, const RecorderNews& news, Report& report) {
  recording->obey();
  RecordingNote note = recording->note();
  const LectureId id = note.lecture;
  if (note.is_deleted) {
    kept_.erase(id);
    makers_.erase(id);
    if (!cleared_.contains(id)) {
      recording->clear();
      recording->review();
      if (!news.tapes(id)) cleared_.insert(id);
    }
    if (note.has_expired && keep_days_ > 0 && note.is_older_than(keep_days_ + kExpiredNoteDays)) {
      library_->forget(id);
      cleared_.erase(id);
    }
    return;
  }
  cleared_.erase(id);
  kept_.insert(id);
  if (!note.has_ended && !news.tapes(id) && news.has_ended(id)) {
    const Timekeeper times = news.times.contains(id) ? news.times.at(id) : Timekeeper({}, {}, note);
    recording->set_lacks_end(note.lacks_end ||
                             (!news.fed_to_the_end.contains(id) && !times.has_all_that_was_public(note)));
    note.has_ended = true;
    recording->learn(note);
  }
  if (note.lacks_end && note.is_unjudged && note.age > kMadeUpForWithin && note.age < kLossToldFor) {
    report.fault = "It lacks a part of " + format_lecture_id(id) +
                   ", which began under an earlier release. It says so for a day, or until that is deleted.";
    damaged_.insert(id);
  }
  if ((note.bytes > 0 || note.is_damaged()) && note.is_older_than(keep_days_)) {
    log_event(LogLevel::kInfo, "recording deleted",
              {{"lecture", format_lecture_id(id)}, {"cause", "recorder.keep_days"}});
    return library_->expire(*recording);
  }
  if (note.has_ended && note.is_blank()) return library_->expire(*recording);
  if (!note.has_ended && !note.orders.cuts.empty()) report.cut_captions[id] = recording->cut_captions();
  recording->review();
  make_copy(recording, news, report);
}

void Librarian::make_copy(const std::shared_ptr<Recording>& recording, const RecorderNews& news,
                          Report& report) {
  const RecordingNote note = recording->note();
  const LectureId id = note.lecture;
  const bool is_in_hand = makers_.contains(id);
  if (!is_in_hand && !note.needs_copy() && !note.needs_erasing()) return;
  const bool may_start =
      !note.has_ended || (is_in_hand && makers_.at(id).is_busy()) || room_for_old_copies() > 0;
  if (!is_in_hand && !may_start) {
    waiting_.insert(id);
    return;
  }
  // The recorder's own loop must outweigh them all, since only the archive cannot be made again.
  const bool has_share = !is_in_hand && std::ranges::count_if(makers_, [](const auto& each) {
                                          return each.second.has_share();
                                        }) < measure_room().busy_threads();
  CopyMaker& maker = makers_.try_emplace(id, program_, recording, has_share).first->second;
  if (maker.keeps_failing(monotonic_now())) {
    report.fault =
        "It cannot make the copy of " + format_lecture_id(id) + " that students play. Its log says why.";
  }
  TwinPorts twins = news.ports;
  std::erase_if(twins, [&](const auto& each) { return !note.recorders.contains(each.first); });
  if (!maker.poll(monotonic_now(), may_start, self_, std::move(twins))) makers_.erase(id);
}

}  // namespace holdfast::inline service
