#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "core/base/age_mark.h"

namespace holdfast::inline media {

// Tells when a live sender made what bears a stamp. Stamps may lose time, but gain none. So nothing was made
// later than the arrival of any later stamp allows, nor earlier than the least delay that was ever seen.
// Any thread may call.
class SenderClock {
 public:
  // A sender that has not begun to catch up for minutes is still believed to be so late. For the rest, its
  // stamps have lost time.
  static constexpr Duration kLongestQueue = 30s;

  struct Opening {
    Duration latency{};  // for which every packet is known to be held on its way
    // Until then the least delay may not have been seen, and all may be older by `doubt`.
    Instant settles_at = kLongAgo;
    Duration doubt{};
    bool begins_live = false;  // its sender queues no sound, so any time that its stamps lack was lost
  };

  // What it knows of the sender stays, if the stamps go on from those of the last opening.
  void open(const Opening& opening);
  // `stamp` is the sender's own plus `offset`, which changes at a joint.
  void on_read(Instant now, Duration stamp, Duration offset = {}, bool is_joint = false);
  // Of what was `read` at that time. Nothing, if no packet of this opening has been told.
  std::optional<Made> made(Instant now, Duration stamp, Instant read);

 private:
  // An origin is the instant of stamp 0, had a packet come with no delay. These are by the sender's stamps.
  struct Sender {
    Duration first_stamp;
    Duration last_stamp;
    Instant least_origin = kNever;
    // The least of each window since it last caught up at all. The last has had packets for `flowed`.
    std::deque<Instant> recent_origins{kNever};
    Duration flowed{};

    void note_origin(Instant origin, Duration passed);
  };

  std::mutex mutex_;
  Opening opening_;
  std::optional<Sender> sender_;
  Instant read_at_;
  Duration offset_{};
  std::map<Duration, Instant> earliest_origins_;  // from each joint on
  std::map<Duration, Instant> latest_origins_;    // up to each stamp, so they rise
};

}  // namespace holdfast::inline media
