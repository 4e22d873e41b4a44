#pragma once

#include <optional>

#include "core/repair/path.h"
#include "core/repair/sound_track.h"

namespace holdfast::inline core {

// The sound's sending end on one link. Its messages wait behind no frame. Each has the packets that are new,
// and again those that may have been lost and could still come in time.
class SoundSender {
 public:
  struct Profile {
    Duration patience;      // the longest that the receiver takes to say what it holds
    bool reliable = false;  // the carrier resends by itself
    bool bundles = false;   // a receiver with time to spare gets fewer, larger messages
    bool records = false;   // no packet is too late for the receiver
  };

  // Whether new sound waits for the link's next pieces, if it has the time.
  enum class Batch : std::uint8_t { kNone, kAwaited, kLeaving };

  explicit SoundSender(const Profile& profile) : profile_(profile) {}

  // On any other link a burst of loss could outlast the time that riding leaves.
  [[nodiscard]] static bool suits_riding(const Path& path);

  void hear(Instant now, const wire::SoundHeld& held);
  // The next message that is due. Take all there are whenever the track has news, and after hear().
  // Sound that may ride waits longer for a batch, which saves sends and leaves less time to repair it.
  std::optional<wire::Writer> take(Instant now, std::uint32_t epoch, const SoundTrack& track,
                                   const Path& path, Batch batch = Batch::kNone, bool may_ride = false);
  // The track's news cannot have made a message due, so there is no need to take any.
  [[nodiscard]] bool rests(Instant now, const SoundTrack& track) const {
    return now < rests_until_ && track.last_out_of_order() <= sent_serial_;
  }

 private:
  struct Terms;

  // When it must leave, or leave again. A new one also goes with any other that is due.
  [[nodiscard]] Instant due_at(Instant now, const SoundTrack::Entry& entry, bool is_newest,
                               const Terms& terms) const;

  Instant rests_until_ = kLongAgo;
  std::uint64_t sent_serial_ = 0;
  Profile profile_;
  wire::SoundHeld held_;
  Instant heard_at_ = kLongAgo;
  Instant sent_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
