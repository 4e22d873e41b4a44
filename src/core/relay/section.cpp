#include "core/relay/section.h"

namespace holdfast::inline core {
namespace {

// Sound that rides has a few more holes. On a host with fewer seats it would save about 1% of a core.
constexpr std::size_t kFewestSeatsOfBusyHost = 100;

}  // namespace

Section::Section(const RelayConfig& config, const Stream& stream, const FleetMap& map,
                 AdmissionDesk& admission, RelayHost& host, Recorder& recorder)
    : context_{config.id, stream,   map,        {map, config.id, Random(config.seed).fork(1)},
               host,      recorder, &admission, &membership_},
      membership_(stream, Notary(config.fleet_secret, config.stream), recorder),
      viewers_(config, context_, admission, membership_) {}

void Section::on_running(Instant now) {
  membership_.on_running(now);
  if (!context_.stream.is_cut_off(now)) census_.on_running(now);
}

void Section::on_sound(Instant now) {
  constexpr std::size_t kAhead = 4;
  const auto all = seats();
  const SoundTrack& track = context_.stream.cache.sound();
  for (std::size_t at = 0; at < all.size(); ++at) {
    if (at + 4 * kAhead < all.size()) all[at + 4 * kAhead]->prefetch_rest();
    if (at + kAhead < all.size() && !all[at + kAhead]->rests_from_sound(now, track))
      all[at + kAhead]->prefetch_for_sound();
    if (!all[at]->rests_from_sound(now, track)) all[at]->on_sound(now);
  }
}

void Section::on_upheaval(Instant now, Upheaval upheaval) {
  if (upheaval == Upheaval::kMoved) membership_.carry_over(attendees());
  if (upheaval == Upheaval::kDetached) membership_.end_session(attendees());
  if (upheaval == Upheaval::kMembersLost) membership_.drop_all(now, attendees());
  if (upheaval == Upheaval::kNewEpoch) membership_.end_epoch(attendees());
}

wire::Holdings Section::review(Instant now, Hearing others) {
  context_.is_host_busy = context_.admission->room().seated_on_host >= kFewestSeatsOfBusyHost;
  return membership_.review(now, attendees(), others);
}

std::vector<ConnectionId> Section::seated_connections() const {
  std::vector<ConnectionId> connections;
  for (const Seat* seat : seats()) connections.push_back(seat->connection());
  return connections;
}

bool Section::has_members() {
  return std::ranges::any_of(attendees(), &Attendee::is_member);
}

void Section::add_load(Load& load) const {
  load.freezes += context_.freezes;
  membership_.releases().add_to(load);
  for (const Seat* seat : seats()) {
    ++(seat->attendee().is_member_anywhere() ? load.members : load.guests);
    if (seat->path().whole_loss() > 0.05) ++load.lossy;
    if (seat->is_lent()) ++load.lent;
  }
}

KeyQueue Section::key_queue(Instant now) const {
  const bool is_dense = context_.stream.stream_status.rate().is_dense();
  KeyQueue queue{.waited_at = viewers_.turns().key_waited_at()};
  for (const Seat* seat : seats()) {
    if (is_dense && (seat->feed().sends_key() || seat->feed().wants_new_key())) ++queue.keys;
    queue.owed += seat->key_owed(now);
    if (seat->can_fetch_key_elsewhere(now)) ++queue.movable;
  }
  return queue;
}

ThreadLoad Section::thread_load() const {
  return {.seated = static_cast<std::uint32_t>(seats().size()),
          .stream_cap_mbps = context_.stream.stream_status.rate().counted_mbps(),
          .has_sound = !context_.stream.cache.sound().by_arrival().empty()};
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
