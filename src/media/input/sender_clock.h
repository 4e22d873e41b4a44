#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "core/base/age_mark.h"

namespace holdfast::inline media {

// Tells when a live sender made what bears a stamp. Stamps may lose time, but gain none. So nothing was made
// later than the arrival of any later stamp allows, nor earlier than the least delay that was ever seen.
// That is never forgotten, since a queue may stand for good and still bring what was private.
// Any thread may call.
class SenderClock {
 public:
  struct Opening {
    Duration latency{};  // for which every packet is known to be held on its way
    // Until then the least delay may not have been seen, and all may be older by `doubt`.
    Instant settles_at = kLongAgo;
    Duration doubt{};
    bool begins_live = false;  // its sender queues no sound, so any time that its stamps lack was lost
  };

  // What it knows of the sender stays, if the stamps go on from those of the last opening.
  void open(const Opening& opening);
  // Its sender has hung up, so no later opening brings that one's queue.
  void note_goodbye();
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
  };

  std::mutex mutex_;
  Opening opening_;
  std::optional<Sender> sender_;
  bool has_had_goodbye_ = false;
  Instant read_at_;
  Duration offset_{};
  std::map<Duration, Instant> earliest_origins_;  // from each joint on
  std::map<Duration, Instant> latest_origins_;    // up to each stamp, so they rise
};

}  // namespace holdfast::inline media
