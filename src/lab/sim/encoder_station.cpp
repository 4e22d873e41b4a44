#include "lab/sim/encoder_station.h"

namespace holdfast::inline lab::sim {

void EncoderStation::run(TrueTime horizon) {
  const auto started = std::chrono::steady_clock::now();
  ServerStation::run(horizon);
  busy_ += std::chrono::steady_clock::now() - started;
}

void EncoderStation::apply(const Fault& fault) {
  ServerStation::apply(fault);
  if (fault.kind == Disruption::kSource) source_faults_.push_back(fault);
}

void EncoderStation::update_source() {
  const auto own_time = [&](TrueTime at) { return at >= kForever ? kNever : own_now() + (at - now()); };
  for (; faults_added_ < source_faults_.size(); ++faults_added_) {
    const Fault& fault = source_faults_[faults_added_];
    source_->add(
        {fault.source, fault.from <= started_at_ ? kLongAgo : own_time(fault.from), own_time(fault.until)});
  }
  source_->set_time(own_now());
}

TrueTime EncoderStation::poll() {
  update_source();
  return when(core_->poll(own_now()));
}

void EncoderStation::start(std::uint64_t seed, Recorder& log) {
  const World& world = setting().world;
  log_ = &log;
  started_at_ = now();
  faults_added_ = 0;
  source_.emplace(world.scenario().stream, world.random(World::Stream::kContent).next(), own_now(), now());
  EncoderConfig config{.seed = seed, .max_mbps = world.scenario().max_mbps, .index = self().index};
  if (const auto playout_ms = world.scenario().playout_ms) config.playout = *playout_ms * 1ms;
  if (world.encoder_count() == 2) {
    config.peer = address_of(Party::encoder(1 - config.index));
    config.voters = world.voters();
  }
  core_.emplace(own_now(), config, *source_, static_cast<ServerPort&>(*this), static_cast<Recorder&>(*this));
}

void EncoderStation::stop() {
  core_.reset();
  source_.reset();
}

void EncoderStation::handle(const Packet& packet) {
  PayloadBuffer buffer;
  core_->on_server_message(own_now(), address_of(packet.from), packet.payload(buffer));
}

void EncoderStation::record(const Event& event) {
  if (event.kind == EventKind::kMade && is_key(event.frame_kind)) key_frames_.push_back(now());
  if (event.kind == EventKind::kMade && event.frame_kind != FrameKind::kJoinKey) last_made_ = now();
  log_->record(event);
}

}  // namespace holdfast::inline lab::sim
