#include "service/recorder/merged_folders.h"

#include "media/archive/archive_writer.h"
#include "media/replay/publish.h"
#include "service/recorder/inventory.h"
#include "service/recorder/order_book.h"
#include "service/recording_note/recording_note.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;

// An empty one if it has none.
RecordingNote note_in(const fs::path& folder) try {
  return read_notes(content_of(folder / kNoteFile)).at(0);
} catch (const std::logic_error&) {
  return {};
}

const char* doubt_of(const fs::path& folder, const RecordingNote& note) {
  if (!has_archive_ended(folder))
    return "a folder has no mark of the lecture's end, so the export may stop early";
  if (note.lacks_end) return "its recorder was away at the lecture's end, so the export may stop early";
  if (note.begins_late()) return "its recorder was away at the lecture's start, so the export may begin late";
  if (note.lacks_middle) return "its recorder was away for a part, so the export may have a hole";
  std::uint64_t bytes = 0;
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    if (each.path().extension() == kArchiveExtension) bytes += each.file_size();
  }
  return note.is_damaged() || bytes < note.bytes
             ? "this archive has lost a part, so the export may have a hole"
             : nullptr;
}

struct Contents {
  RecordingNote note;
  Inventory inventory;

  // With no epoch in common, only the campus's time relates the two clocks.
  [[nodiscard]] Leads leads_over(const Contents& other) const {
    Leads leads = inventory.leads_over(other.inventory.summary());
    if (leads.since.empty() && note.bearings.lead && other.note.bearings.lead)
      leads.since[{}] = *note.bearings.lead - *other.note.bearings.lead;
    return leads;
  }
};

// What `own` has recorded shows that the lecture did not open with a pause, and to name a folder is to
// restore it.
Pauses missed_by(const Contents& own, const std::vector<Contents>& all) {
  Pauses missed;
  for (const Contents& other : all) {
    Pauses told = other.note.pauses;
    std::erase_if(told, [&](const auto& each) {
      return own.note.pauses.contains(each.first) || each.second.from == Pause::Time{};
    });
    merge_pauses(missed, told, own.leads_over(other));
  }
  return missed;
}

}  // namespace

MergedFolders::MergedFolders(const std::vector<fs::path>& paths) {
  std::vector<Contents> all;
  for (const fs::path& path : paths) {
    all.push_back({note_in(path), Inventory(path)});
    const fs::path folder = is_directory(path) ? path : path.parent_path();
    // A backup's note may be from before a cut.
    const RecordingNote note = note_in(folder);
    cuts_.merge(OrderBook({folder / "../orders"}).add(note.lecture, note.orders).cuts);
    folders_.push_back({.doubt = doubt_of(path, all.back().note)});
  }
  if (all.size() < 2) return;
  for (Contents& each : all) each.inventory.refresh();
  const Contents& common = *std::ranges::max_element(all, {}, [&](const Contents& own) {
    return std::ranges::count_if(all,
                                 [&](const Contents& other) { return !own.leads_over(other).since.empty(); });
  });
  for (std::size_t at = 0; at < all.size(); ++at) {
    Folder& folder = folders_[at];
    folder.leads = common.leads_over(all[at]);
    folder.missed = missed_by(all[at], all);
    if (all[at].inventory.earliest_in(folder.missed))
      folder.doubt = "a recorder missed a pause, which is left out, so the export may have a hole";
  }
}

CommonDate MergedFolders::common_date() const {
  return [folders = folders_](std::size_t copy, const ArchiveEntry& entry) -> std::optional<ArchiveWallTime> {
    const Folder& folder = folders.at(copy);
    if (is_off_the_record(folder.missed, entry)) return std::nullopt;
    return entry.received + folder.leads.at(entry.received);
  };
}

const char* MergedFolders::doubt() const {
  return std::ranges::all_of(folders_, &Folder::doubt) ? folders_.at(0).doubt : nullptr;
}

}  // namespace holdfast::inline service
