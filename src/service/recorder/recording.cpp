#include "service/recorder/recording.h"

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "media/archive/archive_reader.h"
#include "media/replay/copy_folder.h"
#include "service/recorder/entry_list.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;
using std::chrono::floor;
using std::chrono::seconds;
using Copy = RecordingNote::Copy;

constexpr Duration kWrittenWithin = 3s;
constexpr seconds kClockError{30};
constexpr Duration kRestAfter = 1min;

// Each recorder asks for checkpoints of its own, and a copy has no need of the other's.
std::size_t weight_of(const ArchiveEntry& entry) {
  if (entry.kind != EntryKind::kFrame) return entry.kind == EntryKind::kCaption ? kTrifle : 1;
  const std::optional<Frame> frame = Frame::verify(entry.body);
  if (!frame || is_copy(frame->header().kind)) return 0;
  return frame->header().on_spine() ? kTrifle : 1;
}

// Two recorders place a pause a little apart. They must yet come to have the same entries, and one at its
// edge may be the only key for minutes. Gives the change of date that takes an entry out from under such an
// edge.
Duration way_out(const Pauses& pauses, const DateSpan& made) {
  constexpr Duration kEdge = 2s;
  for (const auto& [revision, pause] : pauses) {
    if (made.from < pause.until && made.from + kEdge >= pause.until) return pause.until - made.from;
    if (made.until >= pause.from && made.until < pause.from + kEdge) return pause.from - made.until - 1us;
  }
  return {};
}

// While the source is live the disk's note has no such time, so that it need not be written each second.
RecordingNote as_stored(RecordingNote note) {
  if (!note.has_ended && note.live_until + kWrittenWithin >= note.until) note.live_until = {};
  note.is_unreadable = note.is_coding = false;
  return note;
}

// The figures of a lecture that goes on are found again at a start, so they alone cause few writes. Its
// clock starts again from `until`.
std::size_t hash_of(RecordingNote note) {
  if (!note.has_ended) {
    note.until = floor<std::chrono::minutes>(note.until);
    note.digest = note.bytes = 0;
    note.seconds = 0;
    note.agreed_until = {};
  }
  note.age = {};  // the library stores that
  return std::hash<std::string>()(write_notes({note}));
}

}  // namespace

Recording::Recording(fs::path folder, const RecordingNote& note, bool is_stored,
                     std::shared_ptr<LibraryCommons> commons)
    : folder_(std::move(folder)),
      commons_(std::move(commons)),
      note_(note),
      last_copy_(note.copy),
      is_burying_(note.is_deleted && !note.has_expired),
      was_live_(is_stored && !note.has_ended && note.live_until == std::chrono::sys_seconds{}) {
  set_age(std::exchange(note_.age, {}));
  note_.format = RecordingNote::kFormat;
  if (!note.has_ended) note_.seconds = seconds_of_copy(copy_folder(note.copy));
  published_.publish(note_);
  if (!is_stored || !note.has_ended) commons_->lively.add(note.lecture);
  if (is_stored) stored_ = hash_of(as_stored(note_));
}

RecordingNote Recording::note() const {
  RecordingNote note = published_.get();
  if (note.has_ended) note.age = commons_->uptime.load() - ended_at_.load();
  note.is_unreadable = is_unreadable_;
  note.is_coding = is_coding_;
  return note;
}

void Recording::set_unreadable(bool is_unreadable) {
  if (is_unreadable_.exchange(is_unreadable) != is_unreadable) touch();
}

void Recording::show() {
  if (published_.get() == note_) return;
  published_.publish(note_);
  commons_->lively.add(note_.lecture);
}

void Recording::publish() {
  show();
  const RecordingNote wanted = as_stored(note());
  const std::size_t hash = hash_of(wanted);
  if (stored_ == hash) return;
  commons_->lively.add(note_.lecture);
  if (note_.has_ended && !note_.is_deleted) mark_archive_ended(folder_);
  const std::string text = write_notes({wanted});
  replace_file(folder_ / kNoteFile, Bytes(text.begin(), text.end()));
  if (!note_.is_deleted && !note_.stream.empty() && !exists(folder_ / kStreamFile))
    replace_file(folder_ / kStreamFile, Bytes(note_.stream.begin(), note_.stream.end()));
  stored_ = hash;
}

Inventory& Recording::inventory() {
  used_at_ = monotonic_now();
  commons_->lively.add(note_.lecture);
  if (!inventory_) {
    auto fresh = std::make_unique<Inventory>(folder_);
    if (note_.upgraded_at != std::chrono::sys_seconds{}) fresh->redate(note_.upgraded_at);
    fresh->refresh();
    if (!note_.erased.empty()) fresh->blank(note_.erased);
    compare_with_note(fresh->refresh());
    lost_ = note_.is_damaged() ? find_lost_entries(folder_, note_.sound_digest, *fresh) : std::nullopt;
    inventory_ = std::move(fresh);
  }
  const Inventory::Totals& totals = inventory_->refresh();
  if (note_.is_deleted) return *inventory_;
  blank_pauses();
  note_.digest = totals.digest;
  note_.bytes = totals.bytes;
  if (note_.is_damaged() && (note_.digest == note_.sound_digest || (lost_ && lost_->empty()))) note_mended();
  if (totals.first <= totals.last) {
    note_.from = floor<seconds>(totals.first);
    note_.until = floor<seconds>(totals.last);
  }
  if (std::exchange(was_live_, false)) note_.live_until = std::max(note_.live_until, note_.until);
  show();
  // An open pause is release 0.7.0's, and an entry that is being written may be of a later take.
  Pauses closed = note_.pauses;
  std::erase_if(closed,
                [this](const auto& each) { return !note_.has_ended && each.second.until == Pause::kOpen; });
  inventory_->blank_scraps(std::move(closed));
  return *inventory_;
}

void Recording::compare_with_note(const Inventory::Totals& totals) {
  if (!note_.has_ended || note_.is_deleted || totals.digest == note_.digest) return;
  if (totals.bytes >= note_.bytes) {
    if (!note_.has_sound_copy) outdate_copy();
    return;
  }
  // Its copy may be all that is left of that part, so that stays.
  log_event(LogLevel::kError, "archive damaged",
            {{"lecture", format_lecture_id(note_.lecture)}, {"lost_bytes", note_.bytes - totals.bytes}});
  if (!note_.is_damaged()) {
    std::tie(note_.sound_digest, note_.sound_bytes) = std::tie(note_.digest, note_.bytes);
    note_.mended_digest = 0;
    note_.has_sound_copy = note_.copy != 0 && note_.copy_state == Copy::kWhole;
  }
  ++commons_->losses;
}

void Recording::note_mended() {
  note_.mended_digest = std::exchange(note_.sound_digest, 0);
  note_.sound_bytes = 0;
  lost_.reset();
  if (note_.has_sound_copy) outdate_copy();
}

void Recording::list_entries() {
  if (!inventory_ || !note_.has_ended || note_.is_deleted || note_.is_damaged()) return;
  if (std::exchange(listed_digest_, note_.digest) == note_.digest) return;
  note_.lacks_middle = inventory_->has_hole(note_.orders.cuts, note_.is_of_a_hall());
  try {
    write_entry_list(folder_, *inventory_);
  } catch (const std::runtime_error& error) {
    // Then only the former digest mends it.
    log_event(LogLevel::kWarn, "entries not listed",
              {{"lecture", format_lecture_id(note_.lecture)}, {"cause", error.what()}});
  }
}

void Recording::blank_pauses() {
  const Pauses& pauses = note_.pauses;
  const std::optional<ArchiveWallTime> earliest = inventory_->earliest_in(pauses);
  is_blanking_ = earliest.has_value();
  if (!earliest) return;
  // A copy that follows the archive has yet to reach its last seconds.
  const auto withdraw_if_copied = [&] {
    if (!note_.has_ended && clock_ && clock_->at(monotonic_now()) < *earliest + ArchiveReader::kSettledAfter)
      return;
    outdate_copy();
    withdraw_copy();
    remove_copies();  // first, since on a full disk the note could not be written
    publish();
  };
  try {
    withdraw_if_copied();  // before a crash can make it forget why
  } catch (const std::runtime_error&) {
    inventory_->blank(pauses);  // which needs no free space
    throw;
  }
  inventory_->blank(pauses);
  withdraw_if_copied();  // the disk may have been slow, or a copy begun meanwhile
}

void Recording::learn(const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  note_.recorders.insert(other.recorders.begin(), other.recorders.end());
  note_.live_until = std::max(note_.live_until, other.live_until);
  note_.began = std::max(note_.began, other.began);
  note_.counted_since = std::max(note_.counted_since, other.counted_since);
  note_.last_picture = std::max(note_.last_picture, other.last_picture);
  note_.is_unjudged = note_.is_unjudged || other.is_unjudged;
  note_.lacks_start = note_.lacks_start && other.lacks_start;
  if (note_.stream.empty()) note_.stream = other.stream;
  if (note_.title.empty() || (!note_.has_ended && !other.title.empty())) note_.title = other.title;
  const Duration age = note().age;
  const bool had_ended = note_.has_ended;
  if (!had_ended) {
    if (fs::exists(folder_)) inventory();
    note_.has_ended = other.has_ended;
    note_.is_paused = note_.is_paused && !other.has_ended;
  }
  // Links are judged by that time, and the clock of any recorder may have been ahead.
  if (note_.last_picture != std::chrono::sys_seconds{} && note_.live_until > note_.last_picture + kClockError)
    note_.live_until = note_.last_picture;
  set_age(other.life == note_.life ? std::max(age, other.age) : age);
  publish();
  if (had_ended) return;
  list_entries();
  publish();
}

void Recording::follow(const RecordingClock& clock, const ClockBearings& bearings, bool is_paused) {
  const std::scoped_lock lock(mutex_);
  clock_ = clock;
  if (!note_.has_ended) note_.bearings = bearings;
  note_.is_paused = is_paused && !note_.has_ended;
}

void Recording::learn_pauses(const Pauses& pauses, std::string_view summary,
                             std::optional<Duration> blank_ones_lead) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  Leads leads = inventory().leads_over(summary);
  if (leads.since.empty() && note_.digest != 0 && blank_ones_lead && note_.bearings.lead)
    leads.since[{}] = *note_.bearings.lead - *blank_ones_lead;
  // What it has recorded shows that the lecture did not open with a pause, whatever the other was told.
  Pauses told = pauses;
  for (auto& [revision, pause] : told) {
    const Duration lead = leads.at(pause.until);
    if (revision < kFirstDeletion && pause.from == Pause::Time{} && note_.digest != 0 &&
        note_.from + kWrittenWithin - lead < pause.until)
      pause.from = note_.until + 1s - lead;
  }
  merge_pauses(note_.pauses, told, leads);
  inventory();
  publish();
}

void Recording::review() {
  const std::scoped_lock lock(mutex_);
  if (const std::uint32_t doubted = doubted_copy_.exchange(0);
      doubted != 0 && doubted == note_.copy && (doubted == last_copy_ || note_.copy_state == Copy::kWhole)) {
    log_event(LogLevel::kError, "copy unfit",
              {{"lecture", format_lecture_id(note_.lecture)}, {"copy", doubted}});
    // A bad segment costs seconds, and a lost frame of the archive may cost all that follows.
    note_.is_copy_marred = note_.has_sound_copy && is_copy_mostly_there(copy_folder(doubted));
    if (!note_.is_copy_marred) outdate_copy();
  }
  list_entries();
  if (!note_.has_ended || is_blanking_) {
    inventory();
  } else if (monotonic_now() - used_at_ > kRestAfter) {
    inventory_.reset();
    filler_.reset();
  }
  publish();
}

void Recording::read_again() {
  const std::scoped_lock lock(mutex_);
  inventory_.reset();
  filler_.reset();
  if (fs::create_directory(folder_)) stored_ = 0;
  listed_digest_ = 0;
  inventory();
  publish();
}

void Recording::share_damage(const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  if (note_.is_damaged() && other.makes_up_for(note_)) {
    note_mended();
  } else if (!note_.is_damaged() && other.is_damaged() && !note_.makes_up_for(other)) {
    std::tie(note_.sound_digest, note_.sound_bytes) = std::tie(other.sound_digest, other.sound_bytes);
    if (note_.digest == 0) std::tie(note_.from, note_.until) = std::tie(other.from, other.until);
  } else {
    return;
  }
  publish();
}

void Recording::agree(bool has_start) {
  const std::scoped_lock lock(mutex_);
  if (note_.has_agreed() && !(has_start && note_.lacks_start)) return;
  note_.agreed_until = note_.until;
  note_.lacks_start = note_.lacks_start && !has_start;
  publish();
}

void Recording::set_lacks_end(bool lacks_end) {
  const std::scoped_lock lock(mutex_);
  note_.lacks_end = lacks_end && !note_.is_deleted;
  publish();
}

void Recording::take_archive(const fs::path& files) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted || inventory().refresh().bytes > 0) return;
  inventory_.reset();
  filler_.reset();
  for (const fs::directory_entry& each : fs::directory_iterator(files))
    fs::rename(each, folder_ / each.path().filename());
  inventory();
  publish();
}

void Recording::obey() {
  const std::scoped_lock lock(mutex_);
  RecordingOrders own = note_.orders;
  if (note_.is_deleted && !note_.has_expired) own.merge({.life = note_.life, .is_deleted = true});
  for (const auto& [key, deletion] : deletions_in(note_.pauses))
    own.merge({key - kFirstDeletion, false, deletion.through, deletion.until.time_since_epoch()});
  const RecordingOrders orders = commons_->orders.add(note_.lecture, own);
  const RecordingNote before = note_;
  const bool is_later = orders.life > note_.life;
  if (orders.is_deleted && orders.life >= note_.life &&
      (is_later || !note_.is_deleted || note_.has_expired)) {
    if (note_.bytes > 0) {
      log_event(
          LogLevel::kWarn, "recording deleted",
          {{"lecture", format_lecture_id(note_.lecture)},
           {"cause", "it has been ordered; to put a backup back, first run `holdfast recording restore`"}});
    }
    return bury(orders.life, /*has_expired=*/false);
  }
  if (is_later && orders.date == 0s) {
    note_.life = orders.life;
    note_.pauses = without_deletions(note_.pauses);
    note_.has_expired = note_.is_deleted;
    set_age({});
  } else if (orders.life >= note_.life && orders.through != Take{}) {
    note_.life = orders.life;
    note_.pauses.try_emplace(kFirstDeletion + orders.life,
                             Pause{.until = Pause::Time(orders.date), .through = orders.through});
  }
  if (!note_.is_deleted) note_.orders = orders;
  Cuts fresh;
  std::ranges::set_difference(note_.orders.cuts, before.orders.cuts, std::inserter(fresh, fresh.end()));
  if (!fresh.empty()) cut_served_copy(fresh);
  if (note_ == before) return;
  if (note_.pauses != before.pauses && exists(folder_)) inventory();
  publish();
}

void Recording::erase_cuts(const Cuts& cuts) {
  const std::scoped_lock lock(mutex_);
  if (note_.is_deleted) return;
  inventory().blank(cuts);
  note_.erased = cuts;
  inventory();
  publish();
}

void Recording::erase(std::uint64_t life) {
  const std::scoped_lock lock(mutex_);
  if (life >= note_.life) bury(life, /*has_expired=*/false);
}

void Recording::erase_through(Take last) {
  const std::uint64_t life = life_after(0);
  const std::scoped_lock lock(mutex_);
  // Encoders of release 0.7.0 will not seal what comes later either, so only its date tells it apart.
  if (const Inventory::Totals& totals = inventory().refresh(); totals.digest != 0 && !totals.has_seals)
    last = {};
  note_.life = std::max(note_.life + 1, life);
  note_.pauses[kFirstDeletion + note_.life] = {.until = date_now(), .through = last};
  inventory();
  publish();
}

ArchiveWallTime Recording::date_now() const {
  return clock_ ? clock_->at(monotonic_now()) : archive_wall_now();
}

void Recording::expire() {
  const std::scoped_lock lock(mutex_);
  if (!note_.is_deleted) bury(note_.life, /*has_expired=*/true);
}

void Recording::expire_as(const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (note_.bytes > 0) return;
  note_.pauses = other.pauses;
  note_.bearings = other.bearings;
  bury(other.life, /*has_expired=*/true);
  set_age(other.age);
}

void Recording::bury(std::uint64_t life, bool has_expired) {
  // Otherwise the folder may hold a backup that waits for the restart.
  is_burying_ = is_burying_ || !note_.is_deleted;
  set_age(note().age);
  note_ = {.lecture = note_.lecture,
           .stream = note_.stream,
           .recorders = note_.recorders,
           .from = note_.from,
           .until = note_.until,
           .has_ended = true,
           .is_deleted = true,
           .has_expired = has_expired,
           .live_until = note_.live_until,
           .life = life,
           // An expiry does not spread, but a deletion in a pause must.
           .pauses = has_expired ? deletions_in(note_.pauses) : Pauses{},
           .bearings = {.lead = note_.bearings.lead},
           .lacks_start = note_.lacks_start,
           .agreed_until = std::chrono::sys_seconds{}};
  fit_from_ = ++repairs_;
  is_blanking_ = false;
  listed_digest_ = 0;
  show();
  inventory_.reset();
  filler_.reset();
  // First, since on a full disk the note could not be written.
  if (is_burying_) remove_archive();
  publish();
}

void Recording::remove_archive() {
  std::error_code absent;
  for (const fs::directory_entry& each : fs::directory_iterator(folder_, absent)) {
    if (each.path().filename() != kNoteFile && each.is_regular_file()) fs::remove(each.path());
  }
  is_burying_ = is_burying_ && absent && absent != std::errc::no_such_file_or_directory;
  if (is_burying_) throw fs::filesystem_error("cannot list", folder_, absent);
}

// No writer adds the mark of the end, so files that have it are a backup.
void Recording::clear() {
  const std::scoped_lock lock(mutex_);
  if (!note_.is_deleted || (!is_burying_ && has_archive_ended(folder_))) return;
  remove_archive();
  remove_copies();
}

void Recording::revive(const RecordingNote& other) {
  const std::scoped_lock lock(mutex_);
  if (other.life > note_.life) {
    note_.life = other.life;
    note_.pauses = without_deletions(note_.pauses);
    set_age(other.age);
  } else if (!note_.has_expired) {
    return;
  } else if (!note_.pauses.empty() && knows_all_of(other.pauses, note_.pauses)) {
    // All that it is about to fetch is dated by the other's clock.
    note_.pauses = deletions_in(other.pauses);
    note_.bearings.lead = other.bearings.lead;
  }
  note_.is_deleted = note_.has_expired = false;
  publish();
}

std::vector<std::uint64_t> Recording::cut_captions() {
  const std::scoped_lock lock(mutex_);
  return inventory().captions_in(note_.orders.cuts);
}

std::string Recording::summary() {
  const std::scoped_lock lock(mutex_);
  return inventory().summary();
}

std::vector<std::string> Recording::requests(std::string_view summary) {
  const std::scoped_lock lock(mutex_);
  return inventory().requests(summary);
}

bool Recording::holds(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  return inventory().holds(request);
}

bool Recording::is_spanned_by(std::string_view summary) {
  const std::scoped_lock lock(mutex_);
  return inventory().is_spanned_by(summary);
}

Bytes Recording::answer(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  return inventory().answer(request, note_.has_ended ? ArchiveWallTime::max() : date_now() - kWrittenWithin);
}

std::size_t Recording::fill(ByteView answer, std::string_view summary, bool knows_pauses) {
  const std::scoped_lock lock(mutex_);
  if (answer.empty() || note_.is_deleted) return 0;
  const Leads leads = inventory().leads_over(summary);
  std::vector<ArchiveEntry> entries;
  for (ParsedEntry parsed; (parsed = parse_entry(answer, note_.lecture)).entry;
       answer = answer.subspan(parsed.size)) {
    ArchiveWallTime& date = parsed.entry->received;
    date += leads.at(date);
    if (knows_pauses && parsed.entry->take() == Take::kUnsealed)
      date += way_out(note_.pauses, parsed.entry->made());
    date = std::max(date, ArchiveWallTime{});
    ArchiveEntry& entry = *parsed.entry;
    if (!is_off_the_record(note_.pauses, entry) &&
        !is_cut(note_.erased, entry.kind, entry.epoch, entry.captured))
      entries.push_back(std::move(entry));
  }
  if (entries.empty()) return 0;
  for (const ArchiveEntry& entry : entries) {
    // A copy that follows the archive has yet to reach its last seconds.
    if (note_.has_ended || entry.received < note_.until) filled_in_ += weight_of(entry);
    // At the very end even a trifle changes a copy's length.
    if (note_.has_ended && entry.received + 1s >= note_.until) filled_in_ += kTrifle * weight_of(entry);
  }
  const bool is_repair = !note_.has_sound_copy && (filled_in_ >= kTrifle || note_.is_damaged() ||
                                                   note_.copy_state == Copy::kImpossible);
  if (is_repair) note_.copy_state = Copy::kUnfinished;
  publish();
  try {
    if (!filler_) filler_ = std::make_unique<ArchiveWriter>(folder_, note_.lecture);
    filler_->write(entries);
    filler_->sync();
  } catch (const std::system_error&) {
    filler_.reset();
    throw;
  }
  for (const ArchiveEntry& entry : entries) {
    if (lost_) lost_->erase(entry.identity());
  }
  if (is_repair) {
    filled_in_ = 0;
    ++repairs_;
  }
  inventory();
  return entries.size();
}

}  // namespace holdfast::inline service
