#include "core/relay/relay.h"

#include <utility>

#include "core/relay/trunk.h"

namespace holdfast::inline core {

CpuBudget CpuBudget::at_cap(double mbps) const {
  if (stream_cap_mbps == 0 || mbps == 0) return *this;
  const double ratio = seat_cost(stream_cap_mbps, has_sound) / seat_cost(mbps, has_sound);
  CpuBudget other = *this;
  other.stream_cap_mbps = mbps;
  for (std::uint32_t* count : {&other.seats, &other.seats_for_now})
    *count = static_cast<std::uint32_t>(std::min<double>(*count * ratio, UINT32_MAX));
  return other;
}

Relay::Relay(Instant now, const RelayConfig& config, RelayHost& host, Recorder& recorder, WorkerPort* workers)
    : trunk_(std::make_unique<Trunk>(now, config, host, recorder, workers)) {}

Relay::~Relay() = default;

void Relay::on_server_message(Instant now, const Address& from, ByteView message) {
  trunk_->on_server_message(now, from, message);
}

void Relay::on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier) {
  trunk_->viewers(now).on_opened(now, connection, carrier);
}

void Relay::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  trunk_->viewers(now).on_message(now, connection, message);
}

void Relay::on_viewer_closed(Instant now, ConnectionId connection) {
  trunk_->viewers(now).on_closed(now, connection);
}

void Relay::open_section(WorkerIndex worker) {
  trunk_->sections().open(worker);
}

void Relay::on_section_message(Instant now, WorkerIndex worker, ToTrunk message) {
  trunk_->on_section_message(now, worker, std::move(message));
}

Instant Relay::poll(Instant now) {
  return trunk_->poll(now);
}

void Relay::set_cpu_budget(CpuBudget budget, std::uint8_t own_deepest_level) {
  trunk_->set_own_deepest_level(own_deepest_level);
  trunk_->admission().set_cpu_budget(budget);
}

void Relay::set_booked_seats(std::uint32_t here, std::uint32_t in_fleet) {
  trunk_->config().booked_seats = here;
  trunk_->config().booked_in_fleet = in_fleet;
}

ThreadLoad Relay::own_load() const {
  return trunk_->sections().own().thread_load();
}

void Relay::set_voters(const wire::VoterRound& planned) {
  trunk_->tree().set_voters(planned);
}

void Relay::set_recording(RecordingState state) {
  trunk_->tree().set_recording(state);
}

void Relay::set_recording_sign(bool is_lit) {
  trunk_->set_sign(is_lit ? wire::RecordingSign::kLit : wire::RecordingSign::kOff);
}

void Relay::set_encoders(const std::vector<Address>& named) {
  trunk_->tree().set_encoders(named);
}

const std::vector<Address>& Relay::encoders() const {
  return trunk_->config().encoders;
}

std::vector<wire::Appointment> Relay::appointed() const {
  return trunk_->tree().slots().appointed();
}

std::vector<Address> Relay::successors(Instant now) const {
  return trunk_->tree().slots().successors(now);
}

void Relay::set_listed_relays(std::vector<Address> relays) {
  trunk_->tree().uplink().set_listed_relays(std::move(relays));
}

void Relay::set_contact(std::string contact) {
  trunk_->config().contact = std::move(contact);
}

void Relay::set_reachable(bool is_reachable) {
  trunk_->admission().set_reachable(is_reachable);
}

void Relay::drain(Instant now, Duration timeout) {
  trunk_->drain(now, timeout);
}

void Relay::call_off_drain(Instant now) {
  trunk_->call_off_drain(now);
}

RelayStatus Relay::status(Instant now) const {
  return trunk_->status(now);
}

std::vector<Address> Relay::children() const {
  return trunk_->tree().children().relay_addresses();
}

std::unique_ptr<LastFrames> Relay::last_frames(Instant now) const {
  return trunk_->tree().last_frames(now);
}

std::vector<ConnectionId> Relay::seats() const {
  return trunk_->sections().seats();
}

std::vector<Visit> Relay::open_visits(Instant now) const {
  std::vector<Visit> visits;
  for (const Seat* seat : trunk_->sections().own().seats())
    visits.push_back(seat->visit(now, VisitEnd::kStopped));
  return visits;
}

void Relay::end_visits(Instant now) const {
  trunk_->sections().own().end_visits(now);
}

std::pair<Epoch, SourceTime> Relay::source_time(Instant now) const {
  return {trunk_->stream().cache.epoch(), trunk_->stream().clock.at(now)};
}

void Relay::send_upward(Instant now, const Address& to, ByteView message) {
  trunk_->tree().send_upward(now, to, message);
}

}  // namespace holdfast::inline core
