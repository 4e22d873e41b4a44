#pragma once

#include <optional>

#include "media/input/playlist.h"

namespace holdfast::inline media {

// Which segment of a media playlist comes next, through all that may happen to a live one.
class PlaylistPlace {
 public:
  // A live list is joined three segments from its end.
  explicit PlaylistPlace(Playlist list);

  // So that two lists of one lecture do not begin on either side of a discontinuity.
  void begin_beside(const PlaylistPlace& other);
  // The list has been read again. False if some segments have left it unplayed.
  bool update(Instant now, Playlist fresh);

  [[nodiscard]] const Playlist& list() const { return list_; }
  // Null until there is one.
  [[nodiscard]] const Playlist::Segment* next() const;
  void advance() { last_ = list_.segments.at(next_++); }

 private:
  [[nodiscard]] std::ptrdiff_t joints_ahead() const;
  [[nodiscard]] bool may_be_older_copy(const Playlist& fresh) const;
  void begin_at(std::size_t index);

  Playlist list_;
  std::size_t next_ = 0;
  std::optional<Playlist::Segment> last_;  // that was taken
  Instant behind_since_ = kNever;
};

}  // namespace holdfast::inline media
