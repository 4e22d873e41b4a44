#include "service/recorder/twins.h"

#include <utility>

#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kSweepPeriod = 10min;
constexpr Duration kSweepingInAVisit = 2s;
// To check one takes longer than to fetch it.
constexpr std::size_t kArchivesAtOnce = 3;
constexpr Duration kOldAfter = 10min;
constexpr std::uint64_t kRoomForLectures = 200'000'000;
// Only a deletion by dates covers it.
constexpr Take kLatestTake{UINT32_MAX};

std::string_view host_in(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

void take_note(Holdings& holdings, const RecordingNote& note, bool is_lively) {
  holdings.covered.erase(note.lecture);
  holdings.lesser.erase(note.lecture);
  if (!note.has_ended || note.is_deleted || note.is_unreadable) {
    holdings.ended.erase(note.lecture);
    return;
  }
  const Holdings::Held held{note.digest,
                            note.bytes,
                            note.lacks_end,
                            note.is_damaged(),
                            note.copy_state == RecordingNote::Copy::kUnfinished,
                            note.has_sound_copy};
  if (std::exchange(holdings.ended[note.lecture], held) != held && is_lively && note.age > kOldAfter)
    holdings.gained_at = monotonic_now();
}

}  // namespace

std::vector<RecordingNote> Twins::list(Twin& twin, const std::string& query) {
  twin.holdings.answers = false;
  std::vector<RecordingNote> notes = read_notes(call(twin, "/archives?expired=1&" + query));
  twin.holdings.answers = true;
  return notes;
}

Twins::Report Twins::visit_all(const std::function<RecorderNews()>& news) {
  const RecorderNews known = news();
  is_taping_ = !known.taped.empty();
  const std::uint64_t losses = library_->losses();
  const bool has_lost = std::exchange(losses_, losses) != losses;
  const bool is_retired = known.retired.contains(settings_.id.value());
  std::vector<const Holdings*> holdings;
  for (const ListedRecorder& other : known.others) {
    if (!twins_.contains(other.address))
      twins_.emplace(other.address, Twin{TwinPort(other.address, settings_.server)});
    Twin& twin = twins_.at(other.address);
    twin.holdings.recorder = other.id;
    twin.holdings.is_retired = known.retired.contains(other.id);
    twin.holdings.shares_host = host_in(other.address) == host_in(settings_.address);
    holdings.push_back(&twin.holdings);
    // One that was away may be back with another disk.
    if (!twin.holdings.answers) twin.swept_to.reset();
    if (has_lost || !twin.holdings.answers) twin.sweep_at = kLongAgo;
    try {
      visit(twin, is_retired, news);
      twin.has_failed = false;
    } catch (const std::exception& error) {
      fetches_.clear();
      if (!std::exchange(twin.has_failed, true)) {
        log_event(LogLevel::kWarn, "archives not compared",
                  {{"recorder", other.id}, {"cause", error.what()}});
      }
    }
  }
  Report report{std::exchange(filled_, 0), second_copies_.review(monotonic_now(), is_retired, holdings)};
  report.has_more_to_fetch =
      std::exchange(has_fetched_files_, false) || (!has_asked_for_orders_ && !known.knows_nobody);
  report.has_asked_for_orders = has_asked_for_orders_ = !known.knows_nobody;
  report.has_all_orders =
      !known.knows_nobody && std::ranges::all_of(known.others, [this](const ListedRecorder& other) {
        return twins_.at(other.address).has_told_orders;
      });
  // A folder that it could not read may be a recording's only one.
  if (is_retired && known.taped.empty() && report.lone_recordings == 0 && library_->fault().empty())
    report.handed_over_with = known.retired;
  return report;
}

void Twins::visit(Twin& twin, bool is_retired, const std::function<RecorderNews()>& news) {
  std::exception_ptr failure;
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const std::runtime_error&) {
      failure = std::current_exception();  // one bad archive must not hold up the rest
      twin.sweep_at = std::min(twin.sweep_at, monotonic_now() + kSweepingInAVisit);
    }
  };
  std::erase_if(twin.holdings.covered,
                [&](const auto& each) { return !twin.holdings.ended.contains(each.first); });
  const auto compare_with = [&](const RecordingNote& theirs) {
    // Only for one that has not ended here does it matter whether it is being taken.
    compare(twin, theirs, !library_->note_of(theirs.lecture).has_ended && news().tapes(theirs.lecture));
  };
  const auto await_fetches = [&](std::size_t most_left) {
    while (fetches_.size() > most_left) {
      auto fetch = std::move(fetches_.front());
      fetches_.pop_front();
      attempt([&] {
        fetch.second.get();
        has_fetched_files_ = true;
        if (library_->note_of(fetch.first.lecture).digest == fetch.first.digest) compare_with(fetch.first);
      });
    }
  };
  const auto take = [&](const RecordingNote& theirs, bool is_lively = false) {
    take_note(twin.holdings, theirs, is_lively);
    const std::size_t fetches = fetches_.size();
    attempt([&] { compare_with(theirs); });
    if (fetches_.size() > fetches) fetches_.back().first = theirs;  // as it was told
    await_fetches(kArchivesAtOnce - 1);
    // A disk that takes no more is a reason to retire a recorder.
    attempt([&] { check_cover(twin, theirs, is_retired); });
  };
  const auto recent = read_pages([&](const std::string& query) { return list(twin, "recent=1&" + query); });
  try {
    twin.holdings.free_bytes = std::strtoull(call(twin, "/archives/room").c_str(), nullptr, 10);
    take_orders(twin);
  } catch (const std::runtime_error& error) {
    failure = std::current_exception();
    // Release 0.7.0 tells neither, and has no orders.
    if (std::string_view(error.what()).starts_with("404")) twin.has_told_orders = true;
  }
  for (const RecordingNote& theirs : recent) take(theirs, /*is_lively=*/true);
  await_fetches(0);
  // Students wait for its first round.
  if (has_asked_for_orders_) sweep(twin, take);
  await_fetches(0);
  if (failure) std::rethrow_exception(failure);
}

void Twins::sweep(Twin& twin, const std::function<void(const RecordingNote&)>& take) {
  const Instant began = monotonic_now();
  if (!twin.swept_to && began >= twin.sweep_at) {
    twin.swept_to = LectureId{};
    twin.sweep_at = began + kSweepPeriod;
  }
  auto& held = twin.holdings.ended;
  while (twin.swept_to) {
    const std::vector<RecordingNote> page = list(twin, page_query(*twin.swept_to));
    const bool is_last = is_last_page(page, *twin.swept_to);
    for (const RecordingNote& theirs : page) {
      if (theirs.lecture <= *twin.swept_to) continue;
      held.erase(held.upper_bound(*twin.swept_to), held.lower_bound(theirs.lecture));
      twin.swept_to = theirs.lecture;
      take(theirs);
      if (monotonic_now() > began + kSweepingInAVisit) return;
    }
    if (!is_last) continue;
    held.erase(held.upper_bound(*twin.swept_to), held.end());
    twin.swept_to.reset();
  }
}

void Twins::take_orders(Twin& twin) {
  const std::string answer = call(twin, "/archives/orders?known=" + twin.edition);
  twin.has_told_orders = true;
  if (answer.empty()) return;
  library_->obey(read_orders(answer.substr(answer.find('\n') + 1)));
  twin.edition = answer.substr(0, answer.find('\n'));
}

void Twins::compare(Twin& twin, RecordingNote theirs, bool is_taped) {
  const RecordingNote own = library_->note_of(theirs.lecture);
  const bool is_known = own.lecture != LectureId{};
  // That counts only once it has fetched all.
  const bool has_start = !std::exchange(theirs.lacks_start, true);
  // Only an operator's deletion spreads, and only a restore undoes it. An age is judged by its own keep_days.
  if (theirs.has_expired && own.has_ended && !own.is_deleted) library_->adopt(theirs);
  if (theirs.has_expired && is_known && !own.is_deleted && theirs.life >= own.life &&
      !knows_all_of(own.pauses, theirs.pauses)) {
    const std::shared_ptr<Recording> recording = library_->open(theirs);
    recording->revive(theirs);
    learn_pauses(twin, theirs, *recording);
  }
  if (theirs.has_expired && !is_known && !is_taped && !theirs.pauses.empty() &&
      !theirs.is_older_than(settings_.keep_days) &&
      !std::filesystem::exists(library_->folder_of(theirs.lecture)))
    library_->open(theirs)->expire_as(theirs);
  if (theirs.has_expired) return;
  // Release 0.7.0 tells and learns of a deletion only by a note.
  if (theirs.is_deleted && !is_known) library_->open(theirs)->erase(theirs.life);
  if (theirs.is_deleted) return library_->obey({{theirs.lecture, {.life = theirs.life, .is_deleted = true}}});
  if (!is_known && !theirs.recorders.contains(settings_.id.value())) return;
  if (theirs.is_blank() && (!is_known || own.is_deleted)) return;
  const bool is_restored = theirs.life > own.life;
  // Of what was deleted in a pause, it takes back only what the other has left when it has done so too.
  if (own.is_deleted && !is_restored &&
      (!own.has_expired || !knows_all_of(theirs.pauses, own.pauses) ||
       (!own.pauses.empty() && is_off_the_record(theirs.pauses, kLatestTake, theirs.until, theirs.until))))
    return;
  if ((!is_known || own.is_deleted) &&
      (theirs.is_older_than(settings_.keep_days) || (!is_restored && own.is_older_than(settings_.keep_days))))
    return;
  const std::shared_ptr<Recording> recording = library_->open(theirs);
  recording->obey();
  if (recording->note().is_deleted && !recording->note().has_expired && theirs.life <= recording->note().life)
    return;
  if (theirs.life < own.life) theirs.pauses = without_deletions(theirs.pauses);
  const bool is_final = std::exchange(theirs.has_ended, false);
  try {
    recording->revive(theirs);
    recording->learn(theirs);
  } catch (const std::runtime_error&) {
    // Blanking needs no free space.
    if (!knows_all_of(recording->note().pauses, theirs.pauses)) learn_pauses(twin, theirs, *recording);
    throw;
  }
  theirs.has_ended = is_final && !is_taped;
  const auto digests = [&] { return std::pair(theirs.digest, recording->note().digest); };
  const auto exhausted = twin.exhausted.find(theirs.lecture);
  if (!knows_all_of(recording->note().pauses, theirs.pauses) ||
      (digests().first != digests().second &&
       (exhausted == twin.exhausted.end() || exhausted->second != digests()))) {
    if (fetch_entries(twin, theirs, *recording)) return;
    if (is_final) twin.exhausted[theirs.lecture] = digests();
  }
  if (theirs.digest != 0) recording->agree(has_start);
  if (is_final && !is_taped && digests().first == digests().second) {
    recording->share_damage(theirs);
    if (theirs.lacks_end && !own.has_ended) recording->set_lacks_end(true);
  }
  if (is_final && !is_taped && recording->note().lacks_end && !theirs.lacks_end)
    recording->set_lacks_end(false);
  if (theirs.has_ended && !own.has_ended) recording->learn(theirs);
  if (theirs.has_ended && theirs.has_better_copy_than(own) && digests().first == digests().second)
    fetch_copy(twin, theirs, *recording);
}

void Twins::fetch_copy(const Twin& twin, const RecordingNote& theirs, Recording& recording) {
  if (recording.note().seconds > theirs.seconds + 1) return;  // each plays a part that the other does not
  const auto draft = recording.begin_copy(recording.repairs());
  twin.port.fetch_files(client_, theirs.lecture, theirs.copy, draft->folder);
  if (!(theirs.is_copy_marred ? is_copy_mostly_there(draft->folder) : is_copy_whole(draft->folder))) {
    std::filesystem::remove_all(draft->folder);
    throw std::runtime_error("its copy is damaged too");
  }
  sync_copy(draft->folder);
  recording.take_copy(*draft, theirs);
  recording.remove_unused_copies();
}

void Twins::check_cover(Twin& twin, const RecordingNote& theirs, bool is_retired) {
  const std::shared_ptr<Recording> recording = library_->find(theirs.lecture);
  if (!recording || theirs.digest == 0) return;
  const RecordingNote own = recording->note();
  if (own.digest == 0 || (own.has_ended ? own.digest == theirs.digest : !is_retired)) {
    twin.held_all.erase(own.lecture);
    return;
  }
  const bool can_be_asked = theirs.format > 0;  // release 0.6.0 cannot
  auto& found = twin.held_all[own.lecture];
  const Digests digests(theirs.digest, own.digest);
  if (twin.exhausted.contains(own.lecture) && twin.exhausted.at(own.lecture) == digests)
    twin.holdings.lesser.insert(own.lecture);
  if (found.first != digests) {
    found = {digests, own.digest == theirs.digest || (can_be_asked && holds_all(twin, *recording))};
    if (own.has_ended) return;  // it may have fetched some since that note, and have to make its copy again
  }
  if (found.second) twin.holdings.covered[own.lecture] = own.digest;
}

bool Twins::holds_all(const Twin& twin, Recording& recording) {
  const std::string query = "?lecture=" + format_lecture_id(recording.note().lecture);
  const std::string summary = call(twin, "/archives/summary" + query);
  return recording.is_spanned_by(summary) &&
         std::ranges::all_of(recording.requests(summary), [&](const std::string& request) {
           return request.size() == sizeof(Inventory::Stretch) ||
                  call(twin, "/archives/holds" + query, request) == "1";
         });
}

std::string Twins::learn_pauses(const Twin& twin, const RecordingNote& theirs, Recording& recording) {
  std::string summary = call(twin, "/archives/summary?lecture=" + format_lecture_id(theirs.lecture));
  recording.learn_pauses(theirs.pauses, summary, theirs.digest == 0 ? theirs.bearings.lead : std::nullopt);
  return summary;
}

void Twins::begin_fetching_files(const Twin& twin, const RecordingNote& theirs) {
  const auto fetch = [port = twin.port, recording = library_->open(theirs), id = theirs.lecture] {
    HttpClient client;
    const auto draft = recording->begin_copy(recording->repairs());
    port.fetch_files(client, id, 0, draft->folder);
    sync_copy(draft->folder);
    recording->take_archive(draft->folder);
    log_event(LogLevel::kInfo, "archive fetched",
              {{"lecture", format_lecture_id(id)}, {"bytes", recording->note().bytes}});
  };
  fetches_.emplace_back(theirs, std::async(std::launch::async, fetch));
}

bool Twins::fetch_entries(Twin& twin, const RecordingNote& theirs, Recording& recording) {
  const std::string id = format_lecture_id(theirs.lecture);
  const bool takes_files =
      theirs.has_ended && theirs.format >= 2 && theirs.digest != 0 && recording.note().bytes == 0;
  if (takes_files) recording.learn_pauses(theirs.pauses, "");
  const std::string summary = takes_files ? "" : learn_pauses(twin, theirs, recording);
  const RecordingNote own = recording.note();
  // It has yet to blank what it took in a pause, or a cut.
  if (!knows_all_of(theirs.pauses, own.pauses) || !std::ranges::includes(theirs.erased, own.erased))
    return true;
  // What another recorder has already must not take the room of what only this one can keep.
  std::uint64_t lacking = theirs.bytes - std::min(theirs.bytes, own.bytes);
  for (const auto& [note, fetch] : fetches_) lacking += note.bytes;
  if (is_taping_ && std::filesystem::space(library_->folder()).available < lacking + kRoomForLectures)
    return true;
  if (takes_files) {
    begin_fetching_files(twin, theirs);
    return true;
  }
  std::size_t filled = 0;
  for (std::string& request : recording.requests(summary)) {
    const std::string entries = call(twin, "/archives/entries?lecture=" + id, std::move(request));
    filled += recording.fill({reinterpret_cast<const std::uint8_t*>(entries.data()), entries.size()}, summary,
                             /*knows_pauses=*/true);
  }
  filled_ += filled;
  if (filled > 0) log_event(LogLevel::kInfo, "archive filled", {{"lecture", id}, {"entries", filled}});
  return filled > 0;
}

}  // namespace holdfast::inline service
