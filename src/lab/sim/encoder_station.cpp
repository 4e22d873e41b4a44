#include "lab/sim/encoder_station.h"

namespace holdfast::inline lab::sim {

void EncoderStation::run(TrueTime horizon) {
  const auto started = std::chrono::steady_clock::now();
  ServerStation::run(horizon);
  busy_ += std::chrono::steady_clock::now() - started;
}

void EncoderStation::start(std::uint64_t seed, Recorder& log) {
  const World& world = setting().world;
  log_ = &log;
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
