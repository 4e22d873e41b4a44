#pragma once

#include <map>
#include <set>

#include "media/archive/archive_files.h"
#include "service/recording_note/pauses.h"

namespace holdfast::inline service {

inline bool is_off_the_record(const Pauses& pauses, const ArchiveEntry& entry) {
  const DateSpan made = pauses.empty() ? DateSpan{} : entry.made();
  return is_off_the_record(pauses, entry.take(), made.from, made.until);
}

// Which entries one archive has, in stretches of a few seconds, so that two recorders can find what one of
// them lacks. Its calls wait for the disk, and throw what ArchiveFiles throws.
class Inventory {
 public:
  // The epoch, and above it the stretch's number. All captions are in one more.
  using Stretch = std::uint64_t;
  struct Totals {
    std::uint64_t digest = 0;
    std::uint64_t bytes = 0;
    // Of its frames and sound. A caption may be from long before or after.
    ArchiveWallTime first = ArchiveWallTime::max();
    ArchiveWallTime last;
    bool has_seals = false;
  };

  explicit Inventory(const std::filesystem::path& folder) : files_({folder}) {}

  // For entries that came before `upgraded_at`, it finds the date of the capture. Call it first.
  void redate(ArchiveWallTime upgraded_at);
  // Takes in what has been written since the last call.
  const Totals& refresh();

  // Of its entries, sorted.
  [[nodiscard]] std::vector<std::uint64_t> identities() const;
  // Their ids.
  [[nodiscard]] std::vector<std::uint64_t> captions_in(const Cuts& cuts) const;

  // Many frames in a row are missing from a take, and no cut accounts for that. Frames with no seal count
  // only if their lecture `cannot_pause`.
  [[nodiscard]] bool has_hole(const Cuts& cuts, bool cannot_pause) const;

  // These three are a conversation: one recorder's summary, the other's request, and the first one's answer.
  [[nodiscard]] std::string summary() const;
  [[nodiscard]] std::vector<std::string> requests(std::string_view summary) const;
  // A few megabytes at most. It leaves out what came after `until`, which the other is about to write anyway.
  [[nodiscard]] Bytes answer(std::string_view request, ArchiveWallTime until) const;
  // It has every entry that the request says its sender has.
  [[nodiscard]] bool holds(std::string_view request) const;
  // That archive has something of each stretch of this one.
  [[nodiscard]] bool is_spanned_by(std::string_view summary) const;
  // How far the clock that dates these entries is ahead of that of the summary's, if they differ greatly.
  [[nodiscard]] Leads leads_over(std::string_view summary) const;

  // The date of the first entry that is off the record.
  [[nodiscard]] std::optional<ArchiveWallTime> earliest_in(const Pauses& pauses) const;
  // Overwrites those entries on the disk, and the frames that were coded as changes of their pictures.
  void blank(const Pauses& pauses);
  void blank(const Cuts& cuts);
  // The same for what a crash has left of such entries.
  void blank_scraps(Pauses pauses);

 private:
  struct Item {
    std::uint64_t identity = 0;
    EntryPlace place;
    ArchiveWallTime date;
    DateSpan made;
    SourceTime captured{};
    std::uint32_t epoch = 0;
    Take take{};
    EntryKind kind{};

    [[nodiscard]] bool is_in(const Pauses& pauses) const {
      return is_off_the_record(pauses, take, made.from, made.until);
    }
  };
  struct Items {
    std::vector<Item> sorted;
    std::vector<Item> repeats;
    std::uint64_t digest = 0;
    // No item was made outside these.
    ArchiveWallTime first = ArchiveWallTime::max();
    ArchiveWallTime last;
    std::set<Take> takes;
  };

  [[nodiscard]] std::optional<FrameHeader> header_of(const Item& item) const;
  void note_origin(const ArchiveEntry& entry);
  void blank_with_changes(const std::function<bool(const Item&)>& goes);
  void blank_if(const std::function<bool(const Item&)>& goes);

  ArchiveFiles files_;
  std::map<Stretch, Items> stretches_;
  std::vector<std::pair<std::uint64_t, Item>> captions_;  // with their ids
  std::map<std::uint32_t, Duration> origins_;             // the date at which each epoch's clock began
  ArchiveWallTime upgraded_at_;
  Duration latest_input_{};  // the most by which an entry came after it was made
  Totals totals_;
};

}  // namespace holdfast::inline service
