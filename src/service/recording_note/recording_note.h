#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/tape/orders.h"
#include "service/recording_note/pauses.h"

namespace holdfast::inline service {

inline constexpr const char* kNoteFile = "recording.json";

// By these a recorder finds a recording's clock again after a restart, whatever its machine's says then.
struct ClockBearings {
  std::optional<Duration> lead;  // over the campus's time
  std::uint32_t epoch = 0;
  Pause::Time epoch_began;
  std::uint64_t fed_until_pause = 0;  // control's number of it, while no take has followed
  Pause::Time fed_at_the_end;         // when it heard of the lecture's end, if relays were feeding it

  friend bool operator==(const ClockBearings&, const ClockBearings&) = default;
};

// What a recorder knows of one recording. It keeps that beside the archive, and tells it to the other
// recorders and the operator.
struct RecordingNote {
  enum class Copy : std::uint8_t { kUnfinished, kWhole, kImpossible };
  static constexpr std::uint64_t kFormat = 2;

  LectureId lecture{};
  std::string stream;  // empty if it has been lost
  std::string title;
  std::set<std::uint32_t> recorders;  // all that have been given the lecture
  // Of its first frame or sound, and its last.
  std::chrono::sys_seconds from;
  std::chrono::sys_seconds until;
  bool has_ended = false;
  bool is_deleted = false;
  bool has_expired = false;  // it was deleted by this recorder's own keep_days, which may be wrong
  std::uint64_t digest = 0;  // the sum of its entries' identities
  std::uint64_t bytes = 0;
  // Of the copy that seeks:
  std::uint32_t copy = 0;  // the number of the one that is served, if any
  Copy copy_state{};
  double seconds = 0;
  // For how long a recorder has run since its end. No date goes into that, since any clock may have been
  // wrong.
  Duration age{};
  std::chrono::sys_seconds live_until;  // when its source was last live, if that is known
  // In a hall, as its plan had them:
  std::chrono::sys_seconds began;
  std::chrono::sys_seconds counted_since;
  std::chrono::sys_seconds last_picture;  // at the latest, by the next lecture's plan
  // Each deletion and each restore raises it, so that the later of them holds at every recorder.
  std::uint64_t life = 0;
  Pauses pauses;
  bool is_paused = false;  // its lecture goes on, off the record
  // It may have entries that no leader has judged, so control's pauses hold for what has no seal.
  bool is_unjudged = false;
  ClockBearings bearings;
  // No relay fed it from the beginning, or up to the end, and no other recorder has made up for that.
  bool lacks_start = false;
  bool lacks_end = false;
  bool lacks_middle = false;  // as Inventory::has_hole(), once it has ended
  // Up to then it has all that another recorder had. Before release 0.8.0 that was not noted.
  std::optional<std::chrono::sys_seconds> agreed_until;
  // What the archive had, for as long as it lacks some of that.
  std::uint64_t sound_digest = 0;
  std::uint64_t sound_bytes = 0;
  std::uint64_t mended_digest = 0;       // the last sound_digest of which it has got every entry back
  bool has_sound_copy = false;           // it was made before that damage, and so cannot be made again
  bool is_copy_marred = false;           // that copy has since been damaged too
  std::chrono::sys_seconds upgraded_at;  // entries from before then are dated by their arrival, as 0.6.0 did
  std::uint64_t format = kFormat;
  RecordingOrders orders;  // that its copy follows
  Cuts erased;             // those that have left its archive too
  // Just now; these are told, and not stored.
  bool is_unreadable = false;
  bool is_coding = false;

  friend bool operator==(const RecordingNote&, const RecordingNote&) = default;

  [[nodiscard]] bool is_damaged() const { return sound_bytes > 0; }
  [[nodiscard]] bool has_agreed() const { return agreed_until.value_or(until) >= until; }
  [[nodiscard]] bool begins_late() const { return lacks_start && deletions_in(pauses).empty(); }
  [[nodiscard]] bool lacks_a_part() const { return begins_late() || lacks_middle || lacks_end; }
  [[nodiscard]] bool is_of_a_hall() const { return began != std::chrono::sys_seconds{}; }
  [[nodiscard]] bool makes_up_for(const RecordingNote& damaged) const {
    return digest == damaged.sound_digest || (mended_digest != 0 && mended_digest == damaged.sound_digest);
  }
  [[nodiscard]] bool has_better_copy_than(const RecordingNote& other) const {
    return has_sound_copy && (!other.has_sound_copy || (other.is_copy_marred && !is_copy_marred));
  }
  [[nodiscard]] bool needs_copy() const { return copy_state == Copy::kUnfinished && bytes > 0; }
  [[nodiscard]] bool needs_erasing() const { return has_ended && bytes > 0 && erased != orders.cuts; }
  [[nodiscard]] bool leaves_out_as_much_as(const RecordingNote& other) const {
    return knows_all_of(pauses, other.pauses) && std::ranges::includes(orders.cuts, other.orders.cuts);
  }
  // All that it had has been blanked.
  [[nodiscard]] bool is_blank() const { return bytes > 0 && digest == 0 && !is_damaged(); }
  // Zero days are for good.
  [[nodiscard]] bool is_older_than(double days) const {
    return has_ended && days > 0 && age > days * std::chrono::days(1);
  }
};

// For an order that is given now.
std::uint64_t life_after(std::uint64_t life);

// As a JSON list, whose readers pass over the fields that they do not know.
std::string write_notes(const std::vector<RecordingNote>& notes);
// Throws std::invalid_argument.
std::vector<RecordingNote> read_notes(std::string_view text);

// The readers of these throw likewise.
std::string write_orders(const AllOrders& all);
AllOrders read_orders(std::string_view text);
std::string format_cut(const Cut& cut);
Cut parse_cut(const std::string& text);

// A recorder lists its notes in pages, by id.
inline constexpr std::size_t kNotesInAPage = 2000;
std::string page_query(LectureId after);
bool is_last_page(const std::vector<RecordingNote>& page, LectureId after);
// `ask` gives the page for a query.
std::vector<RecordingNote> read_pages(
    const std::function<std::vector<RecordingNote>(const std::string&)>& ask);

}  // namespace holdfast::inline service
