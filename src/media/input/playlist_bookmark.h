#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "media/input/demuxer.h"

namespace holdfast::inline media {

// Of its bytes and its timestamp.
std::size_t hash_of(const AVPacket& packet);

// Remembers how far a live playlist was played, since FFmpeg opens it again three segments from its end, or
// at its start once it is closed. It goes by content: a presenter who starts afresh uses the same names,
// numbers and timestamps again.
class PlaylistBookmark {
 public:
  enum class Found : std::uint8_t {
    kMore,       // the demuxer's next packet is the first to play
    kEnd,        // all of it has been played
    kOpenAgain,  // none of it has been, so it is another list, or it began too far on
  };

  // It resumes at a key of the `leading` track.
  explicit PlaylistBookmark(AVMediaType leading) : leading_(leading) {}

  // It is the one that the demuxer has just given.
  void on_played(const AVPacket& packet, const Demuxer& demuxer);
  [[nodiscard]] bool is_set() const { return !played_.empty(); }
  // FFmpeg waits for its old numbers if the presenter starts afresh. After this time the list is opened
  // again, which is soon enough for the presenter's first segment to be among the last three.
  [[nodiscard]] Duration patience(Duration in_hand = {}) const;
  // With the options for its next opening.
  [[nodiscard]] InputPlace adjusted(InputPlace place) const;
  tl::expected<Found, std::string> pass_over_played(Demuxer& demuxer, const InputPlace& place);

 private:
  [[nodiscard]] std::size_t mark_of(const AVPacket& packet, const Demuxer& demuxer) const;
  [[nodiscard]] bool was_played(const AVPacket& packet, const Demuxer& demuxer) const;

  const AVMediaType leading_;
  Duration longest_wait_{};
  Duration last_played_{};
  std::optional<Duration> first_new_;  // where to begin, unless the place to go on is found further back
  std::deque<std::size_t> played_;     // hashes of the latest key frames and sound
};

}  // namespace holdfast::inline media
