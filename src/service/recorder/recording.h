#pragma once

#include <memory>

#include "media/archive/archive_writer.h"
#include "service/recorder/inventory.h"
#include "service/recorder/library_commons.h"
#include "service/recorder/recording_clock.h"
#include "service/recording_note/recording_note.h"
#include "service/server/snapshot.h"

namespace holdfast::inline service {

inline constexpr const char* kStreamFile = "stream";

// One lecture's folder. Thread-safe. The calls from learn() on wait for the disk, and throw
// std::runtime_error if that fails.
class Recording {
 public:
  // A copy in the making, whose folder stays for as long as this does.
  struct Draft {
    std::uint32_t number = 0;
    std::uint32_t repairs = 0;  // when it was begun
    std::filesystem::path folder;
  };

  Recording(std::filesystem::path folder, const RecordingNote& note, bool is_stored,
            std::shared_ptr<LibraryCommons> commons);

  [[nodiscard]] RecordingNote note() const;
  // Rises whenever a hole is filled, which a copy that was begun before then still has.
  [[nodiscard]] std::uint32_t repairs() const { return repairs_; }
  // False for a copy that was begun then, if it may show what is off the record.
  [[nodiscard]] bool may_serve(std::uint32_t repairs_at_start) const { return repairs_at_start >= fit_from_; }
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path copy_folder(std::uint32_t number) const;
  // The one that is served, or the one before it, which players have a while to leave.
  [[nodiscard]] bool offers_copy(std::uint32_t number) const {
    return number != 0 && (number == note().copy || number == former_copy_);
  }
  void set_coding(bool is_coding) { is_coding_ = is_coding; }
  // Other recorders then look at it again.
  void touch() { commons_->lively.add(note().lecture); }
  // It is damaged or badly made, so it is made again.
  void doubt_copy(std::uint32_t number);
  // Other recorders then do not count on it.
  void set_unreadable(bool is_unreadable);

  // Takes over who records it, its names, its end and its age.
  void learn(const RecordingNote& other);
  // Of a lecture that goes on.
  void follow(const RecordingClock& clock, const ClockBearings& bearings, bool is_paused);
  // Takes another recorder's deletions, and the pauses that release 0.7.0 placed, with that one's summary. It
  // blanks what it has of those.
  // A blank archive shares no entry by which to compare the clocks, so its lead over the campus's time
  // serves.
  void learn_pauses(const Pauses& pauses, std::string_view summary,
                    std::optional<Duration> blank_ones_lead = {});
  // Brings the note up to date with the archive.
  void review();
  // The same, when the files are no longer what they were.
  void read_again();
  // It has just what that one has, and so is as damaged or as mended.
  void share_damage(const RecordingNote& other);
  // It has all that another recorder has so far.
  void agree(bool has_start);
  void set_lacks_end(bool lacks_end);
  std::shared_ptr<const Draft> begin_copy(std::uint32_t repairs);
  // True while a former copy has yet to go.
  bool remove_unused_copies();
  // Of one that has no entries. Another recorder's archive has been fetched to `files`.
  void take_archive(const std::filesystem::path& files);
  // Serves the sound copy of that other recorder.
  void take_copy(const Draft& fetched, const RecordingNote& other);
  void serve_copy(std::uint32_t number, RecordingNote::Copy state, std::uint32_t repairs_at_start);

  // Enters its own deletions in the library's book, and follows all that this has for it.
  void obey();
  // They have been bridged.
  void erase_cuts(const Cuts& cuts);
  // Only the note stays, so that no other recorder gives it back. A recording of a later life is left alone.
  void erase(std::uint64_t life);
  // Of a lecture that goes on, so later takes are recorded.
  void erase_through(Take last);
  void expire();
  // Of one that it never had, it keeps the other's deletions for those that are down.
  void expire_as(const RecordingNote& other);
  // Of one that is deleted, it removes what a writer has added since.
  void clear();
  // Joins the life of another recorder's recording, if that is later, or this one has only expired.
  void revive(const RecordingNote& other);

  // As Inventory's.
  std::vector<std::uint64_t> cut_captions();
  std::string summary();
  std::vector<std::string> requests(std::string_view summary);
  bool holds(std::string_view request);
  bool is_spanned_by(std::string_view summary);
  Bytes answer(std::string_view request);
  // Appends an answer's entries, and gives their number. `summary` is that of the one who answered.
  // If that one `knows_pauses`, its word holds at their edges.
  std::size_t fill(ByteView answer, std::string_view summary = {}, bool knows_pauses = false);

 private:
  Inventory& inventory();
  void compare_with_note(const Inventory::Totals& totals);
  void note_mended();
  void list_entries();
  void blank_pauses();
  void outdate_copy();
  void withdraw_copy();
  void cut_served_copy(const Cuts& cuts);
  void bury(std::uint64_t life, bool has_expired);
  void remove_archive();
  void remove_copies(const std::set<std::filesystem::path>& spared = {}) const;
  void set_age(Duration age) { ended_at_ = commons_->uptime.load() - age; }
  [[nodiscard]] ArchiveWallTime date_now() const;
  void show();
  void publish();

  const std::filesystem::path folder_;
  const std::shared_ptr<LibraryCommons> commons_;
  Snapshot<RecordingNote> published_;
  std::atomic<Duration> ended_at_;  // by the library's uptime
  std::atomic<std::uint32_t> repairs_ = 0;
  std::atomic<std::uint32_t> fit_from_ = 0;
  std::atomic<std::uint32_t> doubted_copy_ = 0;
  std::atomic<std::uint32_t> former_copy_ = 0;
  std::atomic<bool> is_unreadable_ = false;
  std::atomic<bool> is_coding_ = false;
  std::mutex mutex_;
  RecordingNote note_;      // but for its age
  std::size_t stored_ = 0;  // a hash of what matters in the note on the disk
  std::vector<std::weak_ptr<const Draft>> drafts_;
  Instant former_goes_at_;
  std::unique_ptr<Inventory> inventory_;  // only while it is in use
  std::unique_ptr<ArchiveWriter> filler_;
  std::optional<std::set<std::uint64_t>> lost_;  // what a damaged archive still lacks, if that is known
  std::uint64_t listed_digest_ = 0;
  std::optional<RecordingClock> clock_;
  Instant used_at_;
  std::size_t filled_in_ = 0;  // since the last repair
  std::uint32_t last_copy_;
  bool is_blanking_ = false;  // it may still have something of a pause
  bool is_burying_;           // it is deleted, but its disk has yet to give up the archive
  bool was_live_;             // when this recorder last stopped
};

}  // namespace holdfast::inline service
