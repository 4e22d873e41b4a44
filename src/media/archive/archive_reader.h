#pragma once

#include <map>
#include <unordered_set>

#include "core/base/slots.h"
#include "media/archive/archive_files.h"

namespace holdfast::inline media {

struct PlayedEntry {
  EntryKind kind{};
  // On the lecture's clock, which begins with its first frame or sound. It rises from each frame to the next,
  // and from each packet of sound. A caption that came late may be earlier than what came before it.
  // A pause of over 10 s is cut short.
  Duration at{};
  ArchiveWallTime received;
  // One decoder takes them all, in this order. A key may have a new size, and several temporal units, of
  // which only the last is shown.
  std::optional<Frame> frame;
  Bytes opus;  // 20 ms
  std::string caption;
  std::uint32_t epoch = 0;
  SourceTime captured{};
  Duration shift{};     // from that epoch's clock to the lecture's
  bool is_cut = false;  // it must not be shown or heard, but later frames may need its picture
  // Likewise, since it came after a later capture had been played. No cut would find it at this time.
  bool is_behind = false;
};

// Gives the date of an entry of that copy on a clock that all the copies share, or nothing to leave it out.
using CommonDate = std::function<std::optional<ArchiveWallTime>(std::size_t copy, const ArchiveEntry& entry)>;

// Merges any copies of an archive into the one line that can be played. It leaves out repeats, frames whose
// reference is missing, keys that are not needed, and what a deposed leader went on to make. It throws what
// ArchiveFiles throws.
class ArchiveReader {
 public:
  static constexpr Duration kSettledAfter = 2s;

  // Each is a file, or a folder of them. With a `codec`, the time for which the picture is of another is a
  // pause.
  explicit ArchiveReader(std::vector<std::filesystem::path> copies,
                         std::optional<CodecId> codec = std::nullopt, CommonDate date_of = {})
      : files_(std::move(copies)), codec_(codec), date_of_(std::move(date_of)) {}

  // Their captions are then left out.
  void mark_cuts(Cuts cuts) { cuts_ = std::move(cuts); }
  // For each that next() passes over, since the line is whole there.
  void on_spare_checkpoint(std::function<void(const Frame&)> take) { take_spare_ = std::move(take); }

  // Takes in what has been written since. Of a lecture that goes on, next() then keeps each entry back for
  // 2 s, since one before it may still come.
  void follow(Instant now);
  // The same for an archive that is complete. Nothing is kept back.
  void read_to_end();
  std::optional<PlayedEntry> next();

  [[nodiscard]] const ArchiveFiles& files() const { return files_; }

 private:
  // The capture, the kind, a frame's id or a caption's turn, whether a frame is a copy, and the identity.
  using Order = std::tuple<SourceTime, EntryKind, std::uint64_t, bool, std::uint64_t>;
  struct Waiting {
    EntryPlace place;
    ArchiveWallTime received;
    Instant found_at;
  };
  using Queue = std::map<Order, Waiting>;
  // How far one epoch has been played.
  struct Line {
    std::uint32_t epoch = 0;
    std::optional<Duration> shift;  // from its clock to the lecture's
    SourceTime captured{};
    SourceTime pictured{};  // the latest capture of a frame
    Slots<std::uint64_t> slots;
    FrameHeader frame;
    std::int64_t sound = -1;
  };

  void take_in(Instant now);
  Queue* choose_epoch();
  [[nodiscard]] bool is_next(const Frame& frame) const;
  [[nodiscard]] bool lacks_reference(const FrameHeader& header) const;
  std::optional<PlayedEntry> play(ArchiveEntry entry, std::optional<Frame> frame);

  ArchiveFiles files_;
  std::optional<CodecId> codec_;
  CommonDate date_of_;
  Cuts cuts_;
  std::function<void(const Frame&)> take_spare_;
  bool is_of_other_codec_ = false;  // the last frame was
  std::map<std::uint32_t, Queue> epochs_;
  std::unordered_set<std::uint64_t> captions_;
  Instant now_ = kLongAgo;
  Line line_;
  ArchiveWallTime received_;  // the latest of what has been played
  Duration frame_at_{-1};
  Duration sound_at_{-1};
  Duration end_{};
};

}  // namespace holdfast::inline media
