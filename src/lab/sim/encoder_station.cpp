#include "lab/sim/encoder_station.h"

#include "core/host/host.h"

namespace holdfast::inline lab::sim {

EncoderStation::EncoderStation(const Setting& setting, Party self)
    : ServerStation(setting, self),
      lecture_(setting.world.lectures()[self.lecture()]),
      retires_at_(std::min(lecture_.until + Host::kLastFrames, kForever)),
      port_(*this, lecture_.id) {
  if (lecture_.until != kForever) {
    source_faults_.push_back({.kind = Disruption::kSource,
                              .from = lecture_.until,
                              .until = kForever,
                              .source = SourceFault::kEnded});
  }
}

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
  return std::min(when(core_->poll(own_now())), retires_at_);
}

void EncoderStation::start(std::uint64_t seed, Recorder& log) {
  const World& world = setting().world;
  log_ = &log;
  started_at_ = now();
  faults_added_ = 0;
  const Duration shown_before = Duration{1s} * lecture_.first_frame / lecture_.stream.fps;
  source_.emplace(lecture_.stream, world.content_seed(self().lecture()), own_now(),
                  shown_before + now() - lecture_.from);
  core_.emplace(own_now(), config_for(seed), *source_, port_, static_cast<Recorder&>(*this));
  follow_bulletin();
}

EncoderConfig EncoderStation::config_for(std::uint64_t seed) const {
  EncoderConfig config{.seed = seed,
                       .stream = lecture_.name,
                       .max_mbps = lecture_.max_mbps,
                       .guaranteed_mbps = lecture_.guaranteed_mbps,
                       .index = self().slot()};
  if (setting().world.names_lectures()) {
    const Bulletin& known =
        *(bulletin()->lectures.contains(lecture_.id) ? bulletin() : setting().first_bulletin);
    const OpenLecture& open = known.lectures.at(lecture_.id);
    config.max_mbps = open.plan.rate().max_mbps;
    config.guaranteed_mbps = open.plan.rate().guaranteed_mbps;
    if (open.playout_ms != 0) config.playout = open.playout_ms * 1ms;
    config.is_replaceable = true;
    config.peer = open.plan.encoders.at(1 - config.index).address;
    config.voters.assign(open.plan.voters.begin(), open.plan.voters.end());
  } else if (lecture_.encoders == 2) {
    config.peer = address_of(Party::encoder(1 - config.index, self().lecture()));
    config.voters = setting().timetable[self().lecture()].placement.voters;
  }
  if (lecture_.playout_ms) config.playout = *lecture_.playout_ms * 1ms;
  return config;
}

void EncoderStation::follow_bulletin() {
  const auto open = bulletin()->lectures.find(lecture_.id);
  if (open == bulletin()->lectures.end()) return;
  const LecturePlan& plan = open->second.plan;
  core_->set_voters(plan.round());
  followed_revision_ = plan.revision;
}

std::optional<HostReport> EncoderStation::report(TrueTime /*at*/) const {
  return HostReport{
      .offer = {.id = agent_of(self())},
      .encoders = {{.lecture = lecture_.id, .slot = self().slot(), .revision = followed_revision_}},
      .life = 1,
      .revision = bulletin()->revision,
      .kept = bulletin()->revision};
}

void EncoderStation::stop() {
  core_.reset();
  source_.reset();
  followed_revision_ = 0;
}

void EncoderStation::handle(const Packet& packet) {
  PayloadBuffer buffer;
  const std::optional<LectureDatagram> datagram = LectureDatagram::open(packet.payload(buffer));
  if (datagram && datagram->lecture == lecture_.id)
    core_->on_server_message(own_now(), address_of(packet.from), datagram->rest);
}

void EncoderStation::record(const Event& event) {
  if (event.kind == EventKind::kMade && is_key(event.frame_kind)) key_frames_.push_back(now());
  if (event.kind == EventKind::kMade && event.frame_kind != FrameKind::kJoinKey) last_made_ = now();
  log_->record(event);
}

}  // namespace holdfast::inline lab::sim
