#include "core/repair/room.h"

#include <algorithm>

#include "core/repair/path.h"

namespace holdfast::inline core {
namespace {

constexpr float kLossWeight = 1.0F / 300;
constexpr float kClippedShare = 0.06F;
// A radio's jitter delays one answer by this much, and a queue delays several in a row.
constexpr Duration kLongestSample = 40ms;

constexpr Duration kProof = 1s;
constexpr Duration kRestAfterQueue = 3s;
constexpr Duration kRestAfterClipping = 10s;
constexpr int kMostLapses = 3;
constexpr Duration kLapseMemory = 15s;

}  // namespace

void Room::add_packet(std::size_t place, bool is_lost) {
  float& loss = place < kShortBurst ? head_loss_ : tail_loss_;
  loss += (static_cast<float>(is_lost) - loss) * kLossWeight;
  if (loss < 1e-6F) loss = 0;  // or it would decay into the slow subnormal numbers
}

void Room::add_answer(Instant now, Duration queue, bool is_fast) {
  const auto rest = [&](Duration span) { calm_from_ = std::max(calm_from_, now + span * (1 << lapses_)); };
  if (calm_from_ == kLongAgo || !is_fast) rest(kProof);
  usual_queue_ += (std::min(queue, kLongestSample) - usual_queue_) / 8;
  if (usual_queue_ > kTellingQueue) rest(kRestAfterQueue);
  // A policer or a shallow buffer shows no queue, and cuts off the end of each long burst.
  if (tail_loss_ > 2 * head_loss_ + kClippedShare) {
    tail_loss_ = 0;
    rest(kRestAfterClipping);
  }
  if (is_shown_ && now < calm_from_) lapses_ = std::min(lapses_ + 1, kMostLapses);
  if (now > calm_from_ + kLapseMemory) lapses_ = 0;
  is_shown_ = now >= calm_from_;
}

}  // namespace holdfast::inline core
