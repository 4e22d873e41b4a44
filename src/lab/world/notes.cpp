#include "lab/world/notes.h"

namespace holdfast::inline lab {
namespace {

TrueTime shifted(TrueTime at, TrueTime start) {
  return at >= kForever ? kForever : start + at;
}

// In the order of Disruption. The records keep their own list, since they outlive any scenario format.
constexpr std::array kNotedKinds{
    FaultKind::kOutage, FaultKind::kRate,         FaultKind::kBloat,   FaultKind::kStall,  FaultKind::kPause,
    FaultKind::kHide,   FaultKind::kDecoderReset, FaultKind::kReload,  FaultKind::kRebind, FaultKind::kSleep,
    FaultKind::kKill,   FaultKind::kPartition,    FaultKind::kDegrade, FaultKind::kReplay, FaultKind::kClock,
    FaultKind::kSource, FaultKind::kSlow};
static_assert(kNotedKinds.size() == raw(Disruption::kSlow) + 1);

Duration least_encoder_rtt(const World& world, std::uint32_t lecture) {
  return std::min(world.encoder_rtt(0, lecture),
                  world.encoder_rtt(world.encoder_count(lecture) - 1, lecture));
}

// The one lecture that a server's fault touches, if there is such a one.
std::optional<std::uint32_t> lecture_of(const World& world, const Fault& fault) {
  if (!world.names_lectures()) return 0;
  if (fault.target.is_encoder()) return fault.target.lecture();
  const std::vector<Party>& peers = fault.peers.listed;
  const bool is_from_encoders = fault.target.is_server() && !peers.empty() && peers.back().is_encoder() &&
                                peers.front().lecture() == peers.back().lecture();
  return is_from_encoders ? std::optional(peers.front().lecture()) : std::nullopt;
}

void note_peers(const World& world, const Peers& peers, std::optional<std::uint32_t> lecture,
                FaultNote& note) {
  for (const Party peer : peers.listed) {
    if (!peer.is_server()) {
      note.peer_viewers.push_back(peer.index);
    } else if (!peer.is_encoder()) {
      note.peer_servers.push_back(RelayId{peer.index});
    } else if (lecture == peer.lecture() && world.encoder_count(*lecture) > 1) {
      note.peer_encoders.push_back(peer.slot());
    } else if (lecture.value_or(peer.lecture()) == peer.lecture() && note.peer_servers.empty()) {
      note.peer_servers.push_back(kRoot);
    }
  }
}

void note_run(const World& world, TrueTime start, RecordStore& store) {
  const ChecksSpec& checks = world.scenario().checks;
  RunStartNote run{.scenario = world.scenario().name,
                   .seed = world.seed(),
                   .at = start,
                   .encoder_round_trip = least_encoder_rtt(world, 0),
                   .refusals_required = checks.refusals == ChecksSpec::Refusals::kRequired,
                   .refusals_optional = checks.refusals == ChecksSpec::Refusals::kUnstated};
  run.masked = checks.masked;
  run.rejoin = from_seconds(checks.rejoin_s.value_or(0));
  run.encoders = world.encoder_count();
  for (const auto& span : checks.key_free) {
    run.key_free.push_back({start + from_seconds(span.from_s), start + from_seconds(span.to_s)});
  }
  for (const auto& floor : checks.min_admitted) {
    run.min_admitted.push_back({start + from_seconds(floor.at_s), floor.count});
  }
  for (const LinkSpec& link : world.scenario().links) run.links.push_back(link.name);
  store.note(run);
}

void note_viewer(const World& world, const ViewerPlan& plan, TrueTime start, RecordStore& store) {
  const LinkSpec& link = world.scenario().links[plan.link];
  double mbps = plan.down_mbps;
  if (plan.group) mbps = std::min(mbps, world.groups()[*plan.group].mbps / world.groups()[*plan.group].size);
  store.note(ViewerNote{.number = plan.index,
                        .link = link.name,
                        .covered = link.covered && !plan.decode_fps,
                        .witness = world.scenario().cohorts[plan.cohort].witness,
                        .home = plan.contacts.front(),
                        .round_trip = plan.rtt,
                        .downlink_mbps = mbps,
                        .joins = start + plan.join_at,
                        .leaves = shifted(plan.leave_at, start),
                        .retry = plan.retry_max,
                        .lecture = noted_id(world, plan.lecture)});
  for (const BreakPlan& each : plan.breaks) {
    for (TrueTime from = each.first; from < std::min(world.end(), plan.leave_at); from += each.every) {
      if (from + each.length <= plan.join_at) continue;
      store.note(FaultNote{FaultKind::kBreak, FaultTarget::kViewer, plan.index, start + from,
                           start + from + each.length});
    }
  }
}

}  // namespace

LectureId noted_id(const World& world, std::uint32_t lecture) {
  return world.names_lectures() ? world.lectures()[lecture].id : LectureId{};
}

void note_world(const World& world, TrueTime start, RecordStore& store) {
  note_run(world, start, store);
  for (std::uint32_t index = 0; index < world.scenario().lectures.size(); ++index) {
    const Lecture& lecture = world.lectures()[index];
    store.note(LectureNote{lecture.id, lecture.name, start + lecture.from, shifted(lecture.until, start),
                           lecture.encoders, least_encoder_rtt(world, index)});
  }
  for (const RelayPlan& relay : world.relays()) {
    store.note(RelayNote{relay.id, world.scenario().sites[relay.site].name,
                         world.sites()[relay.site].core_rtt, relay.max_viewers, relay.egress_mbps});
  }
  for (const ViewerPlan& plan : world.viewers()) note_viewer(world, plan, start, store);
}

void note_fault(const World& world, Fault fault, TrueTime start, RecordStore& store) {
  // A fault of control blocks nobody, and neither does a cut from it.
  const bool is_cut_from_control = std::erase(fault.peers.listed, Party::control()) > 0;
  if (fault.target == Party::control() || (is_cut_from_control && fault.peers.listed.empty())) return;
  if (fault.kind == Disruption::kDrain) return;  // which is no fault, and excuses nothing
  // Nor does a still image, of which the encoder goes on making frames.
  if (fault.kind == Disruption::kSource && fault.source == SourceFault::kStill) return;
  FaultNote note{.kind = kNotedKinds.at(raw(fault.kind)),
                 .target = FaultTarget::kViewer,
                 .id = fault.target.is_encoder() ? fault.target.slot() : fault.target.index,
                 .from = start + fault.from,
                 .until = shifted(fault.until, start),
                 .peer_all_viewers = fault.peers.all_viewers,
                 .mbps = fault.mbps,
                 .share = fault.share};
  if (fault.target.role == Party::Role::kRelay) note.target = FaultTarget::kRelay;
  if (fault.target.role == Party::Role::kEncoder) note.target = FaultTarget::kEncoder;
  if (fault.direction == Direction::kOut) note.direction = FaultDirection::kOut;
  if (fault.direction == Direction::kIn) note.direction = FaultDirection::kIn;
  const std::optional<std::uint32_t> lecture = lecture_of(world, fault);
  if (lecture) note.lecture = noted_id(world, *lecture);
  note_peers(world, fault.peers, lecture, note);
  if (fault.target.role != Party::Role::kGroup) {
    store.note(note);
    return;
  }
  const GroupPlan& group = world.groups()[fault.target.index];
  note.kind = FaultKind::kGroupRate;
  note.mbps /= group.size;
  for (note.id = group.first_viewer; note.id < group.first_viewer + group.size; ++note.id) store.note(note);
}

}  // namespace holdfast::inline lab
