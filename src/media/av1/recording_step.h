#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "core/source/source.h"
#include "media/av1/short_copy.h"

namespace holdfast::inline media {

// Compares this encoder's place in a recording with the leader's in the same one. Any thread may call.
class RecordingStep {
 public:
  void set_recording(RecordingMarks recording);
  // What looked like all of it has grown.
  void forget_whole();
  // The mark of its file up to the end of one more stretch, which may not have been read yet.
  void add_stretch(std::uint32_t mark);
  // Its file has been opened at this size, and all of its stretches have been added.
  void on_opened(Instant now, std::int64_t bytes);
  // A playlist has a key picture of that mark so far into it. Two encoders may have begun at different ones.
  void add_key(std::uint32_t mark, Duration at);
  // A playlist that was live has been played to its end, and is now a recording of that mark and length.
  void on_closed(std::uint32_t whole, Duration length);
  // It has been read for this length, and through so many stretches.
  void on_read(Duration length, std::uint32_t stretches);
  // It has no more than this length.
  void on_read_out(Duration length);
  // A picture from so far into it is being shown.
  void on_picture(Instant now, Duration played);
  // The end of the leader's copy is not told, since that one may be cut short.
  void on_leader(Instant now, const RecordingPlace& leaders);

  // Its file may hold only what the class has seen. It is to play none of it, and to be opened again and
  // again.
  [[nodiscard]] bool awaits_more() const;
  // And the leader has said so.
  [[nodiscard]] bool is_confirmed_short() const;
  // A standby's question, if `at_most` is the largest number, and otherwise the leader's answer.
  [[nodiscard]] CopyMark copy_mark(std::uint32_t at_most) const;
  // Its pictures are not those that the class has come to.
  [[nodiscard]] bool is_off() const;
  // When the leader's copy was at its beginning. None once this one has caught up and hears no leader.
  [[nodiscard]] std::optional<Instant> leaders_start(Instant now) const;
  [[nodiscard]] RecordingPlace place(Instant now) const;
  [[nodiscard]] Remainder remainder(Instant now) const;

 private:
  struct Key {
    std::uint32_t mark;
    Duration at;
  };

  [[nodiscard]] bool is_same_as(const RecordingMarks& other) const;
  [[nodiscard]] bool is_bound(Instant now) const;
  void compare(Instant now);
  void note_other_file(Instant now, const RecordingPlace& leaders);

  mutable std::mutex mutex_;
  RecordingMarks recording_;
  std::vector<std::uint32_t> stretches_;
  std::deque<Key> keys_;
  Duration before_start_{};  // of a closed playlist, at most
  Duration length_read_{};
  std::optional<Instant> start_;
  Instant leaders_start_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  bool is_off_ = false;
  bool goes_by_keys_ = false;
  std::optional<ShortCopy> short_copy_;  // it outlasts an opening
  bool awaits_more_ = false;
};

}  // namespace holdfast::inline media
