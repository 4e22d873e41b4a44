#include "service/relay_server/caption_port.h"

#include "service/server/server_basics.h"

namespace holdfast::inline service {

CaptionPort::CaptionPort(const ServerClock& clock, CaptionDesk& desk, const AddressBook& encoders,
                         std::optional<Relay>& relay, RelayHost& host)
    : clock_(clock),
      desk_(desk),
      encoders_(encoders),
      relay_(relay),
      host_(host),
      captions_(draw_seed(), *this) {}

Instant CaptionPort::poll(Instant machine_now) {
  const Instant now = clock_.from_machine(machine_now);
  for (wire::CaptionLine& line : desk_.take_lines(machine_now)) {
    const auto [epoch, source_now] = relay_->source_time(now);
    line.epoch = wire::epoch_tag(epoch);
    line.posted = source_now - line.age;
    // It may have been posted at another relay first.
    captions_.log().has(line.id) ? desk_.on_came_back(line.id) : captions_.post(now, line);
  }
  for (const wire::CaptionLine& line : captions_.log().take_news(now)) desk_.on_came_back(line.id);
  return captions_.poll(now);
}

std::vector<Figure> CaptionPort::figures() {
  return {{"relay_caption_lines_total", "Lines of captions that have reached it from the encoders",
           static_cast<double>(captions_.log().end())},
          {"relay_caption_refusals_total", "Posts of captions that it has refused",
           static_cast<double>(desk_.refusals())}};
}

}  // namespace holdfast::inline service
