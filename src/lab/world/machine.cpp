#include "lab/world/machine.h"

#include <cmath>

namespace holdfast::inline lab {

Machine::Machine(const World& world, Party first_server)
    : spec_(*world.scenario().hosts),
      has_encoders_(first_server.is_encoder()),
      random_(world.random(World::Stream::kStalls, first_server)),
      out_(from_milliseconds(spec_.queue_ms)),
      in_(from_milliseconds(spec_.queue_ms)),
      seconds_(world.end() / 1s + 1) {}

std::optional<TrueTime> Machine::send(TrueTime now, std::size_t wire_bytes, double mbps) {
  second(now).offered_bytes += wire_bytes;
  return pass(out_, now, wire_bytes, mbps);
}

std::optional<TrueTime> Machine::receive(TrueTime now, std::size_t wire_bytes, double mbps) {
  return pass(in_, now, wire_bytes, mbps);
}

// A packet crosses at the rate of the moment at which its turn comes, so a queue drains as a squeeze ends.
std::optional<TrueTime> Machine::pass(Bottleneck& queue, TrueTime now, std::size_t wire_bytes, double mbps) {
  const double turn_s = to_seconds(std::max(now, queue.free_at()));
  for (const HostsSpec::Squeeze& squeeze : spec_.squeezes) {
    if (squeeze.from_s <= turn_s && turn_s < squeeze.to_s)
      mbps = std::min(mbps, (has_encoders_ ? squeeze.encoder_mbps : squeeze.relay_mbps).value_or(mbps));
  }
  const std::optional<TrueTime> through = queue.pass(now, wire_bytes, mbps);
  if (through) second(now).longest_queue = std::max(second(now).longest_queue, *through - now);
  return through;
}

CardSecond& Machine::second(TrueTime now) {
  return seconds_[std::min<std::size_t>(now / 1s, seconds_.size() - 1)];
}

TrueTime Machine::Stalls::stands_until(TrueTime now) {
  if (spec_.stall_every_s == 0) return {};
  while (until_ <= now) {
    from_ = until_ + 1us + from_seconds(-spec_.stall_every_s * std::log(1 - random_.unit()));
    until_ = from_ + from_milliseconds(spec_.stall_ms.draw(random_));
  }
  return from_ <= now ? until_ : TrueTime{};
}

}  // namespace holdfast::inline lab
