#include "media/input/sound_pause.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// FFmpeg's bunches are up to 350 ms long.
constexpr Duration kShortestPause = 500ms;
// A sender that keeps sound waiting again so soon, with none missing, has long bunches. Those need the delay.
constexpr Duration kLongestBunch = 5s;

}  // namespace

bool SoundPause::has_waited_it_out(Duration sound, Duration picture, Instant now) {
  const std::optional<Packet> last = std::exchange(last_, Packet{sound, picture, now});
  if (!last) return false;
  // In a stall of the link no pictures come either, and a slide's timestamp leaps with no time passing.
  const bool has_waited = std::min(picture - last->picture, now - last->read) > kShortestPause;
  // Where only the first packet of a bunch has a timestamp, each step is as long as a bunch.
  const bool follows_hole = sound - last->sound > kShortestPause + (has_waited ? now - last->read : 0s);
  if (follows_hole) unexplained_wait_.reset();
  if (has_waited) {
    if (!unexplained_wait_ || sound - *unexplained_wait_ > kLongestBunch) paused_until_ = picture;
    unexplained_wait_ = sound;
  }
  return sound < paused_until_;
}

}  // namespace holdfast::inline media
