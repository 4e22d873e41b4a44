#include "service/relay_server/caption_port.h"

#include "service/server/server_basics.h"

namespace holdfast::inline service {

CaptionPort::CaptionPort(const ServerClock& clock, CaptionDesk& desk, Relay& relay, ServerPort& fleet,
                         RelayHost& host, IsStranger is_stranger)
    : clock_(clock),
      desk_(desk),
      relay_(relay),
      fleet_(fleet),
      host_(host),
      is_stranger_(std::move(is_stranger)),
      captions_(draw_seed(), *this) {}

Instant CaptionPort::poll(Instant machine_now) {
  const Instant now = clock_.from_machine(machine_now);
  for (const wire::CaptionLine& line : captions_.log().take_news(now)) desk_.on_came_back(line.id);
  const auto is_overtaken = [&](std::uint64_t line, Duration age) {
    return captions_.log().is_overtaken(now, line, age);
  };
  for (wire::CaptionLine& line : desk_.take_lines(machine_now, std::ref(is_overtaken))) {
    const auto [epoch, source_now] = relay_.source_time(now);
    line.epoch = wire::epoch_tag(epoch);
    line.posted = source_now - line.age;
    // It may have been posted at another relay first.
    captions_.log().has(line.id) ? desk_.on_came_back(line.id) : captions_.post(now, line);
  }
  return captions_.poll(now);
}

}  // namespace holdfast::inline service
