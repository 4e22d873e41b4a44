#include "core/relay/admission/link_sampler.h"

#include <utility>

#include "core/relay/seat.h"

namespace holdfast::inline core {

LinkGauge::Sample LinkSampler::take(Instant now, Duration upward_queue, std::span<Seat* const> seats) {
  LinkGauge::Sample sample{.upward_queue = upward_queue};
  sample.arrived_bytes = std::exchange(sent_to_children_, 0);
  for (Seat* seat : seats) {
    const std::size_t bytes = seat->take_arrived_bytes();
    sample.arrived_bytes += bytes;
    if (bytes == 0) continue;
    sample.viewer_queues.push_back(seat->path().queue());
    if (sample.whole_viewers > 0) continue;
    const Seat::Ration ration = seat->ration(now);
    sample.short_viewers += ration == Seat::Ration::kShort ? 1 : 0;
    sample.whole_viewers += ration == Seat::Ration::kWhole ? 1 : 0;
  }
  return sample;
}

}  // namespace holdfast::inline core
