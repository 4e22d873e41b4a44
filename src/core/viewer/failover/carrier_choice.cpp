#include "core/viewer/failover/carrier_choice.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// Of Link::kPatience each, so that no outage or slide looks like a throttle.
constexpr int kEnoughSpells = 3;
constexpr double kPoorFps = 20;
constexpr double kThrottledLoss = 0.1;
constexpr double kClearGain = 1.5;
constexpr int kEnoughPings = 25;
constexpr int kFirstRestSpells = 40;

}  // namespace

void CarrierChoice::on_notice(Instant now, const Link& feeder, std::uint64_t verified) {
  const Reading reading{now, verified, feeder.seat.arrivals.newest(), feeder.seat.losses.total()};
  if (std::exchange(read_, feeder.id) != feeder.id || last_.at < feeder.since) last_ = reading;
  if (now - last_.at < Link::kPatience) return;
  const Reading before = std::exchange(last_, reading);
  const double fps = static_cast<double>(verified - before.verified) / to_seconds(now - before.at);
  const wire::Notice& notice = feeder.seat.notice;
  const bool is_short =
      fps < kPoorFps && feeder.seat.asked_fps == 0 && notice.source == SourceState::kLive && !notice.starved;
  const bool looks_throttled = feeder.carrier == Carrier::kWebTransport && now >= next_trial_at_ &&
                               static_cast<double>(reading.lost - before.lost) >
                                   kThrottledLoss * static_cast<double>(reading.packets - before.packets) &&
                               notice.round_trip < set_.quickest() + Link::kStall / 4;
  const bool is_no_better =
      feeder.carrier == Carrier::kWebTransport || (is_short && fps < kClearGain * udp_fps_);
  const bool is_poor =
      set_.best_carrier() == Carrier::kWebTransport ? is_short && looks_throttled : is_no_better;
  poor_fps_ = is_poor ? poor_fps_ + fps : 0;
  poor_spells_ = is_poor ? poor_spells_ + 1 : 0;
  if (poor_spells_ == kEnoughSpells) change(now);
}

bool CarrierChoice::is_sounding(const Link& link) const {
  return link.carrier == Carrier::kWebSocket && set_.best_carrier() == link.carrier &&
         set_.is_at_feeder(link) && link.prompt_pings < kEnoughPings;
}

void CarrierChoice::change(Instant now) {
  if (set_.best_carrier() == Carrier::kWebTransport) {
    udp_fps_ = poor_fps_ / kEnoughSpells;
    set_.prefer(Carrier::kWebSocket);
  } else {
    next_trial_at_ = now + Link::kPatience * (kFirstRestSpells << std::min(failed_trials_++, 4));
    set_.prefer(Carrier::kWebTransport);
  }
  poor_fps_ = poor_spells_ = 0;
}

}  // namespace holdfast::inline core
