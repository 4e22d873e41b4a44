#include "core/relay/section.h"

namespace holdfast::inline core {

Section::Section(const RelayConfig& config, const Stream& stream, const FleetMap& map, Admission& admission,
                 RelayHost& host, Recorder& recorder)
    : context_{config.id, stream,   map,        {map, config.id, Random(config.seed).fork(1)},
               host,      recorder, &admission, &membership_},
      membership_(stream, Notary(config.fleet_secret, config.stream), recorder),
      viewers_(config, context_, admission, membership_) {}

void Section::on_running(Instant now) {
  if (!context_.stream.is_cut_off(now)) census_.on_running(now);
}

void Section::on_sound(Instant now) {
  for (Seat* seat : seats()) seat->send_sound(now);
}

void Section::on_moved() {
  membership_.carry_over(attendees());
}

void Section::on_detached() {
  membership_.end_session(attendees());
}

void Section::on_members_lost(Instant now) {
  membership_.drop_all(now, attendees());
}

void Section::on_new_epoch() {
  membership_.end_epoch(attendees());
}

wire::Holdings Section::review(Instant now) {
  return membership_.review(now, attendees());
}

bool Section::has_members() {
  return std::ranges::any_of(attendees(), &Attendee::is_member);
}

void Section::add_load(Load& load) const {
  load.freezes += context_.freezes;
  for (const Seat* seat : seats()) {
    ++(seat->attendee().is_member_anywhere() ? load.members : load.guests);
    if (seat->path().whole_loss() > 0.05) ++load.lossy;
    if (seat->is_lent()) ++load.lent;
  }
}

void Section::describe(Instant now, RelayStatus& status) const {
  status.census = census_.take(now, seats());
  status.connections = static_cast<std::uint32_t>(viewers_.connections());
  status.only_counted = static_cast<std::uint32_t>(viewers_.attendance().only_counted());
  status.owes_release = viewers_.attendance().owes_release();
  status.redirects = viewers_.door().redirects();
  status.sent_bytes = context_.sent_bytes;
  status.repair_bytes = context_.repair_bytes;
  status.dropped_connections = viewers_.door().dropped_connections();
}

}  // namespace holdfast::inline core
